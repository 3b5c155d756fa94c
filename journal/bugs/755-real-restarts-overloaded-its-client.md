# 755. `real_restarts.py` blamed Sealcast for slots that its own client skipped

**Who found it.** A model that ran it with unchanged Lodestar.

**How it showed.** One committee's votes of a slot or two were in no block, though the beacon node had taken them in time (measured).

**Cause.** One Lodestar client without Sealcast had 1,824 of the 2,048 keys, and so most aggregators. For exactly those slots its log has "Skipped slot due to task taking more than one slot to run". No aggregate was published for a committee whose votes were lost.

**Fix.** Six clients share those keys, and have longer to start. A new test demands that they lose nothing, so a machine that is too busy shows as such. No other assertion changed.

**Result.** On three cores of a busy machine, all five tests passed in one run with slots of 8 s. With the script's 3 s the six clients skipped 20 slots each, and all failed. It needs more cores, or quiet ones.
Later it [passed with those 3 s](../other-clients.md#after-the-last-fixes-beside-beacon-nodes), in one run on three cores.
