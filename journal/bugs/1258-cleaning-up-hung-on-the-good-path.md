# 1258. After a gap, or on a slow store, nothing was cleaned up

**Fixed.** Found by a model that read public reports of other stores, and by one that tested the signer.

**How it showed.** A record that was begun on a running chain, or was down for over 16 slots, kept 256 slots in full. With 20,000 keys it passed 8 MB in 90 slots. A local record did the same. A store whose syncs took 270 ms was never compacted.

**Cause.** A gap is believed only after 256 slots, in case the clock comes back. Compaction followed only a write whose own reply had come within 250 ms.

**Fix.** The gap is believed no sooner. But of the slots after it, all but the last 16 keep only who has sealed, and those keys seal nothing there again. That record now has 1.4 MB after 131 slots, of which 1 MB is the keys (measured).
Compaction follows the count of writes, however that was learnt, and has 3 s.

**Tests.** `until_a_gap_has_lasted_only_the_last_slots_after_it_are_kept_in_full`, `a_store_that_is_begun_late_...` and `history_is_compacted_though_no_write_of_this_signer_is_confirmed`.

**Cost.** If the clock comes back and later reaches a thinned slot, its votes go as singles. An export lacks such a slot's seals, as it does a pruned one's.
