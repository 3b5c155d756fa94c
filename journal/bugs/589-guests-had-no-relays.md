# 589. A member or builder could not ask an operator behind NAT

**Found by** a model that tested [bug 581](581-silence-taken-for-no.md)'s fix, which had spread it to running epochs.

**How it showed.** With no fault, a guest gave a 503 for every idle key of such an operator.

**Cause.** Questions were relayed only between roster nodes.

**Fix.** They are relayed for guests too, from an allowance of their own.

**Test.** `a_builder_hears_from_an_operator_that_has_no_inbound_port`.

**Cost.** A relay passes on 16 more questions a second at most. Hostile strangers can use those up, and a relay of the last release passes on none. A guest then refuses as before.

**Left.** With a third of the roster behind NAT, a guest may still find too little of it in reach to witness a slot.
