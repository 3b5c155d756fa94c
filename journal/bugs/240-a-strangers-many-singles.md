# 240. A node off the roster lost a fifth of 5,700 timely singles

**Fixed** in two steps, but for [a known issue](../../docs/known-issues.md).

**Found by** a tester of the operator's tools. It was left of [bug 47](47-spare-nodes-singles.md).

**How it showed.** A node that had left the roster was restarted, so its 5,700 keys voted with singles. The three others held 4,786 to 4,932 of 6,000 votes, even at the slot's end (measured).

**Cause.** It sent all at once, three times, and each gatherer dropped what was beyond the strangers' share. Then it gave up, although the share refills. Much of what got in was the twin's copy of a vote that had arrived.

**Fix.** A guest's repeats take credits, which come with acknowledgements (`column/repeats.rs`), and originals that nobody has go first. Those are sent until the slot ends, once a gatherer has needed many repeats.
This replaces the rule of bug 47, by which a try was free if the gatherer had taken 32 others of that duty. Roster nodes send as before, and so does a guest with up to 64 repeats for a gatherer.

**Test.** `singles_of_a_stranger_that_overrun_its_share_are_sent_until_they_arrive`. On real nodes, all 6,000 were everywhere by two-thirds slot, for a node that had left, one never on the roster, and a named one (measured).

**Cost.** Such a guest keeps the strangers' pool empty for longer, so other strangers have only their own parts meanwhile. If it is cut off, it goes on sending up to 250 originals a second to each of those gatherers.

**What failed.** Pacing only what was left after the three tries. The tries and the copies for witnesses used up the guest's own ceiling of frames, and 3,405 of 5,000 arrived (simulated).

**The second step.** Of 7,500 singles, about 850 still came only after two-thirds slot (measured). We had argued that any fixed share is too small for some number of singles. But a slot has only so many votes, and none can be made up.
So each single or batch that is counted now earns its sender 512 bytes beyond the share (`net/src/earnings.rs`). They are the sender's own, since a flood would take a refund to the pool.
`a_stranger_delivers_more_singles_than_its_share_holds` was the expected failure, with 10,000 singles. `a_stranger_delivers_many_times_the_singles_that_its_share_holds` shows it on real nodes.
It costs up to 2 MiB a second more from all strangers, and only while they bring new votes. A gatherer still lets only 128 of a stranger's messages wait for a check, so a far stranger with thousands needs many round trips. A named one does not.

**Attacked.** A tester sent 5,000 singles through a node that had left the roster, and 4,000 through one that was never on it, while a roster node was paused for 0.6 s. Every node had them all by two-thirds slot (measured, one run each).
