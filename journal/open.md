# What is still missed, weak or unmeasured

The figures are in [docs/performance.md](../docs/performance.md).

## Missed

- **Delivery under heavy faults at full size**, simulated and real: above all when a split heals, in a one-way split, when paused nodes wake, and where two sides meet only
  through a few nodes. In the worst of those slots a node can be too swamped to count its own client's late vote. This is a broken promise, and comes before any speed work.
- **`box-128-faults` and `box-128-attacks` on real processes**, three runs of three ([quiet-box](quiet-box.md)). They pass in the simulator, which gives a node twice the CPU.
- **The simulator's honesty**: 40% low on CPU and 48% low on p99 for `box-128`, against a limit of 40%.
- **Delivery on a healthy day on crowded real machines**: three runs of six. The first slot collapses before nodes have learnt their lag, and one starved host misses.
- **Attacks** cost up to 15 times the healthy bytes, against an aim of two, and `censor` and `overlap` cause some misses at 500 nodes.
- **The number**: 354 to 369 ms simulated against 350; 714 to 874 ms and about 590 ms of CPU on real machines, against 800 and 450. Two-second slots work only in the simulator, and on 250 real nodes.
- 38 of 10,000 random seeds fail. The 300 in the tests pass, but most changes to repair moved which seeds fail, so run them all after each.

## Weak

- Repair has some thirty timers, each set from a trace. They were tuned on round trips of up to 340 ms and mostly on 4 s slots.
- The overlap excuse is wide: one doubled key beyond a cut cost two nodes 107 votes for good ([audit](audit.md), finding 3).
- The simulator charges the core's own work at a flat rate, and under `overlap` that work is large. Its model signer is not the real one.
- A builder that a node has never seen competes with strangers for a place. Off loopback, strangers can queue slow questions ahead of a remote signer's.
- Key sums use our own AVX-512 field arithmetic where the processor has it, and the simulator assumes so. Without it a slot costs 115 ms more.
- A signer whose every sync takes most of a slot spends it on seals and memberships, and never gets to its votes. It warns, but does not fall back to singles.

## Unmeasured

- 1,000 machines of one core. We ran 333 of three.
- `larchmont-attacks` at full size. A million subsets were sent only to a core in memory, and 20,000 strangers only to a small network with spare CPU ([hardening](hardening.md)).
- The last protocol changes on many real machines, the grid over QUIC, and three mergers under attack.
- A whole stock validator client: only Lodestar's API client was run. The dashboard, alert rules and systemd unit were never loaded into their tools.
- Fuzzing ran for a minute or two a target.

## The three changes most likely to shorten the slot

The slot must be three times the slowest sample, so under faults it is repair that sets it: 3.5 s at 500 nodes, against 1.6 s on a healthy day.

1. **Let mergers repair, and leaves wait.** Today every node reconciles all 64 committees for itself, with whole bitlists. If only the mergers of a column did, with a digest for each
   subtree, and a row without mergers elected one stand-in that pushed, a heal would cost two committees a node and not 64. Add an answer that says "this cannot be cut", so that nobody seeks those votes again.
   A cheaper first step, not tried: a link that was silent at one-third slot brings nothing that is owed, so its merges and offers could wait until the deadline has passed.
2. **Send fewer frames.** On real machines a frame cost more than three signatures. One root wave that is timed from the round trips, sent by one merger while its twin only listens, would about halve them again.
3. **Take the absent keys off the critical path.** A leaf's last check sums the keys of everyone who has not voted. The first wave already says nearly who they are; a leaf could sum them then, and check the last wave by its difference alone.
