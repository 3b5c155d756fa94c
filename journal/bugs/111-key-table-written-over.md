# 111. Copying the key table over itself could crash a running node

**Found by** a tester of the operator's tools, who suspected it from the code.

**How it showed.** The file was mapped, and `cp` and `scp` cut their target short before they write it. In the test, an open table's keys changed with the file. A
read beyond its end is a SIGBUS.

**Cause.** Only our own commands replace the file by renaming.

**Fix.** A table is copied into memory. One that is read-only is still mapped, since nobody but root can write over it. The laboratory makes its own so, and its
hundreds of nodes share one copy as before.

**Test.** `a_table_that_is_open_stays_as_it_was_when_its_file_is_written_over`.

**Cost.** 100 bytes for each validator, 40 MB for 400,000 (calculated), now count as the node's own memory. Its resident size is the same, but several nodes on a
machine no longer share them unless the file is read-only.

**Attacked.** A tester zeroed and truncated the table under four nodes, with no miss in 11 slots (measured).
