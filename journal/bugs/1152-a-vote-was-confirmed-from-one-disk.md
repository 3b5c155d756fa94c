# 1152. Under `--no-hand-over`, a vote was confirmed that only one disk had

**Narrowed.** One of [the random runs](../left-over-votes.md#what-was-run) lost four clients' votes: their node was cut off, and its disk was restored a tenth of a slot after their 200.

**Cause.** A sync was enough for a 200. But a vote that no peer has can reach no aggregator elsewhere, so keeping it back gained nothing.

**Fix.** A client's single that no roster peer has acknowledged within 500 ms is handed over before the reply, and at once if the node knows that it is cut off. If no beacon node takes it either, it is listed as `not_handed_over`.

**Tests.** The `test_1152_` stories in `interop/test_left_over.py`. Two fail at `aec1ac97`, and the third shows that a healthy node hands nothing over.

**Cost.** Under that flag, a client's reply waits for one round trip to a merger.

**What no fix can end.** The vote is then at a peer, in a sum. It is still lost if its node never comes back with its disk, *and* its committee has no aggregator on Sealcast.
A beacon node takes only a single, or a sum that an aggregator has signed, and a sum cannot be taken apart. So to be safe from that, the single must be at a beacon node before the 200, which is the default setting.
Holding the 200 until an aggregate is out does not help: a client aggregates only after its votes are answered. A roster of one has no peer, and keeps the flag's plain meaning.
