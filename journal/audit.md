# The independent audit: every run

The project's own checker was written beside the node, and shares its authors' blind spots. So [`audit/`](../audit/README.md)
was written by someone who read only the documents and `--help`. [Its list](../audit/promises.md) has each promise, and how it is
judged or why it is not. All figures here are measured, on one busy 32-core machine, with the optimised development build.

## Runs

A *short* run has fewer faults, and was made while writing the audit. Some clauses have no cases in one, so it cannot pass.

| run | node's commit | seed | load | result |
| --- | --- | --- | --- | --- |
| short, 2 faults | ef68740 | 480027102 | about 60 | not judged: the audit's own root of a value was wrong, and the nodes refused all its votes |
| short, 5 faults | ef68740 | 459076414 | 62-90 | **fail**: finding 1, twice |
| short, 2 faults | 3c6ea8b | 361013987 | 23-33 | **fail**: finding 1, once; finding 2, at 5 (node, duty) pairs |
| 1 | 3c6ea8b | 550353839 | 23-54 | **fail**: finding 1, 8 times; finding 2, 3 pairs; finding 3, 1 pair at two-thirds slot and 3 at the end; the audit's fault A, 4 times. No guest on the wire yet |
| 2 | cfed5a1 | 94882054 | 51-113 | **fail**: finding 2, 1 pair; 6 refusals with the new `nothing_new`, which the audit did not yet know (change C) |

## Findings

**1. A 200 for a vote that was not counted.** An equivocator's vote for a second value got a 200, which the API describes as
"verified and counted", and was in no aggregate. Fixed in the node: it is now a 400 with `nothing_new`.

**2. Late votes are not spread when a partition begins late in the slot.** In run 1, slot 36, node 6 took a batch at 2.49 s and a
one-way cut began at 3.08 s. Node 9, on the same side and directly linked, never got it. In the short run, slot 6, node 9 took a batch at
2.70 s, after a cut at 2.47 s, and none of the three nodes on its side got it. In run 2, slot 51, two of row 0's four nodes lost power at 2.03 s, and node 9
never got three late votes that all the other nine did.

**3. One overlap can cost many votes.** In run 1, slot 12, three nodes were cut off at 0.68 s, but still heard the others. A batch of three
had entered at node 7, and one member's single elsewhere. Nodes 8 and 9 counted the batch, and the builder a sum with the single. Neither
could be split, so the builder never got 2 votes, and nodes 8 and 9 never got 107. The promise excuses this, and it is not counted as broken
since change B. It shows how large that excuse is: one doubled key on the far side of a cut can cost a whole sum.

## Changes to the audit after a failure

**A.** The tap noted a node's reply only after passing it on, so a signer killed in between made an accepted post look unanswered.
It now notes it first. No judgment changed.

**B.** The judge applied the excuse for overlaps to two batches, and not to a batch and a single. `cannot_be_merged` adds that case, and only
when both entered outside the group and the readings show the two sums cutting across each other.

**C.** After the fix for finding 1, `valid_is_accepted` allows `nothing_new`, but only where the node's next reading counts every
member under the other value.
