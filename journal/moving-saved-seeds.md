# What moves the simulator's saved seeds

**The problem.** A first version of bugs 1310 to 1319 failed 7 of the simulator's 133 tests. Each plays a saved seed of a shape that also misses on some other seeds, so any change to a run draws it anew.
For instance, the small late block lost votes on 1 of 18 seeds before and on 2 after, and two bridges in a row missed on 0 of 40 and on 1.

**What we did.** We switched each rule off in turn, and found the first moment at which a run differed. Each time it was work that the case did not call for.

| the change | why it acted in a healthy run | what we kept |
| --- | --- | --- |
| One more test of a set of seats, for every message | The simulator charges for each operation on a set, so all times moved | It is made only for a favour that has no room |
| Follow again on a supplier's word that it has started | All nodes say that in a network's first slot | Only if an earlier life can have had the request. It still moves one seed, and is not merged ([1311](bugs/1311-a-restarted-merger-told-nobody.md)) |
| Always allow for a clock that is 250 ms ahead | Every slot with stragglers had one more wave | Allow for the clocks that were seen ([1315](bugs/1315-a-fast-region-lost-late-votes.md)) |
| Blame nobody for votes that came late | Honest peers are shunned in runs with no attacker | Not merged ([1314](bugs/1314-one-pause-had-honest-peers-shunned.md)) |

In the first three rows, the second form is cheaper than the first. But the failing seeds are what made us look, and the third covers less.

**What we did not mend.** We traced three of the misses and losses. In each, a frame was lost and its repair came too late: in two, the node that lacked a total asked nobody for it for 800 ms or more. Those are the [known late repair](bugs/55-late-votes.md), and any change that acts in a healthy run will meet them again.

**A wrong guess.** For two builds we took the simulator's charges for a change of behaviour. Compare a warm-up slot's frames first: if they differ with every rule off, a set is being touched.
