# 584. The ledger could take a node over its ceiling of memory

**Found by** a model that read the project's open questions.

**How it showed.** For a node that operates a million validators in one-slot epochs, the ledger took 740 MB (calculated). The ceiling is 448 MB.

**Cause.** It keeps four slots at least, with 88 bytes for each vote in a table that may be half empty.

**Fix.** Votes that fare alike share all but their place, which leaves 24 bytes each: 210 MB for the same node (calculated).

**Test.** `a_million_votes_that_come_in_batches_take_under_60_bytes_each`. No such node was run.

**Cost.** Each change of a vote copies and compares it. A vote like no other takes about as much room as before.
