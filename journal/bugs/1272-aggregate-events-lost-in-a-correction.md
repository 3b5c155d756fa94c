# 1272. The aggregate stream lost events during a correction

**Fixed.** Found by a model that tested the core, on real processes.

**How it showed.** Votes came while the running epoch was dropped. The stream stayed open and never told of them, though `aggregates` had all 32 (measured).

**Cause.** The slot read as missed, so the stream forgot that it had grown.

**Fix.** The stream sets that growth aside until the slot is current. It ends if the slot is no longer kept before its epoch is back. `Handle::growth` announces each duty of a slot that a reader was refused, when that returns.

**Test.** `the_aggregate_stream_tells_of_a_dropped_epoch_once_that_is_back` in `own_chain/replaced/midway.rs` of the operator.

**Cost.** A builder may get an event twice.
