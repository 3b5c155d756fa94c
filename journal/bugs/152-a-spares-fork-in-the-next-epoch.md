# 152. A spare on another fork supplied the next epoch's committees

**Who found it.** A tester who attacked the fix of [bug 82](82-one-request-that-hangs.md), which had caused it.

**How it showed.** The followed beacon node took 0.8 slot over duties, and the spare was on a fork with other committees. Each epoch's first votes were too late for their aggregates: 2 slots of 12, against none before that fix (measured).

**Cause.** A spare's deciding block was compared only with that of an epoch that was already held. For a new epoch any would do. The next head event put those committees in doubt, and all had to be read again.

**Fix.** For an epoch that is not held, the spare must name the block that the followed node's last head event named. If no event has named one, as when an epoch begins with empty slots, the spare's head must be the followed node's
or build on it, as for a value. The first mend lacked that second rule.

**Tests.** `a_spare_on_another_fork_does_not_list_an_epoch_that_is_not_held_yet`, `a_spare_lists_an_epoch_that_the_followed_node_has_not_named_only_if_it_is_on_that_nodes_fork`, and the `test_152_` story in `interop/`.
The tester's six cases have 96 of 96 (measured). The one with no spare needed [bug 155's fix](155-signer-apart-waits-for-duties.md).

**Cost.** If the followed node fails on duties and has sent no event, or has lost that of a reorg, a spare on another fork is refused until the next event, even if its committees are the same.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). The followed node took 0.8 of a slot over duties, and two epochs began with empty slots. The spare was on another fork, with other committees. A signer apart cast 88 of 88 votes.
