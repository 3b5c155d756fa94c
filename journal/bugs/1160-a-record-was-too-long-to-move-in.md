# 1160. A record with many slots of seals could not be moved into a shared one

**Fixed.** Found by a model that read the shared record's code, and then shown on a real etcd.

**How it showed.** `import-history --shared-record` failed with `too many operations in txn request`, after the export had retired the keys.

**Cause.** An import was one write, with a row for each slot's seals and another for its memberships, and etcd takes 128 steps. A record holds up to 64 slots beside a beacon chain, and 256 while it is new or after a gap. The tests had moved only records with no seals.

**Fix.** A write is cut into parts of 100 rows and 1 MiB. The marks go in the first. An import that fails half way can only make the record refuse more, and a slot's votes are never so long.

**Test.** `a_history_with_more_slots_of_seals_than_one_write_can_hold_is_imported`.

**Found with it.** When a contact ended, imported marks were compared with each other, which took 0.6 s of the signer's thread for 20,000 different ones (measured). They are now only added (`keeping_imported_marks_as_floors_...`).

The marks were still one row, which became [bug 1256](1256-the-record-outgrew-a-request.md).
