# 402. Beside a beacon chain, late votes waited until just after the aggregators had published

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** One beacon node stalled, so that the signer inside its node voted between 0.44 and 0.62 of the slot. With `--batches --no-hand-over` those votes reached the other nodes at 0.67, and so no aggregate for the chain,
in 5 of 7 such slots (measured). A SIGTERM in that time lost them altogether.

**Cause.** Late votes waited for the wave at 0.667, which is when aggregators read and publish. And a stop did not wait for a signer's votes beside a chain, even if no beacon node was given them.

**Fix.** Rule 2. Beside a beacon chain there are no waves for late votes: each leaves its source and its mergers at once, still marked as late. A stop passes over only the votes that are handed to a beacon node.

**Tests.** `no_late_vote_waits_for_a_wave_while_aggregators_wait` and `a_stop_waits_for_a_signers_vote_that_no_beacon_node_is_given`. In the tester's cases the votes now reach the other nodes within 0.01 slot, all 12 slots are published, and the stop loses none.

**Cost.** A trickle of late votes can make a wave of cells and totals in each round, as clients' votes already did in a small network ([bug 94](94-orderly-stop-drops-votes.md) has figures). That was not run in a large network, where they still wait for the deadline while a fault is mended.

**Attacked,** by a tester who did not write the fix, on real processes (measured). Votes that were cast from 0.20 to 0.62 of the slot reached the other node within 0.01, and were published in 12 of 12 slots. A SIGTERM lost none. No large network was run.
