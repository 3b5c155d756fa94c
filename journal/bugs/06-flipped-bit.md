# 6. One flipped bit dropped a confirmed import in silence

**How it showed.** History was imported, the signer was killed, and one bit of its record was flipped. The next start had no such history, logged nothing, and set no file aside.
In a sweep, 2,102 of 4,720 flips did this (measured).

**Cause.** The database commits with one sync. So it cannot tell a last commit that is damaged from one that a power cut tore, and goes back to the one before.

**Fix.** An import is committed twice, to different pages. Whichever of the two commits the database goes by has it, and damage that reaches both is reported as damage.
A two-phase commit costs the same, but then one bit of the header picks the commit, unchecked. A start also warns when the last commit fails its checksums.

Signatures are still committed once. To lose the last of them is to have an old disk, which the restart horizon makes safe. The database does not tell us when it was a header
that failed, so that case is safe in the same way but not logged.

**Test.** `a_flipped_bit_after_a_crash_does_not_drop_a_confirmed_import_in_silence` flips bits in the import and across the header.

**Cost.** A second sync for each import.

**Attacked.** A second reader read the double commit and found no hole, but flipped no further bits. History that the old program had imported was still there after four lives
of both programs.
