# 600. The quorum stream passed over slots that had a quorum

**Found by** models that tested a node beside beacon nodes and under a chain of its own, on real processes.

**How it showed.** A subscriber that came back with `Last-Event-ID: 9` got 10 and then 14, when balances took 150 ms to read. Slots were also skipped after a restart, whose epoch the node no longer had;
when the next slot's quorum came first; and, with no end of the stream, for a reader over 64 slots behind.

**Cause.** A look at a slot had two outcomes, and "not yet known" was given as "no quorum".

**Fix.** It has three. The stream stops at a slot that has not ended, that the disk may still hold, or whose stakes the chain may still tell. Each quorum that is found is written down, and is sent from there once its stakes are gone.
Beside a beacon chain the node goes on weighing for 64 slots after its last subscriber. A stream whose next slot is no longer kept ends.

**Tests.** `interop/test_quorum_stream.py`, `a_reader_does_not_go_past_a_slot_that_a_slow_disk_may_still_hold`, `a_reader_does_not_go_past_a_running_slot` and `a_quorum_is_told_again_when_the_chain_no_longer_has_its_epoch`. The end of a slow reader's stream was checked only by the tester's script, which takes two minutes.

**What failed.** The first form waited for the disk without end. A tester showed that one which hung at a start then kept all new quorums from a subscriber that came back. It now has 10 s (`a_disk_that_hangs_at_a_start_keeps_new_quorums_from_a_reader_only_for_a_while`).

**Cost.** A quorum that comes early waits for the slot before it to end, if that has none. While a slot's balances cannot be read the stream waits, until the end of the next epoch at most. Balances are read for 64 more slots.

**What stays.** A slot from before a beacon chain's previous epoch, which this node never weighed, is passed over. Ending the stream there would keep `EventSource` reconnecting, always 64 slots behind.

A second quorum, of stake that signed twice, is certified if the node holds it (`where_it_holds_two_quorums_it_certifies_both`). It mostly does not, since the promise of forwarding lets it accept only messages with a validator that it has seen under no value.
A review proposed one tally for each value. There is one already, so that would change nothing.
After a restart, two sums of one committee that overlap in part may hold a quorum only together. It is not announced, since no one signature could prove it.
