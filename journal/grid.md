# The grid: what travels, and in what shape

## The problem

A node that hears every batch needs over a minute of CPU for a Larchmont slot, and merging whatever one has stalls on
overlaps ([naive-merging.md](naive-merging.md): 36 to 42% coverage at 128 nodes and 8% at 2,500, simulated). So each batch must be
checked by few nodes, and every sum must have a shape that is sure to merge. The starting design gave rows, homes and
two mergers a row. These are the places where we departed from it, and why. How it mends itself is in [repair.md](repair.md),
and when it sends in [pacing.md](pacing.md).

## Seats instead of bit positions

A committee's order is a shuffle, so in it a cell is 160 scattered bits of 6,250, and every set costs 782 bytes to hold and to scan.
Inside the protocol we renumber members by home, operator and index, and keep sets as runs.

| set | as a bitlist | as runs of seats (calculated) |
| --- | --- | --- |
| a batch | 782 B | 4 B |
| a cell that lacks two operators | 782 B | 8 B |
| a root that lacks 6% | 782 B | about 150 B |

We had planned to encode each total against the link's last one. Runs made that pointless, so frames have no state: an attacker, a listener
and a fuzzer can each use one frame alone. Two things came free. Gaps in a cell count the operators who have not voted, which paces
the cell; and the simulator holds 2,500 nodes in under 4 GB. The price is sorting each slot's committees, 0.024 µs a validator (measured).

## Values do not travel

The plan was to send each value once on a link. That is 128 bytes for each of 2 values on 140 links, 36 kB a slot (calculated), and it needs
state. But a value that the chain does not know is never counted, so a name is enough. Twelve bytes in each frame come to about 15 kB at 820 frames.
Eight would let a proposer grind two blocks with one name (2^32 work) and get honest links banned.

## The root leaves out the row's own cell

A forward must hold a validator that no earlier forward did. A root whose only news is the merger's own cell, already sent along the
column, breaks that. So a row gets two sums that cannot overlap: its own cell, which is the very message that the column got, and the sum of
all other cells. It costs each node about 64 more signatures a slot. It also shows each source that its votes were taken, with no
acknowledgement, and gives every node its row's cell to carry abroad.

## Only rightful mergers push

The starting design let stand-ins push merges, under a ration that opens by rank and time. We let them only offer. That costs a round
trip within a region (20 to 50 ms) for each repair hop. In return the rule is three lines that need no clock, and no other node can put a sum
into a tally unasked.

## Builders are passive row members

Attached to a few nodes, a builder is one hop and one check behind. In `box-128` builders are 1.5% of the samples, so they would set the p99.
As a follower of a whole row, a builder's worst settle time is that of the members (327 ms against a p99 of 335, simulated), at one more frame a wave for each of them.

## Late votes wait for a wave

Fifty operators vote late in a Larchmont slot, and each touches most committees. Passed on at once, each would cost every node a wave.
They wait at their source for one of three moments. That also keeps them out of the first digests, which would otherwise never agree.

## Wrong guesses

- **That announcing every membership early is a pure gain.** One absent member then turns its batch into singles, since a second membership
  would conflict. A 2,400-key operator has five absentees a slot, and so the whole network waited for its 185 extra signatures. Announcing only
  batches of up to nine took simulated Larchmont from a p99 of 480 ms to 360. We had spent a sweep of eight pacing variants on that tail before reading one trace.
- **That the simulator's first slot showed a protocol storm.** It showed an error in the model signer, which could not seal for slot 0. The storm was
  real all the same, and bounding it was the first entry in [repair.md](repair.md).
