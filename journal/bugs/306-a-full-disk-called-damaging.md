# 306. A disk that was only full was said to be damaging data

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** An ext4 was filled under a running signer. It warned 119 times in six slots that "the disk is damaging data, and do not vouch for it" (measured). Nothing was damaged. On a chain that is not justifying, that told the operator not to use the only way to vote again.

**Cause.** After a failed write the record is opened again, and its last write is then not whole. The warning could not tell that from damage.

**Fix.** It is given only when a life first opens the record. Later the signer has seen the write fail, and holds all of the record in memory. A new life cannot tell, so the warning names a failed write as a harmless cause, and the file.

**Test.** `a_write_that_a_full_disk_cut_short_is_not_called_damage_by_the_signer_that_saw_it_fail` fails without the fix. In the tester's case the running signer gives no such warning (measured).

**Cost.** None.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The disk was filled and freed three times under a running signer, and once that stopped its writes. It spoke of no damage, and voted again once there was room. A restart on the full disk still gives the warning.
