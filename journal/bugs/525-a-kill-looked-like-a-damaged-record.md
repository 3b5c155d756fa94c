# `kill -9` could make a whole record unfit for a vouch

**Found** by a model that tested the signer, with a kill aimed by strace.

**How it showed.** The next start left `last-write-lost`, and on a chain that was not justifying no key could vote again.

**Cause.** redb writes a commit's header before its pages, and then syncs once. A kill in between leaves a header whose pages fail their checksums, as a disk that has lost released votes does.

**Fix.** `HeaderLast` holds the header back until the sync, and drops it if a page could not be written. redb's two-phase commit would cover power cuts too, but every vote would wait for two syncs.

**Test.** `a_process_that_is_killed_before_its_sync_leaves_the_old_header`.

**Cost.** One copy of the header for each commit. A power cut during a write can still leave that file.
