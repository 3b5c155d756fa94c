# Stake, quorums and certificates

**The problem.** A chain waits for two thirds of the stake, and Sealcast knew none. With two operators of 2,048 units a validator stopped,
`examples/builder.py` took 18 of 26 votes for a quorum: 3% of the stake (measured). Counting outside meant 3.9 MB of committees a slot.

## Where to count

| option | why, or why not |
| --- | --- |
| in the core, as it accepts votes | the earliest. But sums are ranges of seats, so it needs 400,000 look-ups or prefix sums in every slot, at every node, of which few have a reader |
| a task that always runs | simple, and gives a metric. It has the same cost at every node |
| **when a reader asks** (chosen) | one shared tally for each slot, which asks the core only for committees that grew, and nothing more once it has a quorum |

Only the last was built. Every reader goes through the path that writes served aggregates down first, so a node can still prove after a restart what it has announced.

**Never twice.** A node cannot tell a reader that reconnects from a new one, nor whether an event that it wrote was read. Keeping silent after a restart about what it may
have announced would lose quorums. So the reader holds the cursor: the event's id is its slot, and it works at any node. That needs one event for each slot and not
for each value, which differ only if a third of the stake votes twice.

**Overflow.** Refusing an epoch whose total passes 64 bits would halt a chain. Sums have 128 bits, and 2^22 validators cannot fill them.

## What the root commits to

A root of only keys and stakes, with Merkle proofs for the signers, is not enough: the prover could understate the total, or use the committees of another slot.
`commitment.rs` names the forgery that each field closes, and each is a test.

| verifier | holds | with 1% of 400,000 absent (calculated) |
| --- | --- | --- |
| has the whole set, and checks its root | 22 MB for each change of the set | decodes 400,000 keys, about 20 s |
| is given the signers | 32 bytes | 25 MB, and the same 20 s, for each certificate |
| **is given the fewer of signers and absent** (chosen); the root holds the sum of all keys and stakes | 32 bytes | 1 MB, and 4,000 keys |

A SNARK over the bitlist would be constant in size, and needs another curve and a setup. Leaves are placed by validator index and not by rank, so an exit changes one path.
The price of naming the slot in the root is a new root for each slot, though it takes only a few hashes while the set stays the same.

## Effective balances

The Beacon API has them only in whole validator records: 500 MB an epoch at a million validators (calculated). `validator_balances` is smaller, but hysteresis makes the
effective balance no function of the balance. So a node reads those on duty in a slot, when it is asked about that slot. The head's state will not do until the epoch has a
block, since its balances are then those of the epoch before. This was tested against a made-up beacon node only.

## Figures

These were measured by `bench/certificates.py`, at a builder with one peer, in the test profile, on two cores of an AMD EPYC. Each is the median in ms, with the worst in brackets.

| with 1% absent | 1,000 validators | 400,000 |
| --- | --- | --- |
| the event, after the votes are counted | 2.8 (7.8) | 7.0 (8.4) |
| the network thread's CPU in a slot, without and with a subscriber | 14.2, 14.2 | 17.0, 18.5 |
| the same for the HTTP threads | 2.8, 12.4 | 3.7, 14.8 |
| a certificate | 3.4 (4.5) | 14 (25) |
| then its proof | 1.4 (3.0) | 53 (97) |
| the node's first root | 2.6 | 285 |
| each later root | 1.2 (1.4) | 21 (37) |
| `sealcast certificate verify` | 19 (28) | 298 (614) |

That is one run for each size, of six samples. A subscriber costs the network thread 1.5 ms a slot at 400,000 validators.
The first root takes 1.2 million hashes, and verifying is nearly all the decoding of 4,000 keys. Stakes were all 1, so uneven ones will miss the cache more.

## Wrong guesses

- The first benchmark showed 3,900 ms of CPU a slot with one subscriber, and we suspected the tally. It was `https::step_by_step`, which took being polled for being woken. Every open event stream kept a core busy.
- A reader's future first held the tallies' lock. An event stream is not polled while its client is slow, so one such client would have stopped all others. Each look is now a task of its own.
- We first timed the event at the node that signed all 396,000 votes, and got 139 ms. Its network thread needs 200 ms a slot for so many own votes, with or without a subscriber.

## Late votes

A node whose head came 2,500 ms into each slot of 4 s called its votes `delivered`. A peer's receipt after two-thirds slot was one possible test of lateness, but receipts can be slow
when votes are not. One-third slot is too strict, since stock clients vote just after it. So a vote is `late` if it came here after half the slot, the bound that already explained a lost vote.
`doctor` fails only for two late slots of four, since one may be a late block.
