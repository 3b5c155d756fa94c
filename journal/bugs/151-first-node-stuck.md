# 151. A signer apart voted without end for the old block of a first node that was stuck

**Who found it.** A tester who attacked the fix of [bug 81](81-spare-node-of-a-signer-apart.md), which had caused it. A tester of clients then broke its first mend.

**How it showed.** The first node's beacon node imported no more blocks, but called itself synced. With a healthy second node, 0 of 160 votes were for the chain's head, against 160 before that fix (measured).

**Cause.** A later node had a say only if the earlier ones had no chain or gave no head. One that is stuck gives its old head in every slot.

**What failed.** The first mend left a node whose `sync_distance` was eight more than another's. That saved 112 of the 160 votes, and none beside Lodestar, which says 0 for as long as it calls itself synced.

**Fix.** The signer has the rule of keys inside a node. A node says when its head is an earlier slot's block (`Sealcast-Old-Block`). The signer then asks its other nodes for theirs, and reads back through the headers.
It takes a head that builds on the first's, with that node's duties, and sends its aggregates that way first. One block alone must have the same source. A head on another fork still counts only at a distance of eight,
and a node now takes that distance from its beacon node's `head_slot` too. The slashing record judges each vote as before.

**Tests.** The two `test_151_` stories in `interop/`, and `a_node_that_is_far_behind_another_gives_way_to_it`. The testers' cases have 160 of 160 and 128 of 128 (measured).

One of those stories failed once in 20 runs: between its beacon node's first answer and first value, a node told the time but no lag. That is mended too.

**Cost.** One more header in a reply. In a slot with no block, a signer with several nodes asks each, and its votes wait up to a sixteenth of a slot for one that is slow. A node of an older release sends no such header, and is left only at eight.
If the first node's fork has no block for eight slots and a spare's has, the signer votes for the spare's.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). Beside a stuck first node, a signer apart cast every vote for the chain's head: with `--fail-over`, with `--batches`, with other duties at the second node, with late blocks, at a distance of 70 ms, and when the first recovered. Ten empty slots at both cost nothing, and going back and forth made no two votes conflict.
If the second node takes over a sixteenth of a slot for a header, votes go to the old block for 7 slots, until the distance is eight. That is the known cost.
