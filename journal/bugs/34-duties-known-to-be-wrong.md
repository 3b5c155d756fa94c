# 34. After a reorg, one failed read made the signer vote by duties that it knew were wrong

**How it showed.** A slot's block was a reorg that moved its epoch's duties, and the first try to read the new committees got a 503. The old committee voted at once.
Those votes were invalid, and barred their owners' true duties, so 16 votes were lost to one error.

**Cause.** The doubt about an epoch was settled when the read ended, and not when it succeeded, and it ran out at the deadline anyway. A failed read was tried again soon only
if the epoch was missing. A signer apart ignored that its own read had failed.

**Fix.** A doubt stands until a read succeeds, and the node's signer signs nothing in the epoch meanwhile. The read is tried again after 20 ms, and then less often, down to four
times a second. The regular check raises a doubt too when it finds another deciding block. A signer apart takes a value only once it holds the duties of the block that the value names.
Stock clients are still served, since they read their own duties from the beacon node.

**Test.** `test_34_after_a_reorg_nobody_votes_until_the_new_duties_are_read` in `interop/test_faulty_beacon_nodes.py`, with both kinds of signer. The first reproduction passes.

**Cost.** If the committees cannot be read for a whole slot after such a reorg, the node's signer loses that slot's votes. Nearly all of them would have been invalid.

**Attacked.** Only an event raised the doubt, and since bug 36 a block can be known without one. A second reader moved the duties beside a silent stream, and two slots' votes were
lost, as in the first report. For such a block the node now asks which block decides the epoch together with the value, and waits an eighth of a slot at most for that answer.
`test_34_a_reorg_that_no_event_tells_of_is_noticed_before_the_vote` fails without it. A failover had the same hole; see [bug 31](31-spare-on-another-fork.md).

A third reader read that mend. If the answer takes longer than that wait and no event comes, the votes still go by the old duties; that was not run.
