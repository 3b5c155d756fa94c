# 1281. `doctor` passed a network file that the node refuses

**Fixed.** Found by a model that tested the operator's tools, on real processes.

**How it showed.** After an edit of genesis it said that the file can be used, and the start exited with 2.

**Cause.** It never read the data folder's note of the genesis.

**Fix.** It runs the start's own check.

**Test.** That of `--accept-genesis` in `network_file.rs` of the operator.

**Cost.** None.
