# 363. While a spare node was down, the signing API held every client's vote until half a slot

**Found by** a tester of clients, on real processes.

**How it showed.** A signer apart had a spare that was down, and its first node failed one hand-over. In every later slot, a validator client got its vote at 0.5 of the slot and not at 0.12 (measured). No vote was lost.

**Cause.** That API waits until a node has the signer's own votes. The ones that were refused stayed in the dead node's outbox, and so counted as under way for ever.

**Fix.** Nothing counts as under way once its slot is over.

**Test.** `what_waits_for_a_node_that_is_away_holds_up_nothing_after_its_slot`. In the tester's case the later votes come at 0.12 again (measured).

**Cost.** None.

**Attacked.** A tester read the change, and ran the finder's script again: after the failed hand-over, the client's votes came at 0.12 in all nine later slots. A dead spare did not hold up a stop either (6 of 6, 0.1 s at most).
