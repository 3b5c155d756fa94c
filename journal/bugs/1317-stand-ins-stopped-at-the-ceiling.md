# 1317. Stand-ins stopped at the ceiling, and dropped votes that they had acknowledged

**Fixed.** Found by a model that tested the limits. Six of eight roster nodes died, and the other two lost a third of 18,000 singles in every slot.

**Cause.** The ceiling had room only for a node's share of a healthy row. Any other check was a favour, which could be refused when its turn came, long after the Got.

**Fix.** An original whose mergers are all silent is no favour, unless a stranger brings it, and each that is counted raises the ceiling as an own vote does. The slot's size bounds those.
A favour is acknowledged only with a promise, which no quota takes back. Without one it is still checked if there is room, and its source goes on.

**Tests.** `a_stand_in_counts_all_the_votes_of_lost_mergers` (7,340 of 16,000 before) and `a_node_acknowledges_no_more_favours_than_it_will_do` (8,000 acknowledged and 4,096 held before). The real case now ends every slot with all 18,000.
The checker's ceiling grows only by the committees whose whole column a scenario kills or pauses, for roster nodes, and for the whole run, since it has one ceiling for each node.

**Cost.** A flood of favours can get 2,048 more checks.

**What failed.** We first charged each favour as it arrived, and refused it there. Messages that are never checked then used up the fund, and a harvester's overlapping batches kept out 6 of 20 valid votes.

**What is left.** A member may have only 128 messages waiting, and must repeat the rest. In the slot of such a fault, two simulated nodes with 24,000 singles to check missed the deadline on two seeds of three.
