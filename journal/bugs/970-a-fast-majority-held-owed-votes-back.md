# 970. Where most clocks were fast, owed votes waited for a late wave

**Fixed, but for about one slot in a hundred.** Found by a model that checked a record of requests against the promises, on real processes.

**How it showed.** Eight nodes were 380 ms apart. Five clocks were 240 ms fast and three as slow, which the promises allow. A block came just before one-third slot, and with no other fault three or four nodes lacked its votes at the deadline (measured).
The simulator showed that it needs no such distance: 40 nodes in three ordinary regions missed on 38 of 40 seeds.

**Cause.** The timetable goes by the median clock. By that the votes were late, so they waited 533 ms for their wave. Slow mergers then waited for the end of that wave by their own timetable, which may move by only 250 ms.

**Fix.** Rule 2. Late waves need a common timetable. A node that finds over an eighth of its peers' clocks 180 ms from its own timetable has none in that slot, as beside a beacon chain. A network that lags keeps them.

| misses in 40 seeds of two slots (simulated), if this share is fast | 0.5 | 0.6 | 0.8 | 0.93 |
| --- | --- | --- | --- | --- |
| before | 970 | 442 | 73 | 1 |
| the wave leaves sooner, by the distance and by the clocks' spread | 98 | 16 | 4 | 0 |
| a source that sees slow peers sends as owed | 1 | 64 | 266 | 1 |
| no late waves, from 250 ms | 0 | 2 | 2 | 2 |
| **no late waves, from 180 ms** | 0 | 0 | 1 | 1 |

The second and third failed because the slow mergers still waited. The two misses that are left were not traced. The eight far nodes went from 455 misses to none.

**Test.** `votes_that_are_late_only_by_most_clocks_are_delivered`. Without the rule, the far case misses on each of 40 seeds.

**Cost.** In such a slot the eight nodes send 494 frames for 416, and the 40 fewer than before. Two seeds each of `day/short` and `day/stalled` have the same figures as before, so load does not set it off.
An eighth of the peers can set it off by lying. `rules-128-mislead` then sends 1,672 frames for 1,643, and has no miss.

**Stalls.** Machines that lose half their time do set it off. On twelve seeds that gave 8,147 misses for 9,542, but on one a signer then voted too late. Hence the exception for lag, which the table was made without. With it, the last row is 1, 0, 2 and 3.
