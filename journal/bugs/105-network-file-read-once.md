# 105. One failed read of the network file lost a roster change for good

**Found by** a tester of the operator's tools.

**How it showed.** One `open` failed with EIO. From the epoch of the change that node held 8 of 24 votes, with no end (measured).

**Cause.** The file counted as seen, whatever had become of the read.

**Fix.** A file that could not be read is tried at every look, and reported once.

**Test.** `a_file_that_could_not_be_read_is_tried_again_until_it_is`. The tester's script now loses no vote (measured).

**Cost.** None.

**Attacked.** A tester made the file missing, a folder, a dangling link, not UTF-8, half written, and then whole. It was taken, with no miss (measured).
