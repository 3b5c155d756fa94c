# Keys that are in two signers

## The problem

An operator has keys A and B in one signer, and B and C in another, on another node. In every committee of every slot the
first sends the batch {A,B} and the second {B,C}. The two cannot be added, so a merger asks one signer for singles: a round
trip and much signing, after the last vote. With 3% of the operators like this, settle p99 was 794 ms against 354 ms at
full size (simulated). The repair is right, but it was paid for in every slot, for a mistake that lasts for weeks.

## What we do

The signers learn B once, and then send {A},{B} and {B},{C}. Equal batches cost nothing.

- **The proof is two memberships.** A signer seals a key to one batcher and signs one membership for it, so two good
  memberships that differ and share a seat, *rivals*, can only come from two signers. No new message was needed.
- **Each rival goes back the way that the other came**, checked at every hop (`grid/rivals.rs`). Large batches are not
  announced, and one that overlaps is not checked. Its sender gets the counted one, and answers with its own membership.
- **One membership inside another counts too.** Such a pair does no harm, but committees are drawn anew, and a key that is
  not learned now is in an overlap later. With two keys of each kind in a committee, 6% of B escapes the first slot, against
  27% if only crossing pairs counted (calculated). It also lets a restarted signer learn from the one that still knows.
- **A single is no proof.** Anyone can get one from our own signer by asking for a cut, and send it back.
- **Two classes, kept in memory.** The worst that a lying node can do to a signer apart is to make two batches of one. A
  restart forgets, which is also how a mended mistake is forgotten. Recorded seals say how a sealed slot was parted.

## Figures

All simulated: 1,000 nodes, 160,000 validators, half a core, seed 1. Settle p99 in ms, slot by slot from the start.

| `split_keys` | | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | slots 1 to 8 | kB a node-slot |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | | | 289 | 282 | 297 | 289 | 282 | 311 | 285 | 282 | 296 | 155 |
| 0.03 | before | | 372 | 488 | 294 | 345 | 451 | 311 | 545 | 283 | 483 | 176 |
| 0.03 | after | | 297 | 359 | 296 | 286 | 296 | 314 | 360 | 282 | **350** | 162 |
| 0.15 | before | 588 | 640 | 502 | 685 | 492 | | | | | | |
| 0.15 | rivals checked at once | **784** | 501 | 351 | 442 | 355 | | | | | | |
| 0.15 | after | 590 | 527 | 359 | 432 | 339 | | | | | | |

In the one duty of slot 7 that we traced, the last vote was a second signer's, in another row than its keys' home, so it
had a hop more to go. No grouping mends that.

Under the `overlap` attack by a fifth of 250 nodes, in its first slot: p99 651 ms before and 647 ms after, but 543 and 583 ms of CPU.
The attackers' own keys make good rivals, and four a sender and duty are checked.

Of the random scenarios 0 to 299, none failed before and one after: seed 156, with 0.2 core, half the nodes restarted and
every disk full. Its slowest node took 1,473 ms to settle before and 1,507 ms after, which misses the deadline. With
the repair as it was finished later that day, all 300 pass.

## Wrong guesses

- **That rivals should be checked at once.** It made the slot of learning a third slower, probably since a source then checks
  64 memberships on the core that is signing its cuts. They now wait for half the slot, which leaves 880 ms until the next is sealed.
- **That the slot of learning could be saved too.** Small batches are announced early, so a signer can know before it votes.
  We tried sending B as singles ahead of {A,B}, and sending all of {A,B} as singles: 349 ms both, against 348 ms. Neither was kept.

## What is left

- Keys are learned only when they meet in two batches, so a small operator can have its first overlap after many slots.
- Two signers with exactly the same keys send the same bytes. That does no harm to the network, and raises no warning.
- With three signers, the shared keys of two may still overlap. Those are cut as before.
- Only the grid does this. `flat` still cuts in every slot.
