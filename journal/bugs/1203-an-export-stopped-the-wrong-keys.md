# 1203. An export stopped other signers' keys, or stopped all and failed

**Fixed.** Found by a model that tested the operator's commands.

**How it showed.** A key that had moved to another signer of the store stopped at its old signer's export. An empty folder stopped every key of the store. With read-only keystores, the export failed after it had stopped the other signer.

**Cause.** Deleted keystores counted as held, no keystore meant all keys, and the folder was first written after the store.

**Fix.** Only held keys stop. A folder with no keystore is taken only for development keys, which are named or known by their secrets; for a local record, `--new-keystores` overrides that. The folder is written first.

**Test.** `test_1203_` in `interop/test_leavings.py`.

**Cost.** Five tests of an export with an empty folder now give that flag.
