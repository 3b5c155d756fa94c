# 28. Growth without bound

## Records that were set aside as damaged

**How it showed.** A first start on a full disk made a new `.damaged-N` file at each try, 344 in 20 slots (measured), each with a false error.

**Cause and fix.** The failed creation left a file with no header, which the next try took for damage. A file that was empty when it was opened is now emptied again if the opening fails.
And since a disk that truly goes on damaging data would do the same, 16 such files are kept at most: the first 15 and the latest.

**Tests.** `a_record_that_could_not_be_made_is_not_taken_for_a_damaged_one` and `a_disk_that_damages_every_record_does_not_fill_up_with_them`.
