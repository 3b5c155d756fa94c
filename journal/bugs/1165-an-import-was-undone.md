# 1165. Keys that were imported after a restore of the store stayed stopped in every signer

**Fixed.** One of [the runs of random faults](../checking-the-shared-record.md) ended with no signer voting (measured).

**How it showed.** The keys were exported, the store was restored to before that, and they were imported again with success. The running signers refused them as `left` from then on, and stopped a signer that started afresh too.

**Cause.** The restored store did not call the keys left, so the import wrote no return. The signers remembered the leaving and wrote it back. Moves were ordered by a count, which means nothing across stores. For the same reason a restored return could outrank a later leaving, and let the key sign.

**Fix.** Every import or deletion writes a move with a time, which is later than the store's last for that key. A signer remembers the latest move of either kind. A key has left if the store says so, or if that move was a leaving.

| other option | why not |
| --- | --- |
| Forget leavings when the store does | An emptied store would let keys sign that have moved to another machine |
| Let the later time win outright | A slow clock could then undo a leaving that the store still has |
| A random token for each return | A restored store has an older one, which looks just as new |

**Tests.** `a_key_comes_back_in_every_signer_though_the_store_has_forgotten_that_it_left`, and that in `moves.rs`.

**Cost.** The row of moves has about 10 bytes for every key that was ever imported (calculated), and each import writes it.

**What is left.** If the store loses the return before a signer has seen it, or is restored to when the key was away, the key stays stopped until it is imported again.
