# 301. A watch took a beacon node's refusal for proof that it could not know

**Who found it.** A tester who attacked the fixes of [290](290-one-nodes-none.md) and [291](291-unusable-spare-not-asked.md), on real processes.

**How it showed.** In two ways a key passed and signed beside its twin, **which risks slashing** (measured).

- Only a spare had heard the twin, and around the epoch's end it answered 401 on every route, as a proxy may.
- Only the blocks of a second node's beacon node held the twin's votes. It did not serve `liveness`, and failed over those blocks for a while.

**Cause.** Any plain refusal of `liveness` meant "does not serve it", and that meant "knows nothing".

**Fix.** A refusal means that the route is not served only if the same beacon node then answers `node/syncing`. Otherwise it is a doubt.
And one that does not serve it still has blocks: while they cannot be read its node is in doubt, by the rule of [300](300-blind-beside-an-unusable-beacon-node.md).

**Tests.** The two `test_301_` stories in `interop/` fail without the fix. The tester's scripts were lost, so they are the only rerun of the cases. `test_270_a_spare_that_does_not_serve_liveness_holds_up_no_key` and `test_290_a_node_that_cannot_know_holds_up_no_key` guard against waiting too much.

**Cost.** One more request after each refusal. No watched key passes while a spare refuses everything, as with a wrong password.

**Not covered.** A beacon node that refuses only `liveness`, and only for a while, looks like one that does not serve it. The node warns of it.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). A watch waited, and then found the twin, while the spare gave 404 or 502 to everything, hung or reset connections for nine slots. It passed the key if the spare's last word had been "syncing". See bug [310](310-a-watch-goes-by-an-old-word.md).
