# What is still missed, weak or unmeasured

The figures are in [docs/performance.md](../docs/performance.md).

## Missed

The delivery promise is broken in each of these, and they come before any speed work.

- **A realistic day at full size,** mostly in its slots with a fault, and by far the most when half the network is split off.
- **A region that is cut off just after one-third slot** (`larchmont-faults`, `larchmont-outage`). Sending stranded originals to the source's own mergers mended the split's second slot, but not its first.
- **`overlap` and `censor` at full size,** and the attacks `outbid`, `wave` and `turns` at any ([attacks](attacking-the-core.md)). Nothing remembers which merger was hostile.
- **Bridges:** where two sides meet only through a few nodes, all six sweeps miss, and late votes may never cross ([audit](audit.md)). A merger does not know whom to ask.
- **Builders that are cut off together** cannot find each other (seed 34781).
- **Real processes** under a half split, and under `forge` with `junk`, which the simulator passes. We have not found out why they differ.
- **About one small random network in 300.** Some break `late_spread`, or `ready_when_caught_up` (seeds 38873, 71903), since the core takes silence for agreement ([seeds-traced](seeds-traced.md)).
- **Beside another chain,** keys in our signer lose their vote of the epoch in which it restarts, unless it stopped in order in the same slot. The signing promise
  [forces that](restart-or-reshuffle.md#a-restart) once another slot has begun. For a crash and a start within one slot it does not, and we still lose it.
- **A wrong clock that shows both a moment of a future slot and its end** costs its node that slot ([clock-leap](clock-leap.md)).

## Weak

- **No ceiling** on a node's frames, bytes and checks is stated or enforced, so the checker's `under_ceiling` is never tried. Memory has one, on real processes.
- **A day costs three times a tidy one.** Twins' cells cross in the timers' wave, and followers then walk. That is read from the frames by kind and time, and not traced.
- **Merges in answer have no quota of their own.** A roster peer that was asked for one seat may send any valid sums that hold it. Each costs a check only if it adds a vote or makes a cut that is needed.
- The alarm can be raised by sums that are never checked, and trouble by feigned silence.
- Four of the tests' seeds pass with no room to spare ([core-rules](core-rules.md)).
- A full-size slot under attack takes the simulator over 20 GB, most of it the cores' own ([simulator-memory](simulator-memory.md)).
- After a start on an empty disk, or before it has sealed, a signer votes with singles. Those take a core 2 s for each 10,000 keys ([seeds-traced](seeds-traced.md)).
- The overlap excuse is wide: one doubled key beyond a cut cost two nodes 107 votes for good ([audit](audit.md), finding 3).
- A vote that its signer refuses because it has signed another for that slot is left out of `settle_ms`. The signing promise forces that refusal, but the definition names only a failed disk and a barred slot ([two-more-verdicts](two-more-verdicts.md)).
- The audit hears the pushes of only two mergers, and its peers were ported by someone who had read the node ([one-core](one-core.md)).
- Key sums and signature checks use about 1,800 lines of our own AVX-512 and AVX2 arithmetic. It is tested against blst, but nobody else has reviewed it. `SEALCAST_BLST_ONLY=1` turns it off.
- Homes by index count exited validators, so on a real chain the rows would be uneven.

## Unmeasured

- **This core on more than one machine.** Nor have `larchmont-attacks`, `million`, the `crowded` prices, a fifth of a core at full size, or slots under 2 s been run with it.
- What each rule is worth: none has been taken out.
- Gloas with a real client, and its deadlines under faults. Beacon nodes other than Lodestar, and validator clients other than Lodestar and Vero ([more](beacon-node.md#still-open)).
- **Beside a real Lodestar,** the core has run with only four nodes ([every run](beside-a-chain.md#on-quiet-cores)). Reshuffles, and a lone beacon node that stalls, have run only on a made-up chain.
- The dashboard and alert rules were never loaded into their tools. Each fuzz target ran for a minute or two.

## The three changes most likely to shorten the slot

1. **Make twins' cells agree in the timers' wave,** or let one twin speak for it. Most of a day's repair seems to start there.
2. **Remember who was hostile.** A merger whose sums crossed honest pieces would be asked last, so that an attack works once, and the alarm's cost would not be needed.
3. **Prepare less, and sum keys by runs of seats.** Preparing a slot is a third of a healthy node's CPU, and that CPU is what repair runs out of.
