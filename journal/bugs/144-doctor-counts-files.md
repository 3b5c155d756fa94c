# 144. `doctor` did not see that a keystore had been written over with another

**Found by** a tester of the operator's tools, who attacked the fix of [bug 107](107-doctor-and-keystores.md).

**How it showed.** A key was gone from the disk, and `doctor --config` exited with 0 (measured).

**Cause.** It compared the running signer's keys with the count of files.

**Fix.** It counts the different public keys that the keystores state. Those that state none count once for each different content.

**Test.** `the_doctor_tells_of_a_key_whose_keystore_was_written_over_with_another`.

**Cost.** None.

**What was left,** a keystore replaced by that of another key, is mended as [bug 242](242-doctor-and-replaced-files.md).

**Attacked.** Another tester found that `doctor` passed 4 healthy setups, and failed 3 with an overwritten keystore (measured).

**Attacked again.** `doctor` failed when a keystore was written over with a copy of another, with that other key encrypted afresh, or with a copy whose public key was in capitals. It passed once the file was
restored. It misses one case, because it compares counts: it passes if the keystore written in its place states no public key (measured).
