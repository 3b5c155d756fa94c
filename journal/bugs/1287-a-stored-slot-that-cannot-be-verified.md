# 1287. A stored slot that cannot be verified is served on trust

**Open.** Found by a review of [bug 1080](1080-an-epoch-could-not-be-corrected.md).

**How it shows.** Whoever can write to `recent` can have a node serve a false aggregate or quorum after its next start, of a slot whose committees its beacon chain no longer gives.

**Cause.** A stored slot has only a checksum, and its signatures mean nothing without its committees.

**What was tried.** We served a stored slot only once it had verified. A node that had merely restarted then answered 503 for slots that it must keep, and `test_671_a_slot_from_before_a_restart_` and `test_1081_a_stream_passes_over_no_votes_` failed (measured). That was undone.

**Not tried.** A keyed checksum gains nothing, since the folder's mode is 700, and whoever can write there can read the key. A beacon node could be asked for old committees and balances, though many keep no old states.

**Test.** None.
