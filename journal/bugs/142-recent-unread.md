# 142. After a start that could not read `recent`, the next life dropped the newest slots first

**Found by** a tester of the operator's tools, who attacked the fix of [bug 113](113-recent-without-file-times.md), which caused it.

**How it showed.** Reads failed at the second life's start, and it wrote slots 72 to 87 well. In slot 108 the third life had none of those, and still had 40 to 63
(measured).

**Cause.** A file that could not be read counted as empty, so the lines' numbers began again at 0, below those that were still there. And such files were used again
in the order of their names.

**Fix.** If any file cannot be read, the numbers go on from the time in microseconds, which is above all that were counted. Files that give no line are used again in
the order of their times.

**Test.** `the_oldest_slots_give_way_though_one_life_could_not_read_the_files`. The tester's script passes.

**Cost.** None on a sound disk.

**Mended again.** A file that alone could not be read was the first to be used again, and a second such start under a clock that was put back could upset the order. Such a file now keeps the turn that its time gives it, and the numbers go on
from above the files' times too. The tests are `a_file_that_alone_cannot_be_read_keeps_its_turn` and `the_order_outlasts_a_second_start_that_reads_nothing_under_a_clock_that_was_put_back`.

**Attacked.** Another tester found that the first script holds (measured).

**Attacked again.** A later rerun of that script passed too: the third life had all 16 slots of the life that could not read its files (measured). That tester tried no other case.

**Attacked again.** A tester ran the first script: the third life had all 16 slots of the one that could not read its files (measured). No new case was tried.
