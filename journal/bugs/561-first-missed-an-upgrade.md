# 561. A first beacon node that missed an upgrade shut out the good spare

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** The first lacked a fork and got one block under the old rules, or had a fork's old date. All votes of 28 slots were lost, and health was 200 (measured).

**Cause.** One block decided for good, and dates were never compared. The spare was then refused, so it gave no values by which the first could be found behind.

**Fix.** A node whose head is 16 slots behind that of one on another fork no longer decides the schedule. It does again when it has that fork, or has got four more blocks.

**Test.** `test_561_` in `interop/test_faulty_beacon_nodes.py`, and the tests of `forks.rs`.

**Cost.** Up to 16 slots' votes are still lost. A first node whose own fork gets a block every 16 slots is still followed, as a stock client would.

**Not chosen.** Turning at the first block that only the spare has: a proposer who missed the upgrade leaves the true chain's slot empty, so that would favour the wrong side.

**Attacked** by a model that did not write the fix, on real processes. At first a node came back only when four slots ahead. A good one that had stalled never was, beside a fork with every third block. Blocks are now counted.

**Since replaced** by the rule of [bug 676](676-missed-postponement.md), which loses two slots.
