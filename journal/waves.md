# Cheaper waves

**The problem.** A tidy slot of 2,500 nodes cost each node 696 frames, where the three hops need 132. The breakdown by cause showed five waves of totals after the deadline, three of them for votes that no promise owes to anyone, and 40 frames of alerts in a network with no fault.

Figures are simulated, for a node and slot, one run each on seed 5001 with the default prices. We chose the changes on that seed.

| 2,500 nodes, one slot | settle p99, ms | frames | kB | CPU, ms |
| --- | --- | --- | --- | --- |
| tidy | 347 → 338 | 696 → 515 | 199 → 127 | 400 → 332 |
| the day, before the later close below | 638 → 664 | 1,003 → 869 | 392 → 275 | 480 → 444 |

The goals were 350 and 600 frames, and 200 and 500 ms. **They are missed.**

## Each change

Where no run had a change alone, its gain is read from the breakdown by cause.

| change | gain | how we know |
| --- | --- | --- |
| a vote after three-quarters slot goes to its column and to builders only | tidy: 104 frames of totals | breakdown |
| a total holds only what is new, unless there is trouble or the follower has asked again | the day, 800 nodes: 174 → 160 kB, 724 → 713 frames | alone |
| runs of seats are packed into bits | the day's first totals: 65 → 45 kB. They still take two frames, since six signatures and three names take 700 bytes | breakdown |
| a peer that a second pulse had probed again was counted as not having answered the first; late cells alert nobody while the row answers | tidy: 20 alerts and their 20 acks → 0 | breakdown |
| no more pulses once most totals have come | tidy: 12 probes and their acks | breakdown |
| the audit's requests hold no probe | the day: about 20 acks | breakdown |
| after a slot with many late votes, every row waits for close | the day: 58 → 50 second cells | breakdown |
| and close is then later | the day in 2 s slots, with 45 ms: 875 → 808 frames and 456 → 430 ms of CPU, but 98 → 263 misses. So the wait goes by the slot: 41 ms of 4 s | alone |
| the first late wave is as late in a short slot as in a long one | the day in 2 s slots: 335 → 98 misses | with three smaller changes |
| a node that was held up itself gives its peers another round trip | 800 nodes on stalling hosts, two seeds: a tidy slot's 497 → 483 frames, and its busiest node's 2,073 → 1,261. **The day's rose,** 597 → 666, with p99 652 → 610 | alone |

The last was made for what [real machines](eight-hundred.md) showed: a few nodes sent thousands of frames in each healthy slot. We infer that a stalled host's nodes complained of everyone, and so made false go-betweens.

## What failed, or was not built

- **A row that waits whenever a tenth of its sources are missing** gained nothing on the day, and took a tidy slot's p99 from 296 to 336 ms (800 nodes). Validators that are offline look like missing sources.
- **Our first form lost votes.** A merger took whatever came with the last wave for a straggler. A second reader showed that a vote which was cast in time, and whose first frames were lost, then never reached half of 48 nodes.
  Now only its source can mark a vote as last, and anyone's unmarked copy undoes that. The same reader found that `liveness` could deny such a vote, so mergers now name those too.
- **We guessed that late cells caused the false alerts.** With that mended, 17 of the 20 frames were left. The cause was the second pulse.
- **One wave after the deadline in place of two** would save about 55 frames (calculated). Every late vote would then have 960 ms for repair, where most now have 1,333, so we kept both.

## What is left

A tidy slot's 515 frames are 135 for the three hops, 103 for late votes, 81 for following and memberships with their acks, 61 for digests, 35 for receipts, 40 for the second sending before one-third slot, and 32 for the pulse.

Settle did not move. On the day, a source that is asked just before one-third slot sends until 130 ms after it, since it signs for 64 committees on half a core. The farthest cell then takes 155 ms, and each hop has a check.
A third of the simulated CPU is still the price of preparing a slot.
