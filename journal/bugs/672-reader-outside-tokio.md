# 672. An embedded node's reader panicked outside Tokio

**Who found it.** A model that tested the clients and connectors, by reading. A test then showed it.

**How it showed.** `aggregates` or `certificates` of a slot that had just ended, on a thread with no runtime, panicked with "there is no reactor running".

**Cause.** The wait for the peers' comparison set its timer on the caller's thread.

**Fix.** It runs on the node's runtime, as the handle's other waits do. No other public future of the handle sets a timer.

**Test.** `a_reader_with_no_runtime_can_wait_for_a_slot_that_has_just_ended`.

**Cost.** None.
