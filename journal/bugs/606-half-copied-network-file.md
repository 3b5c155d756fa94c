# 606. A half-copied network file was taken, and the whole one refused

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A copy stalled after a late change's `epoch` line. The node took the empty change, refused the whole file for altering it, and stayed on the wrong roster.

**Cause.** A change in force could be followed by others, but not completed.

**Fix.** The file's last change may become any of which it could be a cut. Waiting for the file to rest would fail for a longer stall, and a checksum would refuse files that are edited by hand.

**Test.** `a_file_that_was_read_half_copied_is_taken_once_it_is_whole` cuts at every byte.

**Cost.** An edit by hand that only adds to the end of the last change is taken as a late change, where it was refused.
