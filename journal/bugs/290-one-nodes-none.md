# 290. A signer apart passed its watch on one node's "none", while another was in doubt

**Who found it.** A tester who attacked the fixes of 270 and 271, on real processes. The fix of 271 added one of its triggers.

**How it showed.** A signer watched through two nodes, and only the first one's beacon node had heard the twin. One failed request for a block there, or a failing `liveness`, or slow blocks, and the key passed and signed, **which risks slashing** (measured).

**Cause.** A node that may have seen a key answers 503. The signer let any node's empty list beat any other's failure.

**Fix.** One rule at both levels, in [keys](../../docs/guides/keys.md#watching-for-your-keys-elsewhere): "none" needs the word of every source that could have heard the twin. Every failure is a doubt unless it is known to be harmless.
The signer passes over only a node that refuses connections, is on another network, or marks its 503 with `sealcast-blind`. A node marks it only after it has looked at all the epoch's slots and asked its beacon nodes, and has found no sign of the keys.
Among over 10,000 keys, one that was seen is no longer dropped when a later request fails.

**Tests.** The two `test_290_` stories in `interop/`: the first fails without the fix, and the second guards against waiting too much. In the tester's six cases the key is seen (measured). The path for over 10,000 keys has no test.

**Cost.** No watched key passes while one of the signer's nodes hangs, is out of reach, refuses its token, or has a clock so far behind that the epoch has not ended there. So a signer that starts with a watch while one node's machine is off waits until that is back, or it is restarted without it.
The header is new: a node of an older release never sends it, so all its 503s are waited out.

**Attacked** by a tester, on real processes, who broke it. A node still called itself blind though its optimistic beacon node had heard the twin ([300](300-blind-beside-an-unusable-beacon-node.md)), or though blocks that it could not read held the votes ([301](301-a-refusal-is-not-ignorance.md)).
Without a beacon chain, a moment's doubt now cost the whole epoch ([303](303-a-watch-asks-only-once.md)). The tester's notes were lost, so what held is not on record.
