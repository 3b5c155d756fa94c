# 33. A spare rewrote the fork schedule, and the good beacon node was refused for good

**How it showed.** A fork had been put off, and the spare had the old date and was syncing. From that date on no beacon node was usable, even after the spare was upgraded.
A node that had learnt the new date worked until it restarted, and then the network file's old date won.

**Cause.** The schedule was taken from whichever beacon node had connected last, and a failing one connects five times a second. A date that had passed was then held to be fact.

**Fix.** The first beacon node that is synced decides, whatever date a fork had before (`forks.rs`). A node that only *lacks* a fork may have missed an upgrade, so there the
blocks decide. The fork is added if a spare that has it gets a block from its first slot on and the first node does not. It is dropped in the opposite case. Otherwise the schedule stays.
A signer apart now reads the schedule several times a slot, and not once an epoch. A change of schedule cannot make a slashable vote: the record compares values, and not domains.

**Tests.** The two `test_33_` stories of `interop/test_faulty_beacon_nodes.py`, and the tests of `forks.rs`. One expectation there has changed, since it asserted the bug: that a date which
has passed cannot be moved. Both first reproductions pass.

**Cost.** If only a spare knows of a fork, it is learnt only once it has begun, and no longer in advance. That lost a slot's votes until [bug 670](670-forks-first-slot.md).

## Attacked
A second reader found two holes, and mended both.
- A node's schedule was forgotten at its first failure. So two failed questions let a spare with a fork's old date change the schedule, and take that slot's votes under the wrong
  domain. A node's word now stands for an epoch (`test_33_a_short_failure_of_the_first_...`). If that word was wrong and the node is gone, the spare decides an epoch later than it did.
- A first node that had missed an upgrade, and had blocks from others like it, dropped the fork for good by answering before the spare at a start. In the other order the fork was kept.
  Now it is kept in both (`a_node_that_missed_an_upgrade_and_has_blocks_of_its_own_...`). If a fork is called off, a spare that still has it and gets blocks on it must be upgraded or removed.

The replaced test was wrong in its last line, and its other four are kept.

A third reader read both mends, ran the tests of `forks.rs`, and found nothing new.
