# 1120. A link to a new copy of the keystores lost the note of the last vote

**Who found it.** A model that [attacked the changes to signing](../attacking-the-signing-changes.md).

**How it showed.** `--keystores` named a link, which was then pointed at another copy, as tools that deploy secrets do. On a roster of one, with an old or empty disk, and clock and chain 7 slots behind, four keys cast 24 double votes (measured). Nothing warned.

**Cause.** [The note's own folder](1041-the-unit-turned-the-note-off.md) was named by the keystores' path with its links followed, so the new copy had none.

**Fix.** The path as given names a folder too.

**Test.** `a_note_is_found_when_a_link_leads_to_a_new_copy_...`

**What was left.** Read-only or restored keystores under a path that is new in both senses had no note, until [bug 1151](1151-moved-keystores-lost-their-note.md).
