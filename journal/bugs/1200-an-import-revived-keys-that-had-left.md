# 1200. An import revived keys that had left a shared record

**Fixed.** Found by models that tested the signer and the operator's commands.

**How it showed.** A key was deleted at one signer. An export at the other, imported straight back or into a local record, made it sign again, and it voted twice. So did the old file of the move in, after a move out.

**Cause.** The export called every key of its folder stopped by itself. The import took back every key that its own folder had not retired.

**Fix.** An export retires the keys that had left as former ones. An import brings a key back only if the file reaches its leaving, and is for nothing else. See [the decision](../leavings.md).

**Test.** `test_1200_` in `interop/test_leavings.py`.
