# 379. A roster change was refused because its file named another path for the key table

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** An operator had pointed `keys` at a shared table, and then put the keeper's new file in place. The node logged that it would not take it, and from that epoch nobody heard it (2 of 2, measured), though all digests agreed.

**Cause.** The two versions were compared with that path, which the file's digest leaves out.

**Fix.** A running node keeps its own path, and compares the table's digest as before.

**Test.** `a_change_is_taken_wherever_its_file_says_that_the_key_table_lies` fails without the fix. In the tester's case all votes go on (measured).

**Cost.** None. The next start goes by the new file's path.

**Attacked,** by a tester who did not write the fix, on real processes (measured). A running node took a change whose file named a table that does not exist, and refused one with another digest until the right file came. No vote was lost. By reading, a wrong path shows only at the next start, and nothing warns of it before.
