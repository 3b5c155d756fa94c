# 165. Beside a beacon chain, a watch passed keys that were voting in another client

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** With two real Lodestars and no fault, `voted` denied 113 of 1,024 keys that had voted, all in the epoch's last slot. 8 of 8 such keys passed `--watch-epochs 1` and signed, **which risks slashing** (measured).
So did keys whose first beacon node had restarted or lacked a block, though a spare had seen them. And the other way round: a signer that restarted late in an epoch took its own last votes for another's, and withheld its keys for good (2 of 2 runs, measured).

**Cause.** The node asked one beacon node's `liveness`, once, as the epoch ended. A beacon node hears most votes only from a later block, and forgets them when it restarts. Lodestar files those under the block's epoch, and not the vote's.

**Fix.** The node reads the followed node's blocks from the epoch's start on, and asks every synced beacon node's `liveness`. It says "none" only once three blocks have followed the keys' last duty (fewer if an epoch has under four slots).
A key that is only called live, and whose vote of the epoch before may be in this epoch's blocks, gives a 503: that epoch counts neither way. The watch asks again twice a slot until the next epoch ends.

**Tests.** The three `test_165_` stories in `interop/`. The tester's 8 made-up cases see the key. Beside the real Lodestars all 12 keys are seen, and both signers that restarted sign again (measured).
`voted` still answers as soon as it has found one of the keys, so a list that is not empty may lack others.

**Cost.** Two requests for each block of an epoch, at each look, while keys are watched. Keys pass up to three blocks later, which as a rule costs no vote, since they sign from the next epoch anyway.
After a restart late in an epoch the watch can take one epoch more. While the chain has no blocks, or the beacon node will not serve their attestations, no key passes.
A vote that none of our beacon nodes hears and three blocks leave out is still not seen; the guide says that the watch is no proof.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). The watch saw a twin whose vote was only in the third block, one that only a spare had heard while the first node was stuck, and one that also had an earlier vote carried over. Empty slots did not stop a key, and refused blocks did.
Three attacks broke it, and are mended: a slow spare ([270](270-watch-drops-a-spares-failure.md)), one failed request for a block ([271](271-own-vote-after-an-unread-block.md)) and a distant beacon node ([272](272-watch-beside-a-distant-beacon-node.md)). Keys then passed beside a spare that hung over `liveness`; since 270 they wait.
