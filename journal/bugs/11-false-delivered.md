# 11. The ledger said `delivered` of votes that no peer held

**How it showed.** In a network of two or three, a peer whose chain gave it no heads counted nothing. Yet in every slot the other node's ledger said
`delivered, shown_by_peer`, so the alert for lost votes stayed silent.

**Cause.** A peer that held the same as a digest said nothing, and its bare ack was taken for agreement. But a peer also acks a digest that it has refused,
as it does from the 17th of a slot on, and an ack can travel in another frame than the reply.

**Fix.** Agreement is now said: a reply with no marks. Silence means nothing, for receipts and for repair. A peer agrees only if it is ready, and if its
digests cover all that it holds. And an agreement confirms our votes only if we still hold just what we asked with, since it says nothing of what came later.

**Tests.** `a_peer_that_holds_nothing_confirms_no_vote`, and `a_peers_agreement_does_not_cover_what_was_gained_since_it_was_asked`.
`a_peer_that_holds_the_same_sends_no_reply` asserted the old rule, and became `a_peer_that_holds_the_same_says_so_with_no_marks`.

**Cost.** Four bytes in a frame that was sent anyway, and a change of protocol, which is part of version 4.

**Attacked.** A second reader reran the first case on real nodes: the ledger now says `left_out, unconfirmed` in every slot. Reading each way to a receipt showed none that an honest peer gives without the votes, or a sum of them that it is checking.
An agreement could make a node ready too soon, which is under [bug 10](10-readiness.md). The replaced test asserted the faulty rule, and the new one checks both ends of the exchange.
