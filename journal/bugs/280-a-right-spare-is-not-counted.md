# 280. A spare whose clock was right had answered, and was not counted

**Found by** a tester of the fix of [bug 231](231-a-quick-answer-hides-a-late-one.md).

**How it showed.** Eight keys voted, and were started again on an empty disk, with the machine's clock and their first beacon node's 5 s slow. All eight **voted again** in that slot, seconds after a right spare had answered (measured, 12 s slots).
That spare was a signer apart's second node, 10 to 50 ms further away (5 of 5), or a beacon node that was syncing or optimistic (2 of 2 each).

**Cause.** The time was taken only from answers that were wanted for something else. A signer apart asked a node only while it lacked the slot's head, and a node dropped the answer of a beacon node that it could not use.

**Fix.** A signer apart with several nodes asks each the time at its start, as soon as its keys change, and eight times a slot, even if it cannot otherwise use that node.
A node takes the later bound from a beacon node's status before it judges that, and from the `Date` of a refusal. It also asks one that has refused its constants, or is on another chain. Such answers can bar a slot, and never open one.

**Tests.** `a_signer_apart_takes_the_time_from_a_spare_node_that_gives_it_no_head`, `a_spare_is_asked_the_time_as_soon_as_a_key_is_added` and `a_beacon_node_that_is_syncing_optimistic_or_refuses_still_bounds_the_time` fail without the fix.
`an_unusable_beacon_node_bars_slots_and_opens_none` guards the ceiling. The tester's eight cases now hold (measured).

**Cost.** Eight small requests a slot to each node, and ten a second to one that gives no bounds. An unusable spare whose clock is ahead, or its proxy's, now bars a signer as a usable one does ([bug 32](32-spare-whose-clock-is-ahead.md)). Its slow first answer counts too ([bug 282](282-a-spares-slow-answer.md)).

**Not covered.** A vote that is due before the right one has answered `node/syncing` at all. The `Date` of other replies is not used, since a cache may have kept them.

**Attacked.** A tester found that a signer apart with only one node still voted twice, if the spare answered while the head was awaited. That is [bug 340](340-time-read-before-the-head.md).
