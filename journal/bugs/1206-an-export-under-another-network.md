# 1206. An export under another network's file removed the marker

**Fixed.** Found by a model that tested the signer.

**How it showed.** With the wrong `--network`, an export said that the keys had stopped in every signer. None had, and they began a local record and voted twice.

**Cause.** The wrong network's record was an empty one, and the marker named no network.

**Fix.** The marker names its networks, and an export takes out only its own. A data folder of another network is refused. Without a marker for this network, the record must know some of the keys.

**Test.** `test_1206_` in `interop/test_leavings.py`.
