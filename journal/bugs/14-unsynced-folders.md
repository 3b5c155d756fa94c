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

**Cost.** One sync for each new folder, at a first start. A start on folders that hold anything pays nothing. A first start on a disk whose syncs fail now
stops with an error, as it did if the folder could not be made.
