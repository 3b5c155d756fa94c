# 620. A member that joined the roster could crash a roster node

**Fixed.** Found by a model that tested the open network.

**How it showed.** A member's credential was being checked just as the roster node prepared the member's first slot on the roster. The network thread panicked with "no entry found for key". The moment is public, so a joiner could aim at it.

**Cause.** The check runs on another thread. Its result was applied to whoever had that key by then, so a roster node was made a member again. A side list still named its old entry, and was used to index the map.

**Fix.** `Endpoint::judge` gives a place only to a stranger. One that has joined meanwhile is let in as it is, whatever the verdict, and the datagrams that waited are read. No side list of `Peers` indexes the map any more.

**Elsewhere.** A validator that exits during its check is dismissed when the next slot is prepared. A signature check's result is already dropped if its slot has ended or was replaced, and a name lookup's is filed by key.

**Test.** `a_caller_that_joins_the_roster_during_its_check_stays_a_roster_node_and_its_vote_is_taken` panicked in the same line without the fix.

**Cost.** None.
