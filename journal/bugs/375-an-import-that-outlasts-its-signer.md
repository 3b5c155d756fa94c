# 375. An import was answered with a 500, though all its keys were stored

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** A node got SIGTERM while a Keymanager `POST` wrote 100 keystores, and then waited to hand on a vote. The reply was "the signer is busy". After the restart **all 100 voted** (4 of 4, measured).
Whoever believes that reply runs the keys elsewhere too, which risks slashing.

**Cause.** The last step, which gives the keys to the signer's thread, failed the whole request once that thread had stopped. The writes also went on after the keystores' lock had been released.

**Fix.** Keys whose history and keystore are synced are `imported`, whatever comes of that step. They sign from the next start. A change that is under way keeps the keystores locked until it ends.

**Test.** `an_import_that_outlasts_its_signer_keeps_the_folder_locked_and_says_what_it_has_stored` fails without the fix. The tester's case gets a 200, or no reply if the node ends first (measured).

**Cost.** A second signer cannot start on those keystores until the change has ended.

**Attacked,** by a tester who did not write the fix, on real processes (measured). A SIGTERM came during 16 imports and 8 deletions of 60 keys. Every 200 was true after the restart, and every 500 had changed nothing. Six imports got no reply and were stored, as the guide allows.
