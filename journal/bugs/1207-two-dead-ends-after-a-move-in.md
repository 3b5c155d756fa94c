# 1207. Two dead ends after a move in

**Fixed.** Found by a model that tested the operator's commands.

**How it showed.** With a data folder from before the move in, two refusals named each other. And after a move in on a new data folder, a copy of the keystores signed at no other signer.

**Cause.** No export took both kinds of record. The keys had come back only to the folder that was named.

**Fix.** An export with the flags takes the local record in first. Keys whose history is in the store sign on any data folder.

**Test.** `test_1207_` in `interop/test_leavings.py`.
