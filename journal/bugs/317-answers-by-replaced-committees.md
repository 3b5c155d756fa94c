# 317. A node answered by committees that it knew a reorg had replaced

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** A head named another dependent root, and the beacon node failed on `committees` for three slots. Eight votes went through the node to its beacon node. The node served that slot as empty and witnessed, said `no_duty` of a validator that had voted and `missed` of one with no duty, listed the replaced committees for slots to come, and said that it was well (measured).

**Cause.** The signer, the watch and the answers for blocks asked whether the committees were in doubt. The other answers did not.

**Fix.** A slot is not witnessed if it ends with its committees in doubt or replaced, or gets the new ones after three quarters of it. `votes` says `no_duty` only if neither the slot's committees nor the chain's give a duty, and they are not in doubt. An own signer's duty in such a slot is `no_head`, and no longer blamed on its disk. In doubt, `committees` gives a 503 unless the slot has ended or counted a vote. A doubt that has lasted a slot is a trouble on the page and in `doctor`, and `node/health` answers 503.

Where votes are handed over, `node/health` answers 206 instead, and `node/syncing` is as before. A client's votes then still reach the beacon node, and a client that has no other node must not stop voting.

**Tests.** The two `test_317_` stories in `interop/`. The tester's case now says `unknown` twice, `witnessed: false`, 503 and 206. The rule for committees that come after three quarters of the slot has no test.

**Cost.** `committees` fails for as long as a reorg's take to read. A slot that ends in that time counts for no watch.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The first case says `unknown`, not witnessed, 503 and 206. With ordinary reorgs and slow beacon nodes, `node/health` was never a 503.
But `liveness` still denied a vote whose duty by the old committees was to come. [Bug 319](319-liveness-of-slots-not-seen.md) has that mend.
