# 233. An external chain's last post passed for the present, however old it was

**Found by** working out [the invariant](../chain-time.md) for bug 230.

**How it showed.** The post of slot 4 was 5.5 s late at a running node whose clock was right. A signer apart started in between, with its clock 5 s slow. It was told of slot 3, and then voted in slot 4,
which an earlier life could have done through another node (measured, 12 s slots). A key that is added was open to the same.

**Cause.** The node told the last slot that was posted, and not how long ago.

**Fix.** Its later bound on the time is that slot's start plus the post's age, or its own clock if that is up to a slot more.

**Test.** `a_slot_whose_successor_is_overdue_is_not_the_latest_that_it_can_be`.

**Cost.** None with right clocks. A node whose clock is ahead can cost a signer apart one more slot after its start.

**Not covered.** If every post is late, and the node's clock is slow by as much, [no signer can tell](no-fix.md#posts-that-are-all-late). That stays open as [bug 150](150-first-report-read-late.md).

**Attacked.** A tester restarted a node and a signer apart twice within a slot, beside a chain that posted as its guide says. No vote was lost (4 of 4, measured). For overdue posts they only read the code.
