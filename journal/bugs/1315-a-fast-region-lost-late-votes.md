# 1315. A region whose clocks were fast lost late votes

**Fixed.** Found by a model that simulated the full size. One region's clocks were 140 ms ahead, with no other fault, and 1,000 nodes lost 28,886 late votes.

**Cause.** A vote that was cast after 0.76 of the slot, by its source's timetable, waited until 0.9 and then went only to builders. The timetable corrects for the clock by the median of the peers that were heard. For most nodes those are of their own row, and so as fast as they.

**Fix.** A vote is due to everyone if it was cast by three-quarters slot on the slowest clock among the last peers, up to 250 ms behind ours. Digests go to random nodes, so those include other regions.

**Test.** `a_region_whose_clocks_are_ahead_loses_no_late_vote`, which is that scenario.

**Cost.** More waves of totals while some clock is behind, and none while all agree. A peer that lies about its clock can cause them too.

**The other design** always allowed for 250 ms, and sent the votes of that time in one more wave. It also lost nothing here, and covers a network whose clocks are *all* fast, which this one does not.
But every slot with stragglers paid for it: `box-128-thin` went from about 760 frames to 790 (12 seeds, simulated). It also moved the saved seeds of every such scenario, and two of them then missed.
