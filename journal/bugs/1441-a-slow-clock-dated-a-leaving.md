# 1441. A slow clock dated a leaving before an older history

**Fixed.** Found by a model that tested keys that leave a shared record, with `faketime`.

**How it showed.** Keys were exported and imported straight back. Ten slots later they moved out, on a clock that was 20 s behind. The first file, imported at the other signer, revived them, and all voted twice.

**Cause.** A leaving's time is its floor, and came from the machine's clock alone. The export's own file went by the peers' time too.

**Fix.** An export dates the leaving as it dates its file. A deletion dates it no earlier than the chain's slot.

**Tests.** `test_1441_` in `interop/test_leavings.py`, and the last in `crates/signer/tests/shared/leavings.rs`.
