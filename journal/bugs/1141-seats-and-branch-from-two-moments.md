# 1141. Old votes still went out under a reorg's new seats

**Partly fixed,** and the rest as [bug 1154](1154-a-head-with-no-deciding-block.md). A model that [attacked the changes to signing](../attacking-the-signing-changes.md) saw invalid votes on a loaded machine, after [bug 926](926-bits-by-the-new-seats.md) was mended.

**How it showed.** With the made-up beacon nodes' answers up to 0.22 of a slot late, two of six runs of 90 slots had 36 refusals in all. Those were of only four values, since a refused post is offered again (measured). None is slashable.

**Cause.** The seats, and the check of the vote's branch, came from different moments.

- A vote for the followed target passed unchecked. But just after a reorg the node has the new committees, and may still follow the old branch's value.
- Any other was compared only once the new deciding block's header had been read, and went in doubt if that was late.
- A remote signer's duties come from the beacon node, which may know of a reorg that its node does not. And left-over votes were checked before their duties were read.

**Fix.** The signer names the block that decided its seats, and the vote's branch is compared with that. The node remembers each block that has decided a kept epoch. A target that it can trace to one of those is judged at once, with no request.

**Rejected.** Keeping back every vote whose check is late. A slow beacon node would then cost good votes, while a refused one costs nothing.

**Tests.** The `test_1141_` stories in `interop/test_left_over.py`.

**What is left.** After the fix, two of eight such runs still had refusals, 147 of three messages or lots (measured). So the runs show no gain; only the two stories do. All were for the *new* branch under the old seats, during or just after an outage of the beacon nodes.

- A node that has not read the old branch's headers, as after a restart, still sends the vote if it cannot get them in time. So does a remote signer whose node takes over an eighth of a slot to answer.
- If a client has a vote signed for the new branch before the signer has that branch's duties, its aggregator may be of the old committee. So may its single. One value before the fix and one after it were of this kind, by their times.
- A remote signer's own votes of one slot were for the new branch under the old duties, and so were lost. That fits what is left of [bug 924](924-old-duties-after-an-outage.md), but was not traced.
