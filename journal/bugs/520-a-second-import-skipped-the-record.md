# A second import of a history was confirmed, and never entered the record

**Found** by two models, which tested the signer and the operator's tools on real processes.

**How it showed.** A history was imported, the data folder was lost or had been mistyped, and the history was imported again. When `sealcast-history` was then lost, or was not the signer's, the keys voted below it.

**Cause.** `Record::import` left out votes that `sealcast-history` already had, so that an old history would not make an empty disk fit for a vouch. One fact served two questions: what binds, and what can be vouched for.

**Fix.** The marks are always written. A third set in their row, `reimported`, names the keys that cannot be vouched for. A key leaves it with its first vote, or with a later history.

**Test.** `history_that_is_imported_a_second_time_enters_the_new_record`. The test that such a disk allows no vouch is unchanged.

**Cost.** The row grows, and the record's version does not. The last release reads all its marks, but would accept a vouch for those keys.
