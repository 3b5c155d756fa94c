# 582. Requests for `liveness` took a node over its ceiling of datagrams

**Found by** a model that tested the core.

**How it showed.** With 20 of 64 nodes down, 64 requests without a token, about an index that nobody has, made a node send 18,633 datagrams in a slot's length. Its ceiling was 12,367.

**Cause.** Inquiries had a rate of their own, 20,000 a slot, and answers only a quota for each peer.

**Fix.** Questions, answers and the core's frames are counted together, and the core's own limits count the inquiries too. From half of the ceiling on, a node asks nothing and answers each peer twice a slot. An index beyond the registry starts no inquiry.

**Test.** `questions_about_who_has_voted_keep_a_node_under_its_ceiling_of_datagrams`, on a real node, which sends 30,876 with the share switched off. Also `a_silent_roster_is_asked_within_half_of_the_ceiling`, which [fails if the asker ignores the share](811-checks-that-could-not-fail.md), but does not cover the driver's counting.

**Cost.** With much of a large roster silent, a round takes several slots, and `liveness` is a 503 meanwhile.
