# Imported history and exports are kept with the keys

## The problem

The signing record is disposable by design: the restart horizon makes an empty or old disk safe, so a start replaces a record that is missing or damaged. Imported history was in that record alone,
and the horizon does not make up for it where it is ahead of the clock. Keys voted below a confirmed import after a mistyped `--data-dir`, a removed record, an emptied one and one zeroed sector (measured, on real processes).
Bugs [305](bugs/305-a-record-that-is-gone.md) and [311](bugs/311-a-moved-folder-is-not-a-removed-one.md) had had four mends, each of which watched the record more closely. None could help, since the loss happens at the next start.

An export had the same fault. Nothing noted it, so the old signer voted again when its machine rebooted (measured).

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Refuse to start with no record, as Lighthouse does | It misses an old disk and a wrong folder that has a record, and breaks the promise that an empty disk costs only time |
| A field in each keystore | It would move with the key, but rewrites what may be a key's only copy, for each import |
| A file for each key | Two syncs for each key of an import (calculated), where one file has two for all |
| **One checksummed file in the folder of keystores** | Chosen. Each import rewrites it, at about 300 bytes a key (calculated) |

## Decisions

**It is a floor, and never part of the record.** If a start merged it into the record, an empty disk would hold votes, and could be vouched for: bug [344](bugs/344-vouch-after-a-damaged-record.md) again. So it is held in memory, where it only refuses and raises exports.

**It also shows an old import.** History that the file already has, for a key of which the record knows nothing, came while the key had another record. The record does not take it, so importing it again lets nobody vouch.
That closes the likely half of what bug 344 left. The record is written first, or a crash between the two writes would make a first import look like a second. The cost: after an import into a mistyped data folder, only that folder can be vouched for.

**A vouch after a first import stays.** Without it, keys could not move on a chain that is not justifying. Two disks that each hold one import are the same, whether or not the keys have voted elsewhere since, so no signer can do better.
`export-history --vouch` is stricter, because it dates the history to now, and the next signer would take that for current. The record notes the keys of which it holds only imported votes. A record of 0.1.0 has no such note, and counts as it did.

**An export names the data folder that the keys left.** The first design had one flag, which any import cleared. But the guide's move imports into a new data folder beside the same keystores, and that would have freed the old signer too.
And a start script that imports the same old file at each boot would have cleared it, so only a history that ends no sooner than the export does.
A node with retired keys still starts, since others count on its gossip.

**A start copies what only the record has,** if it is ahead of the clock. That migrates the imports of 0.1.0, and keeps `import-history` working where it finds no keystores. Copying all marks was the first idea: it would have written the file at nearly every start, for marks that the horizon covers anyway.

**The double commit of an import stays,** and so does the write at a stop. The plan was to delete both, but development keys, and an import that found no keystores, still have only the record.

**A record that is written over is noticed before the write.** The plan was to read the header back after each write. That shows nothing: redb goes on from its cache, and each commit writes a whole new header. So the length and header are compared with those that the last write left,
at two `pread` and two `fstat` calls for each sync. The file is then set aside and written anew, and nothing more is confirmed, since what was put there may hold what this life does not know.

## What is left

If the data folder and the file are both lost or rolled back, the keys' folder is the same as one that never had the import, so no signer can tell. The same goes for a copy of the keystores that was made before an export.
