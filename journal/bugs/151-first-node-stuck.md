# 151. A signer apart voted without end for the old block of a first node that was stuck

**Partly open:** until that node is eight slots behind, the votes are still for its old block.

**Who found it.** A tester who attacked the fix of [bug 81](81-spare-node-of-a-signer-apart.md), which had caused it.

**How it showed.** The first node's beacon node imported no more blocks, but called itself synced. With a healthy second node, 0 of 160 votes were for the chain's head, against 160 before that fix (measured).

**Cause.** A later node had a say only if the earlier ones had no chain or gave no head. One that is stuck gives its old head in every slot.

**Fix.** Beside a beacon chain, a signer with several nodes reads each one's `sync_distance` along with its health. A node that is eight slots further behind than another with a chain
comes after it, for heads, duties and aggregates. The slashing record judges each vote as before.

**Test.** `a_node_that_is_far_behind_another_gives_way_to_it`. What is left has none. The tester's case now has 112 of 160: all from the slot in which the node is eight behind (measured).

**Cost.** Eight more small requests a slot to each node. If the first node's fork has no block for eight slots and a spare's has, the signer votes for the spare's.

**Left to try.** Keys inside a node lose no vote here, since the node sees that the spare's block builds on its own. A signer apart is not told blocks' parents, so a lower limit would bring bug 81 back. Nobody has attacked this fix.
