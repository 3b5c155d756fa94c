# Does naive merge-and-gossip really stall near 40%?

The grid exists because of a claim that we could find no source for: that nodes which simply add up what they hear,
and gossip the sum, get stuck at about 40% of the votes. If it were false, rows, homes and mergers would be needless.
So we built the naive design (`lab/baselines/src/naive.rs`) and ran it in the same simulator as the grid.

Each node has about eight random neighbours and one sum for each committee and value. It adds a sum that is disjoint
from its own, swaps its own for a larger one that overlaps, and sends what changed every 50 ms. We were generous:
it checks no seals, and never spends a check on a sum that would not help.

## Result

All figures are **simulated**, at commit `f25340e`, over two scored slots. Coverage is the votes that a node serves at the slot's end,
as a share of what the grid serves in the same run, which is every vote that was cast in time. Bytes are sent per node and slot.

| scenario | nodes | naive: coverage | kB | CPU ms | grid: kB | CPU ms |
| --- | --- | --- | --- | --- | --- | --- |
| `bench-32` | 32 | 63% | 384 | 147 | 78 | 144 |
| `box-128`, seed 1 | 128 | 36% | 695 | 286 | 113 | 189 |
| `box-128`, seed 2 | 128 | 40% | 814 | 324 | 109 | 185 |
| `box-128`, seed 3 | 128 | 41% | 822 | 325 | 125 | 201 |
| `box-128-burst` | 128 | 42% | 635 | 301 | 85 | 230 |
| `box-128`, 8 cores a node, no bandwidth limit | 128 | 41% | 758 | 294 | | |
| `sweep-500` | 500 | 13% | 1,202 | 488 | 176 | 294 |
| one committee of `larchmont` | 2,500 | 8% | 58 | 73 | 11 | 24 |

**It does stall, but 40% is only what happens at about 128 nodes.** At the target's size it is 8%, for five times the grid's bytes.
Sixteen times the CPU and unlimited bandwidth gain five points, so it is not short of resources. Within a few hops every sum
shares a vote with every other. From then on nothing can be added: the largest sum spreads, and every vote outside it is
dropped by the very nodes that held it. That also breaks the promise that a best aggregate never loses a vote.

The report's `slot_end_coverage` is no guide here: it counts what a node has ever *accepted*, which for this design is not what it still holds.

We did not try the halfway design, which keeps the pieces of each sum and subtracts what overlaps. It is the grid's tally
without its routing, and would fall somewhere between.

## To repeat it

```bash
sealcast sim scenarios/box-128.toml --naive --breakdown --slots 2 --set warmup_slots=1
sealcast sim scenarios/larchmont.toml --naive --breakdown --slots 2 --set warmup_slots=1 \
    --set chain.committees=1 --set chain.validators=6250
```

Read "votes served at the slot's end", and leave out `--naive` for the grid's figure.
