# 60. A censoring fifth makes many nodes miss

**Open,** and partly mended. Figures are simulated, and those of 2,500 nodes are at `928011d`.

**How it shows.** A fifth of 2,500 nodes answer as honest ones do, but leave votes out of their sums. In four such slots there were 23,472, 407, 278 and 133 misses, of about 128,000 nodes and duties in each.
That does not count the votes of the censors' own validators, which are [bug 61](61-attackers-honest-validators.md).

**Cause.** A node learns that its supplier censors only by comparing digests, and then asks one merger at a time, of which a fifth again are hostile. Once it has counted a censor's sum, honest sums cross that one and need cutting.
Nodes shun a censor in later slots, which mends most of those, but not the first, nor a censor that leaves out under a third ([attacking-the-core](../attacking-the-core.md)).

**The attempt.** The widest misses were of rows whose two mergers are both hostile. They show each source its own votes, so it sent no copy until digests put it in doubt, 770 ms after one-third slot in the traced case.
Now a row's next four gatherers *audit* it: once its cells are in, they ask its sources for the seats that are missing, and push those to the column (rule 6, `column/tests/audit.rs`). That costs a healthy slot of 128 nodes about two frames.
With [bug 59's mends](59-slow-repair.md) too, in the first slot, on fresh seeds:

| | before | after |
| --- | --- | --- |
| 250 nodes, 7 seeds: misses, of about 22,600 nodes and duties | 11 | 0, and 4 in 14 more seeds |
| the same, of the censors' own validators (bug 61) | 880 | 46 |
| 128 nodes with half a core each, 14 seeds: misses, of about 93,000 | 8 | 0 |

At 2,500 nodes that shows no gain. At `a71e6dc`, on the fresh seed 281573173, the first slot had 27,835 misses in 128,512, and 45,517 of the censors' own validators. Of both, 43,139 were for good.

Auditing only rows whose cells are thin did about as well at 128 nodes, but would never notice a censor that leaves out little. The audit does nothing in trouble, under a flood of singles, or for a source with over 64 votes missing.

**Left to try.** Mergers could keep every vote as a piece of its own, so that one honest answer always completes a node, whatever it has counted.
No gossip can be [certain](no-fix.md) against that many, but we calculate that such a design would miss between once in many slots and about a hundred times a slot.

**Test,** which is expected to fail: `known_issue_60_a_censoring_fifth_causes_no_miss`. Its case of 800 nodes has 48 misses, and its four seeds of 250 nodes now have none.

The margin is thin. Between two later changes that touched no rule of this case, seed 1 had one miss, of 31 ms. A tester's networks of 8 to 12 real nodes missed no vote in 29 slots with kills and cuts, but had no censor (measured).
