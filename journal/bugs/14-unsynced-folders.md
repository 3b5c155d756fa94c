# 14. New folders were not synced into their parents

**How it showed.** Under `strace`, `keys new`, `keys import-history` and a node's first start each made a folder, synced the files in it, and never synced
the folder above. `identity new` did not even sync the folder of its new file. No power was cut, and ext4 as a rule hides this. On another file system a power
cut could have taken the only copy of a key, a signing record, or a chain's acknowledged changes.

**Cause.** Six places made folders, each with the standard library's call, which syncs nothing.

**Fix.** `chain::disk::make_folder` makes one level at a time, and syncs its parent before it goes on. If the deepest folder that exists is empty, it syncs that
one's parent too, since an earlier try may have been killed between the two steps. A parent that we may not read, or that cannot be synced at all, is passed over.
`identity new` now also syncs its file's folder.

**Tests.** `every_folder_is_made_by_the_function_that_syncs_it` reads the product's source, and fails if any other file makes a folder.
`each_new_folder_is_synced_into_its_parent_though_an_earlier_try_failed` shows the order of the syncs. The first trace was run again, and each parent is now in it.

**Cost.** One sync for each new folder that a command makes. A node syncs every folder above a new record, above its first imported keystore and above
its chain's first change, once each. A start waits for none of them.

**Attacked.** A second reader started nodes with every sync failing, and found that the fix had caused a new bug. A first start ended with code 2, which the systemd unit does not
restart, where before the node had counted votes and its signer had waited for the disk. A sync that came with another fix did the same at *every* start with the Keymanager API.
A start now makes its folders unsynced, and whatever first keeps something there syncs all the folders above it, or confirms nothing. The four cases of
`interop/test_failing_syncs.py` failed before that. They also check under `strace` that the parents are synced once the disk works. One test was replaced:
`nothing_is_confirmed_before_the_folder_as_it_was_found_is_synced` demanded that such a start fails, and now demands that an import and a deletion do.

A third reader checked that replacement. It is as strict about what is confirmed, since it tries the two replies that write nothing, a duplicate and an absent key.
