# 1040. A signer that restarted on a slow disk made every node miss

**Who found it.** A model that tested restarts on real processes.

**How it showed.** Two signers whose syncs took 380 ms voted, lost power before the votes had left, and were back before one-third slot. They sent the recorded votes after the deadline: 24 misses on each of two seeds (measured).

**Cause.** Opening the record took a sync of its folder, and then five of redb's in a row: after reading the header, after the repair, two for the repair's commit, and one to mark the file as in use.

**Fix.** The first of redb's makes all that was read durable, and stays. The other four carry only headers that describe the same rows, so they are left to the next commit's sync. The folder's runs beside the first.

**Why that is safe.** A power cut leaves one of those headers, and redb has always had to open each. The next commit writes only pages that are free under all of them.
A sync is skipped only while nothing but the header has been written since a real one, and never for a new file.

**Tests.** `a_recorded_vote_is_sent_again_after_exactly_one_sync_...` counts them. The tests that cut the power at every disk operation cover the rest.

**Not taken.**

| option | why not |
| --- | --- |
| No sync before the repeat | After `kill -9` the vote may be only in the kernel's cache |
| Make up the skipped sync before the next commit | The first new vote would wait for two |
| Make it up on another thread | The store takes a header that changes between two uses for a file that was written over |
