# 150. A true first report that was read late reopened a slot

**Fixed.** An external chain's late posts were left open at first. They now carry a nonce, and peers are asked the time: [peers-time](../peers-time.md).

Found by a tester of the beacon fixes. It was as old as the restart horizon.

**How it showed.** A signer apart voted in slot 4, was killed, and started at once on an empty disk with its clock a slot slow. Its node's true answer, "slot 4", was held up for 0.9 of a slot.
All 8 validators then voted again in slot 4, for another head, in 4 runs of 4 (measured). That is slashable.

**Cause.** The horizon works out when this life began from the end of the first report's slot, less the uptime. It took the uptime at which the report was *read*. So any delay, on the network or by a pause, lowered the floor by as much.

**Fix.** It takes the uptime at which the report was *asked for*. The worker reads the monotonic clock before it asks its host, which covers a signer inside a node. A signer apart stamps each question to a node,
and reports that are merged keep the oldest stamp. Votes, seals, blocks and imported keys all go by that one horizon. Later reports are read as before: they only ever raise the floor.

One more path of the kind was found by reading. A client's request that came straight after an import gave the new keys, as their first report, one from before they came. The host now hears of new keys before every report.

**Tests.** Both in `signer/src/tests/late_reports.rs` fail without the fix. `reports_are_as_old_as_the_first_question_since_the_keys_changed` covers the merging. `a_request_straight_after_an_import_gives_the_new_key_no_report_from_before_it_came` covers the import's path.

**Cost.** None for a prompt start. If the first answer is slow, the floor may be higher by that delay, but never beyond the slot after the report's. On a real chain that can cross an epoch's start, and cost that epoch's vote.

**Covered later.** An external feed pushes its slots, so there was no question to stamp. The nonce is that question. `posts_that_are_held_up_do_not_put_the_time_back_and_old_nonces_do_not_put_it_forward` and
`peers_bar_what_a_slow_clock_and_a_slow_feed_would_reopen` have replaced the expected failure. Where just the last post is overdue, that was [bug 233](233-an-overdue-post.md).

**Attacked.** The first script passes, 5 of 5. Nobody voted twice, and all voted in the next epoch, with a paused signer, keys imported under a slow clock, two late links to the node, or every reply late (2 runs each).
**But the fix was incomplete.** With 12 s slots and a slow clock, a late first answer from the *beacon* node still gave double votes: 6 of 6 runs with keys in the node, and 2 of 2 with a signer apart (measured).
The feed believed our clock anywhere in a range that the delay had widened, and so reported a slot that was over as the present one. That is [bug 200](200-beacon-nodes-late-answer.md).
