# 1352. Posting deleted keys again took quadratic time

**How it showed.** Found by a model that tested the signer. 1,200 deleted keys took 64 s to post again, where new ones took 2 s. A `DELETE` waited for as long.

**Cause.** For each key, the folder was listed and sorted, and every keystore that is not named after its key was read, to find copies. `keys import` did the same.

**Fix.** One request or command lists the folder once.

**Test.** `keys_that_return_together_have_the_folder_read_once_and_their_copies_set_aside`.

**Cost.** A copy that somebody puts into the folder during the request is not set aside, just as one that comes after it.
