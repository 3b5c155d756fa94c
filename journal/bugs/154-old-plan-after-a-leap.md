# 154. After a reorg under a wrong clock, a signer voted by the old duties

**Who found it.** A tester who attacked the fix of [bug 67](67-reorg-while-the-clock-is-wrong.md).

**How it showed.** The clock was four slots ahead for 0.6 s, and a reorg changed the committees meanwhile. Keys in the node lost 16 of that epoch's 32 votes, and a signer apart 8 (measured). Nothing was slashable.

**Cause.** A leap drops the worker's agendas of far slots, but the signer keeps their plans. A new agenda noted the new deciding block, while the slot's first duties stood.

**Fix.** Beside a beacon chain, a new agenda replaces a plan whose duties differ, as any reorg does. That slot is not sealed again. The record still refuses a key that has voted.

**Test.** `a_plan_that_has_outlived_its_agenda_gives_way_to_a_reorgs_duties_but_nobody_votes_twice`. The tester's 8 cases lose no vote, and none conflict (measured).

**Cost.** That slot's votes go as singles.

**Attacked.** The first script passes, 8 of 8. A tester then made 40 random leaps of the clock, up to six slots either way and each with a reorg. No votes conflicted, with keys in the node or a signer apart.
Votes were lost only if the reorg came after the epoch's first vote, and then only that slot's and those of validators who had voted already (measured). Seals were not checked.
