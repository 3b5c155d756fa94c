# 54. Builders that are cut off together, or are the only bridge, carry nothing

**Mostly mended for a builder that is the only bridge, and open for builders that are cut off together.** The review of `2a7fa1c` found it.

**How it shows.** A client posts a vote to a builder, which is then cut off from the roster together with a second builder. The two reach each other, so the vote is owed to the second, and it never comes.
And where builders are the only link between two sides of the roster, no vote crosses. On real nodes that was 7 and 9 misses in two runs of the first kind, and 144 and 96 in two of the second, all for good (measured).

**Cause.** A builder knows only the roster's addresses, so it cannot call another builder. It sends on only what its own clients gave it, and nobody asks it for the rest.

**Fix, for a bridge.** In a small network a builder can now be a go-between (rule 17). Troubled nodes also complain to the guests that they have heard from, and ask one that reaches both sides for what they lack. It asks the other side for those
votes as originals, with their proofs, checks them, and answers with them. It sends no merge, and pushes nothing. Of 24 drawn splits that only a builder bridges, all missed before; of 60, 9 do now (simulated). The test is `votes_cross_a_builder`.

**Cost.** A troubled node sends each of up to 32 guests four complaints. Any stranger can say that it is a go-between, so 32 are heard in a slot. A node that has lost a peer then gives them its first-hand originals, within their allowance.

**What failed.** At first a builder gathered every original as soon as it was asked. In saved seed 142700, where a third of the nodes are slow and none is cut off, that kept it from its own totals, and it missed 16 times.
Now it is asked only from the first total on, gathers only what an asker lacks, and checks that last.

**What is left.**
- Where two batches overlap, a merger holds the rest of one only as a merge, which a builder may not pass on. `known_issue_54_batches_that_overlap_cross_a_builder`. Votes that exist only inside a merge have [no fix](no-fix.md).
- With long round trips, or hundreds of originals, the way through a builder can take past the deadline. In a large network it is not tried: a builder would have to check every seal of both sides.
- Builders that are cut off together. Roster nodes could tell each builder a few others' keys and addresses. `known_issue_54_builders_that_are_cut_off_together_share_their_votes`.

**Attacked.** A tester ran 32 split slots on 4 and 6 real nodes, with 1 or 6 builders as the only link, and none missed. But only four strangers were heard as go-betweens, and those that had been one a slot before took the places: with 8 builders,
7 of 8 such slots lost votes (measured). Now as many are heard as a node has places for, and the last to speak is asked first. The test is `builders_that_were_go_betweens_a_slot_before_do_not_keep_out_the_one_that_still_is`. No hostile stranger was run.
