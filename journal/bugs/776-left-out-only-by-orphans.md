# 776. A vote that only orphaned blocks left out stays `not_in_block`

**Open.**

**Found by** a model that tested the latest fixes, on real processes.

**How it showed.** Three blocks lacked a vote. A reorg replaced them by a fork whose block held it. If that block could not be read, or the reorg came three epochs later, the vote stayed `not_in_block`.

**Cause.** [773](773-left-out-after-a-reorg.md) has a slot wait again only if one of its votes was in an orphaned block.

**Fix.** None yet, for lack of time. The plan is to note the latest block when a slot is judged, and to have the slot wait again if a reorg reaches that block while a vote is missing.

**Test.** `known_issue_776_a_vote_that_only_orphaned_blocks_left_out_is_missing_no_longer` is expected to fail.
