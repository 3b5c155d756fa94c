# 230. A slow clock was believed anywhere inside a beacon node's reading

**Found by** a tester, as an untried lead, and by a second reader of the fix of [bug 200](200-beacon-nodes-late-answer.md).

**How it showed.** A beacon node sent no `Date`, and slots lasted 12 s. A signer apart voted, was killed, and started on an empty disk beside a running node that shared its clock, which was 6 s slow.
All 8 keys voted again in that slot (measured). No answer was late. With a `Date` the same held within its second (simulated). Blocks were open to it as votes were, and in any slot of an epoch.

**Cause.** The reading was a slot wide. Our clock lay inside it, so the feed named a slot that was over, with no doubt.

**Fix.** The feed also gives bounds on the time in which our clock has no say, and the signer's floor goes by the later: [chain-time](../chain-time.md).
A reading from a block is dated by the last answer that lacked it, since its event can be held up too.

**Tests.** `a_slow_clock_inside_a_reading_reopens_no_slot_for_a_signer_that_starts_beside_a_running_node`, `without_a_date_a_signer_apart_that_shares_its_nodes_slow_clock_sits_out_the_slot_of_its_start`,
`a_block_whose_event_was_held_up_is_not_taken_for_the_present`, and the random `no_delays_clock_errors_and_restarts_end_in_a_second_block_or_vote`. Each fails without the fix.

**Cost.** None for an ordinary start, and a slot or two without a `Date`: [the list](../chain-time.md#what-it-costs).

**Not taken.** To pass the doubt on as a number of slots would be simpler. But every signer that started in a slot's last second would lose the next.

**Attacked.** A tester restarted a node on an empty disk, with its clock and one beacon node's 5 s slow, beside a synced spare that was right. It signed nothing twice, and nor did a signer apart whose quicker node was the right one (2 of 2 each, measured). The first scripts, and a slow clock with no `Date`, were not run again.
