# 1443. A return by a fast clock hid a later leaving

**Fixed, but for the refusal below.** Found by a model that tested keys that leave a shared record, with `faketime`.

**How it showed.** A key came back on a clock that was an hour ahead. The store was emptied, and the partner deleted the key. This signer saw that at its start, and did not note it. When the store was emptied again, the key voted twice.

**Cause.** A leaving that was found at a new contact counted only if its time was the later, since it might be a restored one.

**Fix.** It counts unless this life has met that very leaving before, and is then noted as later than the return.

**Test.** `so_does_one_that_is_found_at_a_start_...` in `crates/signer/src/record/shared/moves.rs`.

**Cost.** If a store is restored to when a key had left, and a signer then starts, emptying the store no longer brings the key back. Import it again.

**What is left.** An export dates its keys after the last move of each. So after a return by a fast clock, and until that time has come, the export's own file brings none of them back. The import exits with 2, and `keys import` of their keystores does it.
Dating a return by the leaving before it would mend that, but an emptied store could then not be told that a key is back. `test_known_issue_1443_` shows it.
