# 47. Singles through a spare node were acknowledged and dropped

**How it showed.** A signer posted 4,000 singles to a spare node off the roster. Up to 106 of them never reached the other nodes, with no fault and no attacker.

**Cause.** A gatherer sent `Got` before it queued the single, and a guest had room for 128. The source stops sending on `Got`.

**Fix.** `Got` is sent only for what found room. A named guest has a roster node's room. A stranger still has 128, so a source off the roster may try more than three times:
a try does not count if the gatherer has meanwhile acknowledged 32 others.

**Test.** `singles_that_are_posted_to_a_spare_node_all_arrive`, with a named spare and with a stranger.

**Cost.** A named guest can now have 8,192 messages waiting. A stranger with many singles sends some of them several times.
