# 365. A stuck beacon node's value kept out a client's right vote as the chain justified

**Who found it.** The fix of [315](315-a-last-resort-keeps-out-a-right-vote.md) left it open.

**How it showed.** The first beacon node was stuck, and the spare gave no value in an epoch's first slot. The signer cast the stuck one's, whose source was the last epoch's, and refused a client that had the right one (3 of 3, measured).

**Cause.** A last resort was cast at 0.46 of a slot, and a client's own value is signed from half the slot on. Nothing yet showed that the source had moved.

**Fix.** A last resort whose source no usable beacon node has given in this epoch is the head only from 0.6 of the slot. To refuse it outright would lose a good vote wherever the source is right and no client signs.

**Tests.** `test_365_a_client_has_its_turn_before_a_last_resort_whose_source_may_be_old` in `interop/` fails without the fix. A second story shows that the last resort is still cast and aggregated, and a unit test of the feed has the times.

**Cost.** Such a vote, and the answer to a client that asks our node for it, come 0.14 of a slot later. From Gloas on that is after aggregates are due, so only aggregators that have waited for it too take it. A client that asks later than 0.6 is still refused.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The last resort came at 0.60 of the slot only in an epoch's first slot, or when nothing had shown its source, and was aggregated each time, batched or not.
A client that asked our node at one-third slot had its answer at 0.60. One that waits only a quarter of a slot has given up by then (calculated).

**What is left.** A client that asks after 0.6 of the slot is refused with `double_vote`, since the last resort has been cast. If no beacon node gives a value, the same request is signed (both measured, three runs).
`test_known_issue_365_a_client_that_asks_late_in_the_slot_still_gets_its_right_vote` in `interop/` shows it, and is expected to fail.

**Outcome.** What is left is a limit in the manual. See [across-a-restart](../across-a-restart.md).

**A later last resort was built, and failed** (measured, one run). At 0.95 of the slot the expected failure passed. But with no client the votes then came after aggregates were due, and the stories of bugs 562 and 571 that demand them in time failed.
A client that asks later still would be refused as before, so the change only moves the loss.
