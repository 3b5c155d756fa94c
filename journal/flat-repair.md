# Repair beside gossipsub

## The problem

Gossipsub delivers a message once, or not at all, and the unseen-vote rule leaves it three holes:

- Of two batches that partly overlap, a node can count only one. It must not forward the other.
- A restarted node has missed everything that was sent before.
- A vote that comes a moment before its slot or its value cannot be judged, and will not come again.

The last is the easy one: such a vote is parked, in a bounded line for each sender.

## Options for the first two

| option | why, or why not |
| --- | --- |
| gossipsub's own IHAVE and IWANT | It names messages, not votes, so it cannot mend an overlap. It remembers 2 s. Its replies leave unseen by the application, so promise 2's rules for answers could not be traced. Calculated for `bench-32`: 1,000 ids of 20 bytes, to 6 peers, 3 times, is 360 kB a node and slot |
| digests, offers, requests and answers on the links | **Chosen.** One mechanism for all cases, in the grid's wire format. A digest is about 200 bytes, sent to two peers ten times a slot |
| the same, always answering with one total | One check instead of many. But votes that come in a merge are then seen, so their batches are no longer forwarded; under load `flat` would turn into a different design. Not built |

Only the chosen one was built for `flat`; `subnets` keeps IHAVE, as Ethereum does.

A node answers with the original singles and batches where it has them, so that the asker can gossip them on. An
overlapping message is verified *before* anything is fetched for it; otherwise a forger could have every batch split.
Both sides are asked to split, since either is enough, and one signer may be gone.

## What failed

1. *The guess that someone can always split.* In `small-faults`, a one-way partition cut off the signers of two
   overlapping batches (measured: 1 and 4 misses in two runs). A connected peer held all the votes, but in pieces that
   did not match the request. Now, from one-third slot, a node that cannot cut a piece answers with its total.
2. *Two random peers a round.* With two of twelve peers reachable, four rounds miss both about one time in five
   (calculated). Now each digest without a reply adds three peers to the next round.
3. *Asking once for what is in the way.* A random test found a stuck batch that was freed of one piece and then
   blocked by another, counted meanwhile. The request is now renewed whenever the tally changes.
4. The first cure for 1 traced a second copy of a forwarded batch as a finer cut, and the checker objected 57 times.
   A message is now kept only if it does cut something.

Each has a test in `lab/baselines/src/gossip/tests/flat.rs`. After these, `small-faults` passed with no miss.

## Still open

- A node whose checker is behind sends no digests, so an overloaded `flat` does not mend.
- Gossipsub tells its topics only on a peer's first connection. A peer that comes back while its dead connection is
  still open should therefore publish through others, or through digests. This is from gossipsub's source; it has
  no test.
- There is no peer scoring. A silent mesh peer is not pruned; digests cover for it.
