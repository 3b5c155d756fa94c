# 597. The log of a chain's changes only grows, and each start replays it

**Open.** Found by a model that read the project's open questions.

**How it shows.** 500,000 changes of one stake each make a log of 139 MB, which takes 1.7 to 1.8 s to open (measured, three runs on a busy machine). That is 23 days of a change in every 4 s slot.

**Cause.** A boot hash is the hash of the log's bytes, and a boot node must serve them for any hash that the chain has published. A node also keeps a digest of each change, to tell a repeat from a conflict.

**Why it is not fixed.** No fix was built. To shorten the log would void published hashes, so it needs a new kind of boot hash. A snapshot beside it would save the applying, which is 0.5 s of that time, and the parsing.
But a start would still read the log, to know that it can serve it, and load every digest. So it would be quicker and still unbounded.

**Test.** `known_issue_597_changes_that_later_ones_undo_take_no_room`.
