# 1350. Confirmed votes rested in the backlog until no block could take them

**How it showed.** Found by a model that tested the clients. A beacon node refused posts of votes for 25 slots, and then took them. Eight confirmed votes never reached it, though blocks took them for nine more slots.

**Cause.** A post's rest after a failed replay doubled with no cap, up to 16 slots. Meanwhile the vote counted as on offer, so nobody handed it over again.
Also, the backlog of a beacon node that was away dropped old posts only when a new one came. Until then such a vote stayed on offer, to nobody.

**Fix.** No post rests for more than half a slot. Every look at any beacon node drops the old posts of all. The finder also proposed to end all rests when a post is taken, which the cap makes needless.

**Tests.** `a_vote_that_was_refused_for_long_is_still_offered`, and `a_vote_does_not_stay_on_offer_for_good_at_a_node_that_is_away`.

**Cost.** A post that no beacon node will ever take is sent once or twice a slot for an epoch, where it was sent about eight times.
