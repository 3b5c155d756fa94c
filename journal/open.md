# What is still missed, weak or unmeasured

The figures are in [docs/performance.md](../docs/performance.md).

## Missed

The delivery promise is broken in each of these, and they come before any speed work.

- **A realistic day's split vote,** as a rule at one node that has half the CPU. With a half split on such a day, or a heal at `crowded` prices, it is thousands ([owed-first](owed-first.md)).
- **A third of the nodes losing power, and a one-way split** (`larchmont-faults`), and a tenth cut off (`larchmont-outage`). None is traced.
- **`overlap` and `censor` at full size.** Shunning mends most of a censor's later slots, but not its first, nor one that leaves out under a third. `outbid`, `wave` and `turns` won on older code, and were not run again ([attacks](attacking-the-core.md)).
- **Bridges:** where two sides meet only through a few nodes, all six sweeps missed, and late votes may never cross ([audit](audit.md)). A merger does not know whom to ask. No fix has been built.
- **Builders that are cut off together** cannot find each other (seeds 34781, 101707). No fix has been built.
- **Late votes while a large network mends a fault** wait for the deadline. If most clocks are ahead then too, some of them are owed.
- **About one small random network in 300.** Of 34, 20 miss and 6 break `late_spread`. The rest are not traced:
  - `complete` (141509, 142700, 143006, 147500, 148040), and `ready_when_caught_up` in a network of one node (144467, 146812);
  - `served_is_accepted` and `over_frozen` (149608). A clock is 1.8 s ahead there, and we infer that the simulator reads an ended slot from the core, where a node reads its store.
- **Beside another chain,** keys in our signer lose their vote of the epoch in which it restarts, unless it had voted, or stopped in order, in the same slot. The signing promise
  [forces that](restart-or-reshuffle.md#a-restart) once another slot has begun. It forces that for [a crash before the slot's vote](bugs/39-restart-within-a-slot.md) too.
- **A wrong clock under which a future slot has votes counted, and ends,** costs its node that slot ([bug 50](bugs/50-clock-that-was-ahead.md)).

## Weak

- **The ceiling** is about three times what `censor` and `overlap` cost the busiest node. No test reaches that of bytes or checks, and the checker takes its numbers from the core.
- **The quota of answers** leaves a follower 72 for each request, so `dribble` still costs five times a healthy slot's CPU.
- **A restarted node may say that it is ready only in the next slot.** `cargo bench -p sealcast-operator --bench restart` asks for 2 s. It took up to 3.5 s before the wait was made longer, and fails.
- Trouble can be feigned by silence, and a request then splits a batch.
- The tests' seeds pass with no room to spare, and the rule for originals with a far home has no test of its own ([owed-first](owed-first.md)).
- A full-size slot under attack takes the simulator over 20 GB, most of it the cores' own ([simulator-memory](simulator-memory.md)).
- After a start on an empty disk, or before it has sealed, a signer votes with singles. Those take a core 2 s for each 10,000 keys ([seeds-traced](seeds-traced.md)).
- The overlap excuse is wide: one doubled key beyond a cut cost two nodes 107 votes for good ([audit](audit.md), finding 3).
- A vote that its signer refuses because it has signed another for that slot is left out of `settle_ms`. The signing promise forces that refusal, but the definition names only a failed disk and a barred slot ([two-more-verdicts](two-more-verdicts.md)).
- The audit hears the pushes of only two mergers, and its peers were ported by someone who had read the node ([one-core](one-core.md)).
- Key sums and signature checks use about 1,800 lines of our own AVX-512 and AVX2 arithmetic. It is tested against blst, but nobody else has reviewed it. `SEALCAST_BLST_ONLY=1` turns it off.
- Homes by index count exited validators, so on a real chain the rows would be uneven.

## Unmeasured

- **This core on more than one machine.** Nor have `larchmont-attacks`, `million`, a fifth of a core at full size, or slots under 2 s been run with its last rules.
- What each of the older rules is worth: none has been taken out.
- Gloas with a real client, and its deadlines under faults. Beacon nodes other than Lodestar, and validator clients other than Lodestar and Vero ([more](beacon-node.md#still-open)).
- **Beside a real Lodestar,** the core has run with only four nodes. `real_chain.py` and `real_blocks.py` passed at `928011d`; the other runs are of older code ([every run](beside-a-chain.md#on-quiet-cores)). Reshuffles, and a lone beacon node that stalls, have run only on a made-up chain.
- The dashboard and alert rules were never loaded into their tools. Each fuzz target ran for a minute or two.

## The three changes most likely to shorten the slot

1. **Keep only a set's own span of seats.** Passes over bitsets that begin at seat 0 are most of the core's own CPU and memory, and slow nodes miss for want of CPU.
2. **Send a first total before one-third slot,** so that most keys are summed while nodes are idle, and a split strands only the last votes. It costs a wave.
3. **Prepare less.** That is still over a third of a healthy node's CPU.
