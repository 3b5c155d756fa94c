# 65. A false batch makes a row send singles in place of its cell

**Open.** A second reader found it while attacking the fix of [bug 52](52-overlaps-cut-by-the-wrong-node.md), which widened it. Figures are simulated, in the core's own test network, which puts no price on work.

**How it shows.** Of 120 nodes, 119 send 5,950 singles. The last sends each row's mergers one batch that names the whole row's seats and has a false signature. A merger then receives 11,500 messages of votes where it
got 44, and checks 5,901 where it checked 364. No vote was lost there. At full size, with many singles, so many checks could cost the deadline; that was not run. The sender is banned by every merger that checks its batch.

**Cause.** A merger keeps whatever an overlapping batch touches out of its cell, and sends it on piece by piece. It does so before that batch is checked, and does not take it back when the batch proves false.
At `2a7fa1c` a false membership was already taken at its word, but only in a row that had a verified one. On the present code a stranger can still use that, with no ban. Since the fix of bug 52, a roster node needs no such membership.

**Left to try.** Let an unchecked overlap hold apart only pieces of more than one seat, or forget it when it proves false.

**Test,** which is expected to fail: `known_issue_65_a_false_batch_does_not_make_a_row_send_singles_in_place_of_its_cell`.
