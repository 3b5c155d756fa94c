# 1151. Read-only keystores lost their note when they moved

**Fixed.** It was left open by [bug 1120](1120-a-link-led-away-from-the-note.md).

**How it showed.** On a roster of one, with an empty disk and a clock that had been 12 slots ahead, a key voted in slot 609 and then in 598 (measured).

**Cause.** The note's own folder is named by the keystores' path, and keystores that cannot be written take no note along.

**Fix.** A start and an export also read the notes of all other paths. One that names a key of these keystores counts as if `keys import` had brought it, so it bars only the keys that are there. Nothing new is stored.

| other option | why not |
| --- | --- |
| Name the folder by a digest of the keys | Adding or deleting one key would lose the note |
| A note for each key | 400,000 writes for each slot (calculated) |
| Only heed a note whose path is gone | A tool that deploys secrets often leaves the old copy |

**Test.** `keystores_that_move_to_another_path_...` in `restored.rs`. It fails if no other place can be written.

**What it broke at first.** A second copy of the keys on the same machine now finds the note, so on a roster of one it waits for `keys confirm-time`. Its watch reported no vote while it waited, and the example in the guide to keys hung. The watch now reports votes without that word, and needs it only to pass a key.

**Cost.** Two small reads for each path that the machine has had. Two networks with the same keys and the same second of genesis now see each other's notes, so CI gives each test a state folder.

**What is left.** Since [bug 1235](1235-the-note-was-old-or-hidden.md) any key finds the note. Keystores that move to another machine or user have none unless `keys import` moves them.
