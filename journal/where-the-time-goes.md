# Where the time goes

## The question

At full size, on real machines, how much of a slot's time is distance, how much is work, and how much is the protocol's own waiting?
One machine runs 160 real nodes at most, which have a tenth of the rows and of the votes. So the cluster is that of [the earlier runs](full-size-again.md): 125 machines of 8 cores, with an MTU of 1,500.

Each scenario runs once, at `aec1ac97`, on a seed drawn beforehand: `larchmont-day` 860977, `larchmont-day-2s` 407291 and `larchmont-moments` 905061.

## The prediction

Written before any machine was started, from the earlier runs and a rehearsal with 40 nodes.

- On the day, 90% of the nodes hold the owed votes 600 ms after the last signer is asked. That is about four times the limit.
- Up to then the cores are over 80% busy. A way is a third work and waiting for a core, a third timers, and a quarter distance.
- The last are on stalled machines or have a slow CPU. There are a few hundred misses.
- Late votes take over a second, most of it held at their sources.
- Slots of 2 s have thousands of misses. The two late bursts of `larchmont-moments` fill the cores and lose late votes.
