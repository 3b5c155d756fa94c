# 378. A record that was cut to 0 bytes passed for a new one

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** With such a file, as a copy onto a full disk leaves, a confirmed import was dropped with no word. After an older history was imported, a vouch was taken, and the keys cast **surround votes** (measured), as in bug 344.

**Cause.** An empty file counted as no record, since a first start that failed left one too.

**Fix.** A new record is made as `signing-record.draft`, and gets its name once it is whole. An empty one is then damaged like any other: it is kept, the log says so, and no vouch is taken.

**Test.** `a_record_that_has_been_cut_to_nothing_is_a_damaged_one` fails without the fix. In the tester's case the vouch is refused (measured).

**Cost.** One rename, and no more syncs. An empty file that an older release left is reported as damage once. A link in the record's place must lead to a file.

**Attacked,** by a tester who did not write the fix, on real processes (measured). 122 first imports met a kill or a full disk at each write, sync and rename, with and without a power cut. No confirmed import was lost, no draft outlived the next command, and no record was called damaged.
An empty record was set aside on a full disk too, and the vouch was refused. A draft that another user has left was not tried.
