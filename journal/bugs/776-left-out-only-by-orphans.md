# 776. A vote that only orphaned blocks left out stays `not_in_block`

**Fixed.** Found by a model that tested the latest fixes, on real processes.

**How it showed.** Three blocks lacked a vote. A reorg replaced them by a fork whose block held it. If that block could not be read, or the reorg came three epochs later, the vote stayed `not_in_block`.

**Cause.** [773](773-left-out-after-a-reorg.md) has a slot wait again only if one of its votes was in an orphaned block.

**Fix.** A verdict stands only while the present chain bears it out: the three blocks after the slot have been read, or all that could hold its votes. That is asked again each time that the chain is followed.

**Tests.** The two `test_776_` in `interop/test_faulty_beacon_nodes.py` failed without the fix. The ledger's expected failure is now a plain test.

**Cost.** A header that cannot be read may hide a reorg, so all earlier votes that are in no block are `waiting` until it can. After a reorg that changed committees which the node no longer has, they stay so.
The metrics count a slot once, however often it is judged.

**Not chosen.** Noting the latest block at the verdict would miss a slot that was judged in an epoch with no block, which a late fork then fills.
