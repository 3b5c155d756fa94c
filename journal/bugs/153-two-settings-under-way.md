# 153. Two posts under way at once could leave a beacon node with the old fee recipient

**Who found it.** A tester who attacked the fix of [bug 83](83-fee-recipient-replayed-backwards.md).

**How it showed.** A beacon node applied the newer post first, but answered it last. It kept the old address until the client's next post, in 1 of 43 rounds of random faults (measured).

**Cause.** When a post ended, only later ones that had already been answered were sent again. One that was still under way may have been applied before it too.

**Fix.** Such a post is marked, and counts as missed when it ends.

**Test.** `a_setting_that_was_under_way_beside_an_earlier_one_is_sent_again`. The tester's cases end with the new address.

**Cost.** Of two settings that overlap at one beacon node, the later is sent twice. Nobody has attacked this fix.
