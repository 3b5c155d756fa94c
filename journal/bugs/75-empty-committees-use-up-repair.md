# 75. A committee with no vote uses up a builder's repair

**Found by** a tester of the core, on real processes.

**How it showed.** With 12 s slots, one to three roster nodes and one committee with no vote, a builder that heard nothing for 300 ms after the deadline ended most slots without half the votes (measured). Beside another chain such committees are usual.

**Cause.** A committee with no total was amiss for the whole slot. So rounds never slowed down, and each asked again. They are no further apart in a long slot, and a peer's quotas of digests and requests were gone by 0.63 of it.

**Fix.** After three steps, a committee that a peer agrees is empty is no longer asked for. The requests to follow still stand, and a digest that differs starts repair again. Both quotas are now for each 4 s of the slot.

**Test.** `committees_with_no_vote_do_not_use_up_a_builders_repair_in_a_long_slot`.

**Cost.** In a 12 s slot a peer may send three times as many requests and digests, within the same bytes and ceiling. A slot with empty committees has fewer frames.

**Attacked.** A new tester reran the first script, which passed. Slots with no vote until 0.72, in which a node had just been killed or deaf for 250 ms, ended whole in 33 of 33 (measured).
