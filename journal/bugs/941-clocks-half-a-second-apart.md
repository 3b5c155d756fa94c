# 941. With clocks inside the minimum, a node witnessed no slot, and its watch never ended

**Found by** a model that checked a record of clients' requests.

**How it showed.** In 2 s slots, a node was 150 ms fast and its peers 150 ms slow. It called every slot unwitnessed, gave 503 for every idle key, and its watched keys never signed.

**Cause.** A node took itself for out of step from 300 ms ahead of its peers, but two clocks that are each within 250 ms can be 500 ms apart. In short slots its questions also gave up before such peers had ended the slot.

**Fix.** It allows 550 ms either way. A comparison waits for a second at any length of slot, and an inquiry's last wave leaves no sooner than 550 ms after the slot. Votes that the early end cuts off still show in the comparison.

**Test.** `a_node_whose_clock_is_half_a_second_ahead_of_its_peers_witnesses_short_slots_and_says_who_did_not_vote`.

**Cost.** In slots of under 4 s, a reader of a slot in which a peer fell silent waits up to half a second longer.
