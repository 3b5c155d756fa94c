# 47. Singles through a spare node were acknowledged and dropped

**How it showed.** A signer posted 4,000 singles to a spare node off the roster. Up to 106 of them never reached the other nodes, with no fault and no attacker.

**Cause.** A gatherer sent `Got` before it queued the single, and a guest had room for 128. The source stops sending on `Got`.

**Fix.** `Got` is sent only for what found room. A named guest has a roster node's room. A stranger still has 128, so a source off the roster may try more than three times:
a try does not count if the gatherer has meanwhile acknowledged 32 others.

**Test.** `singles_that_are_posted_to_a_spare_node_all_arrive`, with a named spare and with a stranger.

**Cost.** A named guest can now have 8,192 messages waiting. A stranger with many singles sends some of them several times.

**Attacked.** A second reader reran the first case on real nodes, and all 4,040 votes arrived by two-thirds of each slot. On whole cores, named spares and strangers with up to 8,000 singles lost none in three slots running.
But a hostile gatherer that acknowledged 33 singles each round drew 67,000 copies from a source of 4,000, for 12,000 without the new rule. That cost no vote. Now only a guest counts its tries anew, and it can still be made to send that much.
