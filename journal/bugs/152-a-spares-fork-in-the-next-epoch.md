# 152. A spare on another fork supplied the next epoch's committees

**Partly open:** it still can if no head event of the followed beacon node has named that epoch's deciding block.

**Who found it.** A tester who attacked the fix of [bug 82](82-one-request-that-hangs.md), which had caused it.

**How it showed.** The followed beacon node took 0.8 slot over duties, and the spare was on a fork with other committees. Each epoch's first votes were too late for their aggregates: 2 slots of 12, against none before that fix (measured).

**Cause.** A spare's deciding block was compared only with that of an epoch that was already held. For a new epoch any would do. The next head event put those committees in doubt, and all had to be read again.

**Fix.** For an epoch that is not held, the spare must name the block that the followed node's last head event named.

**Test.** `a_spare_on_another_fork_does_not_list_an_epoch_that_is_not_held_yet`. What is left has no test that is expected to fail. The tester's three cases with a spare on another fork have 96 of 96 (measured).
The control with no spare, and 1.2 slots for each answer about duties, still loses each epoch's first slot.

**Cost.** If the followed node loses the event of a reorg and also fails on duties, the spare is refused until the next event.

**Left to try.** With no such event, as when an epoch begins with empty slots, any spare is still believed, since to refuse it would bring bug 82 back. It could be made to wait until the epoch is nearly needed. Nobody has attacked this fix.
