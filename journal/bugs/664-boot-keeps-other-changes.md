# 664. Booting anew keeps another chain's changes

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** A node had booted with a wrong hash. Given the right one, it logged that its files matched, and ran on the old changes, with the wrong validator exited.

**Cause.** A log of changes that was there already was never compared with the hash.

**Fix.** The log must begin with the bytes that the hash stands for. One that is only their start is completed. Any other is left alone, and the node names the folder to move away.

**Test.** `booting_anew_completes_the_chains_changes_and_refuses_anothers`.

**Cost.** A log that is too short is downloaded whole.
