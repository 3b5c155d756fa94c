# 107. `doctor` passed files on which the node could not start again

**Found by** a tester of the operator's tools.

**How it showed.** Beside a running node it exited with 0 although the password was changed or gone, a keystore cut short, their folder gone, or the token file gone
(measured).

**Cause.** It read only the network file, the key table and the identity.

**Fix.** It reads the tokens and the certificate, parses every keystore, opens the cache and up to eight keystores that are not in it, and marks the rest `--`. It
fails if the running signer has more keys than a start would find. It takes no lock, and does not read a password from a pipe.

**Test.** `the_doctor_names_each_file_on_which_the_next_start_would_fail`. The tester's script passes.

**Cost.** Up to nine runs of scrypt, at 256 MiB each and four at a time.

**Attacked.** It caught five of a tester's six kinds of damage (measured). The sixth, one keystore written over with another, is [bug
144](144-doctor-counts-files.md).
