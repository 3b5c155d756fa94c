# 36. One failed request, or a missed or refused event, gave clients 503 and stopped votes

**How it showed.** A beacon node whose clock was 30 ms behind ours refused our question at each slot's start, and a proposer's request just after it got 503 from us in every slot.
If only the event stream was refused, no vote was ever cast. If the stream was silent, a client that had heard of the block by its own got 503 for its value.

**Cause.** Any error ended the session with that beacon node, made it unusable, and cancelled the requests under way. A block was known only by its event.

**Fix.**
- The stream has a loop of its own (`stream.rs`), and its loss does not change the node's standing. It is also opened again when a block has come and it has not told of it by the next slot.
- `head_slot` shows a block too, and a client's question has it read at once.
- A failed `node/syncing` is asked once more. A refused value is asked for again until the slot ends, and only a second refusal in a row lets a spare take over.
- A request under way is cancelled only for a better node. While none is usable, a client's requests still go to the first that is known to be on our chain and fork. `liveness`
  never does, since a node that is not synced would say of every validator that it has not seen it.

**Tests.** The `test_36_` stories of `interop/test_faulty_beacon_nodes.py`. All three first reproductions pass.

**Cost.** A client's question before the block costs the followed node one `node/syncing`. A signer apart makes about one for each 400 ms that it waits.

**Attacked.** A block that is known without an event was voted for without a look at its duties; see [bug 34](34-duties-known-to-be-wrong.md). A second reader found nothing else by reading.
