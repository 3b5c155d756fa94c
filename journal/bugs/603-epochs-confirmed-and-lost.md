# 603. Epochs without changes got a 200 and were lost

**Found by** a model that tested a chain of one's own, on real processes.

**How it showed.** With the unsynced `recent.json` emptied, as by a power cut, a node reported the same state to its chain and counted no vote for five slots. Old epochs that were sent again got a 200, and their certificates stayed a 503.

**Cause.** Such epochs were not synced, and the reply named only the latest. A post did not wait for a save that was already due. And the registry before a change was kept for 2 epochs, where epochs are kept for 64 slots.

**Fix.** They are synced in `epochs.json`, and each post waits for the save that covers it. The reply lists gaps in `missing_epochs`. Both are kept equally long.

**Tests.** `epochs_without_changes_outlive_the_file_that_is_not_synced` and `the_epochs_of_kept_slots_that_it_lacks_are_named_and_taken_long_after_a_later_change`.

**Cost.** Two syncs an epoch. After a downgrade the chain must send those epochs again.

**What stays.** If the disk fails or takes over 500 ms, such an epoch still gets its 200. A client that repeats a post until it succeeds would else stop feeding a node that can count votes.
The reply lists it in `unsaved_epochs` (`the_epochs_that_a_failing_disk_would_lose_are_named_until_they_are_saved`).
