# 377. Keystores were confirmed before their password was on the disk

**Who found it.** A tester of the operator's tools, on ext4.

**How it showed.** The guide's first steps write a random password, and make keys under it. After a power cut 10 s later, keystores and deposits were whole, and the password's file was empty. **The keys were lost** (2 of 2, measured).

**Cause.** That file was only read.

**Fix.** `keys new`, `keys import` and the Keymanager API sync it, and the folders above it, before they store a keystore. A pipe, or a file that cannot be synced as in a read-only volume, is left alone.

**Tests.** The two `test_377_` tests in `interop/` fail without the fix. In the tester's case the keystores open (measured).

**Cost.** A few syncs for each command, and for a signer's first import.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The first case keeps its keys after the power cut. `keys new` also takes a password from a pipe, standard input, a link, a bind mount, ramfs, procfs, a read-only volume and a folder that it cannot list.
