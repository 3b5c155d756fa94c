# 65. A false batch makes a row send singles in place of its cell

A second reader found it while attacking the fix of [bug 52](52-overlaps-cut-by-the-wrong-node.md), which widened it. Figures are simulated, in the core's own test network, which puts no price on work.

**How it shows.** Of 120 nodes, 119 send 5,950 singles. The last sends each row's mergers one batch that names the whole row's seats and has a false signature. A merger then receives 11,500 messages of votes where it
got 44, and checks 5,901 where it checked 364. No vote was lost there. At full size, with many singles, so many checks could cost the deadline; that was not run. The sender is banned by every merger that checks its batch.

**Cause.** A merger keeps whatever an overlapping batch touches out of its cell, and sends it on piece by piece. It does so before that batch is checked, and does not take it back when the batch proves false.
At `2a7fa1c` a false membership was already taken at its word, but only in a row that had a verified one. A stranger could use that, with no ban. Since the fix of bug 52, a roster node needed no such membership.

**Fix.** Where overlaps touch more than 32 singles, those stay in the cell. In the test's network that takes a merger from 1,901 checks to 705, where it has 304 with no attack.
`a_false_batch_keeps_few_singles_out_of_a_cell` holds that. If a true overlap touches so many singles, the twins' cells may now cross, and repair must mend that.

And upon a false signature, a merger forgets what that sender's unchecked messages have named, as arrivals and as overlaps, and times its cell anew. That leaves 305 checks.
`a_false_batch_does_not_make_a_row_send_singles_in_place_of_its_cell` holds it. It costs a set of seats for each sender, and a true overlap among the seats that a forger named may go into a cell.
A false batch that crosses a true one is never checked, so it still keeps the batches that it touches out of the cell. That is one piece for each, and loses no vote.

**Attacked.** A second reader only read the limit of 32. It cannot make a false or double count, since it only chooses which verified pieces are summed. Its price is that a true overlap over more than 32 singles
loses the protection that it had, and that a false batch can push a smaller true one over the limit. No test has either case.
A tester ran `overlap` and `forge` on real nodes that send singles. They passed, with at most 8% of the ceiling on checks (measured). The batch over a whole row was not tried there.
