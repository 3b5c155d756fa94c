# 346. An attacker's batch that a builder carried kept every honest sum out

**Found by** the fuzzer of whole cores, on a saved seed that the mends of bugs 76 to 79 had moved. It was not shown on real processes.

**How it showed.** A hostile node gave a builder one batch, and the mergers a rival of it. The builder ended the slot without over 200 honest votes, though it asked four honest mergers in every round (simulated).

**Cause.** A request names the originals that the asker holds, and the merger then assumes that it can take them out of any sum. For a rival that is false, so the asker stops naming an original once a sum has cut across it.
But that was skipped for any answer from a peer that had also been asked for pieces, and all four had.

**Fix.** A sum of several homes is taken for an answer to the request for the rest, whatever else its sender was asked.

**Test.** `a_rival_batch_that_a_builder_carries_keeps_out_no_honest_vote`, which is that seed.

**Cost.** With it the saved seed of `box-128-thin` has four misses, and is an expected failure. They were traced to an older rule: see [bug 347](347-a-builder-drowns-as-a-false-go-between.md).

**Attacked.** A tester read the fix and found no fault. Drawn overlapping batches at six real nodes and two builders gave no miss in 12 slots, with it or without (measured). No hostile node was run, so that may never have reached the new rule.
