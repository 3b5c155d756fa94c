# 1440. A key that had left set off the watch, and all keys were withheld

**Fixed.** Found by a model that tested keys that leave a shared record, on real processes.

**How it showed.** A key was deleted at one signer of a pair, and voted at a third. The other signer still had its keystore, and restarted with `--watch-epochs`. It logged `RISK OF SLASHING` and withheld all its keys.

**Cause.** The watch did not ask which keys had left, though those are meant to vote elsewhere, and cannot sign here.

**Fix.** Their votes raise no alarm. A key whose return was asked for at this signer is watched for as before.

**Test.** `test_1440_` in `interop/test_leavings.py`.

**Cost.** A key that is posted at a partner with no watch signs here too, with no watch of its own, as it does in a signer that has not restarted.
