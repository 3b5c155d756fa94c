# 1319. The ceilings did not grow with the slot or with members, and totals were dropped

**Fixed.** Found by models that read the design and tested the limits. In a simulated slot of 12 s, 253 of 255 nodes lost a late vote. A third model showed it on real processes: 31 of 40 members of a lone roster node missed the deadline.

**Cause.** The ceiling was that of a 4 s slot with no members. From five eighths of it on, the limiter dropped totals like any answer, and they stayed marked as sent.

**Fix.** The fixed parts of the ceilings are for each 4 s. Frames and bytes have a term for the committees that members follow. The room for checks is at least half again a merger's votes, since the limiter holds an eighth back.
Totals for a follower of the node's own row count as waves, as long as it has asked only once.

**Tests.** `a_long_slot_has_room_for_all_its_totals` and `the_ceiling_grows_with_what_members_follow`. The real case with 40 members now loses nothing.

**Cost.** A flood can take more in a long slot, or at a node with many members. At 4 s with none, only a node that merges over 16,384 votes has a higher ceiling.

**What is left.** Three roster nodes with 57 members and four heads still miss (2,807 before, 2,617 now, simulated). Their checks take the whole slot.
