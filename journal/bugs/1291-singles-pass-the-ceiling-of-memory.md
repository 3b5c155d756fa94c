# 1291. Tens of thousands of singles in one slot take a node past its ceiling of memory

**Open.** Found by a model that tested the limits, on real processes.

**How it shows.** One post of 65,536 valid singles takes a node of 70,000 validators from 54 to 251 MB (measured). Its ceiling is 150 MB. The slot's quota of singles bounds it, and it needs the right to write.

**Cause.** It is not the post alone. Eight posts of 8,192, one after another, reach 185 MB, and the node gives 90 MB back when the slot ends. So each counted single keeps about 1.7 kB for its slot. A peer that gets them keeps 0.75 kB.
Which of the core's tables hold that was not traced.

**Left to try.** Find those tables with a heap profile. Giving the core a long list in lots should save the other 65 MB, but the later lots would then count as arriving later.

**Test.** `known_issue_1291_as_many_singles_as_a_slot_takes_keep_a_node_under_its_ceiling`.
