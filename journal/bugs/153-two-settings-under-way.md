# 153. Two posts under way at once could leave a beacon node with the old fee recipient

**Who found it.** A tester who attacked the fix of [bug 83](83-fee-recipient-replayed-backwards.md).

**How it showed.** A beacon node applied the newer post first, but answered it last. It kept the old address until the client's next post, in 1 of 43 rounds of random faults (measured).

**Cause.** When a post ended, only later ones that had already been answered were sent again. One that was still under way may have been applied before it too.

**Fix.** Such a post is marked, and counts as missed when it ends.

**Test.** `a_setting_that_was_under_way_beside_an_earlier_one_is_sent_again`. The tester's cases end with the new address.

**Cost.** Of two settings that overlap at one beacon node, the later is sent twice.

**Attacked.** The first script passes, 3 of 3. In 42 rounds of four posts, with random delays before and after the beacon node applied each, the last address always stood, after 8 sends at most.
**But a tester found a new fault,** most likely caused by this fix. An overlap now leads to replays at a healthy beacon node. When the older setting was replayed and the newer one's replay got a 503,
the old address came back and stayed until the client's next post (2 of 2, measured). That is [bug 201](201-failed-replay-of-a-setting.md).
