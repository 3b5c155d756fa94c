# 7. Two processes signed with one folder of keystores

**How it showed.** Two nodes with the same `--keystores` and different data folders signed two blocks for one slot. The shipped units pass `--data-dir`, so running
the same settings file by hand was enough.

**Cause.** Only the record's folder was locked.

**Fix.** A signer locks its folder of keystores too, from before it reads them until it has stopped signing. The second process ends with a message that names the risk.
On a file system without locks it warns and goes on. Copies of a keystore in two folders are beyond any lock; `--watch-epochs` is for those.

**Test.** `one_folder_of_keystores_serves_one_signer_at_a_time`. The first reproduction now gets one block.

**Cost.** None.

**Attacked.** A second reader found that the fix had caused a new bug. A signer whose keystores lay in the record's own folder took its own lock for another signer's, and
would not start. That folder is now locked once (`keystores_may_lie_in_the_records_own_folder`). By reading, the lock is taken before the restart horizon is set and released
after the signer's thread has ended, in both kinds of signer. The first reproduction holds.
