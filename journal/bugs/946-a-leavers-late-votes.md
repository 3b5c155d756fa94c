# 946. A node that had just left the roster lost late votes, both ways

**Found by** a model that tested the core on real processes. No fault is needed.

**How it showed.** With round trips of 300 ms, clients posted at 0.74 of a node's first slot off the roster. It ended the slot without some of those votes, and behind NAT its own reached nobody.

**Cause.** Just after that slot's deadline, its peers' transports turn it from a roster node into a stranger. Its suppliers then no longer knew that it followed them. Behind NAT it took its old paths for open, until a hello up to a second later.

**Fix.** At that moment it forgets its calls and calls its peers anew. And after the deadline, any guest follows a supplier again that gives it a new link, which helps after that one's restart too.
Of 6 leavers in a run, 1 to 4 slots lost a vote in each of 4 runs, and now none in 8 (measured, half of them behind NAT). To follow again without forgetting the calls mended only nodes with a port.

**Tests.** `after_the_deadline_a_guest_follows_its_supplier_again_when_that_gives_it_a_new_link` and `a_node_that_was_calling_and_has_just_left_the_roster_gets_a_new_path_at_once`.

**Cost.** One more request and total for such a link.

**Not chosen.** To change over at a slot's start would put owed votes at risk in place of late ones. Clocks that are further apart than a round trip were not tried: the new link may then come too early.

**What it broke.** At first a guest also asked again on its first link to a supplier. That flipped `a_tidy_day_of_128_nodes_is_delivered_under_attack`, which had passed by 8 ms: one censored node had four committees 69 ms late, as in [bug 60](60-censoring-fifth.md).
It now asks again only a supplier that has answered in that slot. The real runs above were made before that.
