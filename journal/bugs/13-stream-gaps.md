# 13. The event stream skipped slots, and ended them on a partial aggregate

**How it showed.** A builder stopped reading for 30 slots and then read on. Some 20 slots had no event at all, and one ended on 2,642 of its 4,096 votes. Nothing
told it so, although the API says that the last event of a duty is its best.

**Cause.** Notices of growth wait in a queue of 1,024. A stream that had fallen off its end described only the running slot and the one before again.

**Fix.** A stream remembers how many slots had ended when it was last up to date. After a lag it describes every slot that has ended since, and those that are
running, one slot at a time, so that a long lag needs no more memory than a short one. It counts endings and not slot numbers, which a wrong clock would confuse.
If one of those slots is no longer kept, the stream ends.

**Test.** `a_client_that_stays_away_is_told_every_kept_slot_or_else_its_stream_ends`.

**Cost.** A client that is more than 64 slots behind must connect again.

**Attacked.** A second reader only ran the promise check's restarts, whose two clauses on streams held in 422 cases. A stream that lags was not tried again.
