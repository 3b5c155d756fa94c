# 602. What was served was never synced, and a failed write was never tried again

**Found by** a model that reviewed the design, and one that tested the store on real processes. The power cut was a known limit.

**How it showed.** One file that could not be opened stopped all later saving of its kind: 7 of 8 served slots were a 503 after a restart (measured). By reading, a disk that was full for a moment lost a slot or a list of voters for good, and a power cut lost up to 30 s of both.

**Cause.** Each of those was one job for the writing thread, dropped on an error. Only votes reached the syncer. The ring of files always took its oldest.

**Fix.** They wait in a backlog until a write succeeds, and it is tried every 100 ms. A file that does not open is passed over. A reader waits for the sync of what it gets, for 100 ms at most. What nobody reads is synced half a slot later, when signers are done with the disk.

**Tests.** Those in `crates/node/src/recent/tests/faults.rs`. No real power cut was made.

**Cost.** A thread, and a sync in each reading that has new votes: about 1 ms, and 14 ms at p99, as [measured earlier](../limits-read-again.md).

**What stays.** A disk that fails or takes over 100 ms does not hold readers up, so a crash meanwhile loses what they got. A 503 instead would let a full disk stop delivery.
