# 113. A copy of `recent` that had lost its files' times dropped new slots before old ones

**Found by** a tester of the operator's tools, who suspected it from the code.

**How it showed.** In the test, the two slots that gave way were 64 and 65, where 6 and 7 were the oldest.

**Cause.** The order of writing was taken from the files' times. Slots' numbers do not give it, since a clock may have been wrong.

**Fix.** Each line holds its number in that order.

**Test.** `the_oldest_slots_give_way_though_a_copy_has_lost_the_files_times`.

**Cost.** Eight bytes a line. The format has changed, and no release has had the old one.

**Attacked.** A tester scrambled the times over three lives, and no slot was lost (measured). A start that could not read the files did upset the order: [bug
142](142-recent-unread.md).
