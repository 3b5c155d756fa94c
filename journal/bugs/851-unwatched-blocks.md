# 851. After a restart or a spare's outage, a few blocks decided between two forks

**Fixed.** Found by a model that tested signers beside made-up beacon nodes, on real processes.

**How it showed.** The first beacon node had missed an upgrade, and its side got every fourth block. Nine slots' votes were lost after the good spare came back, and one or two after each restart. A wrong spare could win in the same way (all measured).

**Cause.** The rule of [676](676-missed-postponement.md) counted only the heads that the node had watched.

**Fix.** Where schedules have parted, the unwatched slots among the last 30 are filled in from each head's ancestors. A rival's count only once the other's have been asked for.

**Tests.** The two `test_851_` in `interop/test_faulty_beacon_nodes.py` failed without the fix. `forks/tests.rs` has the order.

**Cost.** Up to 30 headers from each, for which that node's value waits an eighth of a slot at most. With no rival, nothing.

**The slot of a start** still went by the two heads alone, so a remote signer's votes of that slot went to the smaller side (measured). Now a beacon node's first word counts only once both sides' blocks are recalled, and the first to answer waits a sixteenth of a slot for the others.
`test_851_nor_does_the_block_of_the_restarts_own_slot` failed without that. Beside a spare that hangs, a start takes that much longer.

**What is left.** A spare that is slower than that at a start cannot be told from one that hangs, and to wait for it would cost that slot's votes with no fork at all. `test_known_issue_851_` is expected to fail.

**Not chosen.** To ignore the slots that either has missed would let one block of a wrong spare win after each of its outages.

**Attacked** by a model that did not write the fix, on real processes. Each walk began at the head, so a distant spare's never got far, and eight slots were lost. A walk now goes on where the last one ended, at the next look.
