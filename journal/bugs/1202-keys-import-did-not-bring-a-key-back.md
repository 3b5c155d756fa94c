# 1202. `keys import` did not bring a deleted key back

**Fixed.** Found by a model that tested the operator's commands.

**How it showed.** With a shared record the command succeeded, and the key stayed `left`.

**Cause.** It never told the store.

**Fix.** It notes a request, which the next signer of that folder carries out once. A folder that has such a key among others is refused, as with a local record.

**Test.** `test_1202_` in `interop/test_leavings.py`.

**What is left.** The folder must know of the leaving. If its signer was down then, start that once first.
