# What is still missed, weak or unmeasured

The figures are in [docs/performance.md](../docs/performance.md).

## Missed

- **Delivery at full size** in a one-way split and when a half split heals (21,000 to 47,000 misses in a run of `larchmont-faults`), under `censor` and `overlap`, and wherever two sides meet only
  through a few nodes. This is a broken promise, and comes before any speed work. First find out why those two faults do so much worse late in the scenario than alone.
  Restarted signers forget which keys they share, and links that open under load may keep too long a round trip; we tested neither.
- **`box-128-faults` and `box-128-attacks` on real processes**: two runs of three, and three of three ([quiet-box](quiet-box.md)).
- **Delivery on a healthy day on crowded real machines**: three runs of six at full size, last measured before the checks became cheaper and repair lighter.
- **`box-128-thin`** on real processes: 605 to 3,753 misses in each of three runs ([simulator](simulator.md)).
- **A wrong clock that shows both a moment of a future slot and its end** costs its node that slot when it truly comes ([clock-leap](clock-leap.md)).
- **A censor that pads much and omits little** causes 1,200 to 1,600 misses a slot at full size ([planted-bugs](planted-bugs.md)).
- **Attacks** cost up to six times the healthy bytes at 500 nodes, and nine times at full size, against an aim of two.
- **The number**: 352 to 372 ms simulated against 350; 714 to 874 ms and about 590 ms of CPU on real machines, against 800 and 450. Two-second slots work only in the simulator, and on 250 real nodes.
- **The simulator's honesty**: within 15% of real runs of 128 to 240 nodes, but about 30% low on frames and bytes at 2,500, and we do not know why.
- About one small random network in 400 misses, and 2 of 20 large ones. The seeds in the tests pass only on their exact timing, and seven of them miss with the shipped signer and the quiet prices ([simulator-rework](simulator-rework.md)).

## Weak

- After a start on an empty disk, or before it has sealed, a signer votes with singles. With 20,000 keys on two cores those take the whole slot ([keys](keys.md)).
- **The core's own work under `junk` and `overlap` is large**. Under `junk` most of it goes on working out cuts for floods of requests. It should be rationed by cost, not by count.
- Repair has some forty timers and thresholds, each set from a trace, and it behaves differently with more than eight duties in trouble. They were tuned on round trips of up to 380 ms and mostly on 4 s slots.
- A roster node that loses both its mergers after its last routine digest, and senses no other trouble, does not get that slot's late votes ([audit](audit.md), finding 4).
- A vote that a builder got from a peer goes no further if that peer dies, since nobody asks a builder ([audit](audit.md), finding 10).
- The overlap excuse is wide: one doubled key beyond a cut cost two nodes 107 votes for good ([audit](audit.md), finding 3).
- Key sums and signature checks use about 1,800 lines of our own AVX-512 and AVX2 arithmetic where the processor has it. It is tested against blst, but nobody else has reviewed it. `SEALCAST_BLST_ONLY=1` turns it off.
- The first round's model signer is still in the simulator, for the old fault tests only.
- A builder that a node has never seen competes with strangers for a place, and a roster node can take one of the 16 places for followers.
- `queue.rs::enqueue` and `intake.rs::turn_away` both follow up an overlap.

## Unmeasured

- 1,000 machines of one core. We ran 333 of three, and the present repair only on 360 nodes, with no faults from outside.
- `larchmont-attacks` whole at full size; scaling, the shortest slot and the trade-offs with the present repair; the grid over QUIC; three mergers under attack.
- Beacon nodes other than Lodestar, and validator clients other than Lodestar and Vero ([more](beacon-node.md#still-open)). The dashboard, alert rules and systemd unit were never loaded into their tools.
- Each fuzz target ran for a minute or two. The audit's 13 nodes are too few to reach the paths that spare a crowded node.

## The three changes most likely to shorten the slot

The slot must be three times the slowest sample, so under faults it is repair that sets it: 3.5 s at 500 nodes with the first repair, against 1.6 s on a healthy day.

1. **Find lost mergers before the votes come.** A silent fault is noticed 150 to 400 ms after one-third slot, and only then do stand-ins begin to check seals. If memberships went to the first stand-in too,
   and a row pinged its mergers just before one-third slot, a row without mergers would be one hop late and not half a second.
2. **Send fewer frames.** On real machines a frame cost more than three signatures. One root wave that is timed from the round trips, sent by one merger while its twin only listens, would about halve them again.
3. **Remember who would not cut.** An answer that says "this cannot be cut" would tell an honest merger from a censor, so that a censor's sums need not be counted in the next slot, and nobody seeks its padding twice.
