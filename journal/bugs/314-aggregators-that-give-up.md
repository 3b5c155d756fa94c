# 314. In two more ways a slot's votes were never aggregated

**Who found it.** A tester who attacked the fix of [307](307-late-votes-are-not-aggregated.md), on real processes.

**How it showed.** Batched votes were cast and counted, and reached the chain in no form (measured):

- when the beacon node stalled until 0.85 of a slot, and a validator client had one vote signed before that (8 of 8);
- when the only node of a signer apart was paused from half a slot for 1.8 slots or more (4 of 4).

**Cause.** The aggregators took any vote in the record for the signer's own turn, and a client's is one. In the second case the connection to the node timed out, and with it went the aggregators and the slot that they were at work on.

**Fix.** They wait until the signer has had a value of its own, unless the slot is barred to it. And the next connection takes up the slot that was in hand, if that is at most an epoch old. The duties of the last three slots in which the signer voted are kept for that.

**Tests.** The three `test_314_` stories in `interop/` fail without the fix. The tester's cases publish all 8 votes (measured).

**Cost.** In an outage of the signer's beacon nodes, its aggregates leave at the slot's end even if a client has voted. If a connection breaks just as aggregates are published, they may be published twice, which cannot be slashed.

**Attacked.** A tester reran both first cases, which published all 8 votes, and paused, killed and restarted the first of two nodes at six points: all 24 slots were aggregated in full. If the only node is killed before the aggregates leave and is back only after the slot's end, that slot's batched votes were still not published (5 of 5, as before the fix). That was [bug 366](366-votes-that-died-with-the-node.md), which is mended.

A later tester paused the only node of a batching signer apart at half a slot, for 1.8 to 2.5 slots. All six slots were aggregated in full, with valid signatures (measured). A client's vote in a stall was not run again.
