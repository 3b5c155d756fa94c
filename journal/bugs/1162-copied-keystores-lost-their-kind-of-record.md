# 1162. `keys import` let keys of a shared record begin a local one

**Fixed.** Found by a model that read the shared record's code, and then shown on real processes.

**How it showed.** An operator stops one signer, and imports its keystores into a new folder, as the command advises. A local record could be begun for them there while the other signer ran on, and the two could then vote differently.

**Cause.** The command carried the keys' history and notes along, but not the marker of a shared record.

**Fix.** It carries the marker into an empty folder, and refuses a folder whose keys have none. Keystores that were deleted at a signer have stopped in all, and may go anywhere.

**Test.** `test_1162_` in `interop/test_two_signers.py`.

**What is left.** A copy that was made before the first start with `--shared-record` has no marker. It is a second signer like any other.
