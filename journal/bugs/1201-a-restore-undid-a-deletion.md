# 1201. A restore of the store undid a deletion

**Fixed, but for a signer that never saw it.** Found by the model that listed the promises.

**How it showed.** After a restore and a restart, the other signer signed with a key whose history had been called final.

**Cause.** Only the store and running signers knew of a leaving.

**Fix.** Each signer notes it on its disks, starts from those notes, and gives them to a store that lacks them, even if it has nothing to sign.

**Test.** `test_1201_` in `interop/test_leavings.py`.

**What is left.** A signer that was down from the leaving until the restore signs again, until one that knows of it has started. After an export there may be none. Nothing that it can reach tells of the leaving, so no fix is known. `test_known_issue_1201_` shows it.
