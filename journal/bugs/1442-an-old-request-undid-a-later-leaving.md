# 1442. A request for a key's return undid a later leaving

**Fixed.** Found by a model that tested keys that leave a shared record, with `faketime`.

**How it showed.** `keys import` asked for a deleted key's return, on a clock that was an hour ahead. Before that signer started, the key came back at its partner, and left for a third. The start revived it, and it voted twice.

**Cause.** A request ended every leaving that was earlier by the clocks of two machines.

**Fix.** A request names the leaving that its folder knows of, and ends no other.

**Test.** `test_1442_` in `interop/test_leavings.py`.

**Cost.** If the key was deleted once more at a partner while this signer was down, the request has no effect. Start the signer, and import the key again.
