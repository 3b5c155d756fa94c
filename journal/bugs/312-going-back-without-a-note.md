# 312. In two ways a record still went back a write and could be vouched for

**Who found it.** A tester who attacked the fix of [344](344-vouch-after-a-damaged-record.md), on real processes.

**How it showed.** A signer was killed, its record damaged, and it was vouched for on a fork that had justified less. Each key's next votes **surrounded** a released one (2 of 2 each, measured):

- if the start that went back could not create `last-write-lost`, since no inode was free;
- if two bits were wrong in the flags of the file's header.

**Cause.** The repair went on without the note. And the flags have no checksum: they named the earlier commit, and told the database not to look at the other.

**Fix.** Without the note there is no repair. That counts as a disk that fails, and is tried again. The note is also left if the flags make the database trust a commit while the other is later and holds other rows.
A crash in the database's own commits, as it opens or closes, changes no rows, and so leaves no note by this rule.

**Tests.** `a_record_does_not_go_back_a_write_until_that_can_be_noted` and `no_damage_to_the_headers_flags_takes_the_record_back_a_write_without_a_note` fail without the fix. In both of the tester's cases the vouch is now refused (measured).

**Cost.** A signer whose last write is not whole signs nothing until an empty file can be made in its folder. The check reads more of redb's header, so the second test must pass with each new redb.

**Attacked.** A tester reran the case of the header's flags, whose vouch was refused, and killed about 65 starting signers at chosen writes and syncs: every next start worked, and a note was left only after a kill inside the first ordinary commit, as before the fix. The case with no free inode was only read.
