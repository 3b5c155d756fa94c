# 757. With `--watch-epochs`, votes that were signed before a crash were never handed over

**Who found it.** A model that tested nodes under faults, on real processes.

**How it showed.** The beacon node refused eight votes, and the node was killed and came back at once. With no watch all reached the beacon node, and with one none did (measured).

**Cause.** The record has no signatures, so [a repeat](504-votes-died-with-their-node.md) signs again. Watched keys signed nothing, and the watch outlasts the epoch in which a block could take these votes.
The same kept them from [aggregating](513-aggregates-died-in-a-crash.md) those votes, and from sending the running slot's again on any chain.

**Fix.** A watched key finishes the duty of each slot from before the start in which the record has its vote (`Signer::repeats_in`). The record then allows only that very vote, and new seals and memberships are refused.
Everywhere else it counts as not held. The watch looks only at later epochs, so it does not see these repeats.

**Tests.** `test_757_` in `interop/test_restarted_signers.py`, for both kinds of signer, with singles and with batches. `watched_keys_...` in `tests/moves.rs`.

**Cost.** A remote signer reads the duties of watched keys too. A beacon node that calls a key live in the epoch whose block holds its vote can make the watch one epoch longer, as for any vote at an epoch's end.

**Not taken.** To keep signatures in the record would change its format, and put signing before the sync.
