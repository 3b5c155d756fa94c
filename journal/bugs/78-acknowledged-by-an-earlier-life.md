# 78. A spare node's votes were lost if their mergers restarted after acknowledging them

**Found by** a tester of the core, on real processes.

**How it showed.** Clients posted singles to a node off the roster early in a slot. Their mergers were killed, and were back at once. Steady nodes ended the slot without many of the votes, and said that those validators had not voted.
On a roster of one they held 1 of 200 in 5 of 6 slots, and on a roster of three 1,008 to 1,197 of 1,200 in 3 of 4 (measured).

**Cause.** A source trusted the acknowledgement of a gatherer's earlier life. It did send an original again that no sum had shown, but only if no doubt had first sent it to more witnesses, and on a short roster there are none to send it to.
And that was one try, which a node that has just started often drops if it comes from a guest.

**Fix.** Rule 3. An original of our own that no sum shows goes to its first two gatherers again, at the first round and four rounds later, however far it has spread. A guest forgets their acknowledgements then, and so sends it until somebody has it.

**What failed.** At first silent gatherers got those tries too. A builder that was cut off then used up its ceiling on them, and sent its fellows nothing, which two tests of [bug 76](76-pushes-to-fellows-flood.md) showed.

**Tests.** `a_vote_that_no_sum_shows_goes_to_its_mergers_again_although_doubt_has_spread_it` and `a_guest_does_not_trust_the_acknowledgement_of_a_mergers_earlier_life`. In the tester's five cases no steady node lacks a vote now (measured).

**Cost.** Up to four more copies of an original that no sum shows.

**Attacked.** A tester restarted the mergers, or every node but the source, once or twice at drawn moments, in 68 slots on rosters of 1 to 6, with a builder or a follower as source and round trips of up to 200 ms. No steady node lacked a vote, nor in 12 slots of the first script. At the edge of the strangers' share, the repeats made no difference that stood out from the spread between runs (all measured).
