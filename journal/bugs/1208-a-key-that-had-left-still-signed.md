# 1208. A key that had left still signed what is not recorded, and came back unwatched

**Fixed.** Found by models that tested the signer and the operator's commands.

**How it showed.** At the other signer, a deleted key signed exits and RANDAOs, stated a home, and was chosen as batcher, so that its group voted as singles. Posted to a signer with a watch, it signed at once in the others.

**Cause.** Only votes, seals, memberships and blocks asked whether a key had left.

**Fix.** All signatures ask, aggregates and credentials too, and `publicKeys` leaves it out. An exit or a statement first shows that the signer's copy is current. The batcher is the first key that may seal. A posted key comes back only after that signer's watch.

**Test.** `crates/signer/tests/shared/leavings.rs`, and `test_1208_` in `interop/test_leavings.py`. Aggregates and credentials have none of their own.

**What failed.** My first change tested watched keys by a search that needs them in order, which broke a test of credentials.
