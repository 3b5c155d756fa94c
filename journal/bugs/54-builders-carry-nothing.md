# 54. Builders that are cut off together, or are the only bridge, carry nothing

**Mostly mended, both for a builder that is the only bridge and for builders that are cut off together.** The review of `2a7fa1c` found it.

**How it shows.** A client posts a vote to a builder, which is then cut off from the roster together with a second builder. The two reach each other, so the vote is owed to the second, and it never comes.
And where builders are the only link between two sides of the roster, no vote crosses. On real nodes that was 7 and 9 misses in two runs of the first kind, and 144 and 96 in two of the second, all for good (measured).

**Cause.** A builder knows only the roster's addresses, so it cannot call another builder. It sends on only what its own clients gave it, and nobody asks it for the rest.

**Fix, for a bridge.** In a small network a builder can now be a go-between (rule 17). Troubled nodes also complain to the guests that they have heard from, and ask one that reaches both sides for what they lack. It asks the other side for those
votes as originals, with their proofs, checks them, and answers with them. It sends no merge, and pushes nothing. Of 24 drawn splits that only a builder bridges, all missed before; of 60, 9 did then. With the fixes of bugs [348](348-a-builders-links-run-out-of-answers.md) and [349](349-a-whole-column-behind-a-builder.md), 20 of 300 others do, for 73 without (all simulated). The test is `votes_cross_a_builder`.

**Cost.** A troubled node sends each of up to 32 guests four complaints. Any stranger can say that it is a go-between, so 32 are heard in a slot. A node that has lost a peer then gives them its first-hand originals, within their allowance.

**What failed.** At first a builder gathered every original as soon as it was asked. In saved seed 142700, where a third of the nodes are slow and none is cut off, that kept it from its own totals, and it missed 16 times.
Now it is asked only from the first total on, gathers only what an asker lacks, and checks that last.

**Fix, for builders that are cut off together.** Roster nodes make their guests [known to each other](../../docs/datagrams.md#fellows), and these call each other as they call a node. A builder that hardly any node answers
pushes the originals that it carries along those return paths (rule 19). A fellow is a guest like any other, so no merge is taken from it, it has a stranger's share, and each push passes the ledger of promise 2.
The audit's `builders` run with seed 150488207 had 7 misses of this kind, and now has none of any kind (measured). The tests are `builders_that_are_cut_off_together_share_their_votes`, and those in `net`'s `tests/fellows.rs`.

*Cost.* A new kind of packet, which older nodes drop. Each builder asks each node that it calls every 4 s, and is sent up to 832 bytes; and it sends each fellow a hello a second. **A builder's address is no longer known only to the roster:**
any stranger can learn it, unless the builder sets `meet_others = false` ([since made the default](../api-answers.md#addresses-of-builders)) or every node names it. [SECURITY.md](../../SECURITY.md#known-weak-spots) has that, and what a hostile node can do with a false address.
A tester cut 2 to 4 builders off from 1 to 24 real nodes, and no vote was missed in 48 lightly loaded slots. False addresses, junk, merges and forgeries caused no crash or false count. Heavier loads and overlaps gave bugs [76](76-pushes-to-fellows-flood.md) and [77](77-two-cut-off-builders.md) (all measured).

**What is left.**
- Merges, overlapping batches, large networks and a builder behind another are now [bug 800](800-no-merge-crossed-a-builder.md), and the default and restarts [bug 801](801-builders-never-met.md).
- Builders that no node has made known to each other: [no fix](no-fix.md) if one has never reached the roster. `known_issue_54_a_builder_that_never_reached_the_roster_meets_another`.
- Unnamed builders share only what the strangers' share holds: four share 1,000 singles in time, but eight lose over a third of 2,000 (measured).

**Attacked.** A tester ran 32 split slots on 4 and 6 real nodes, with 1 or 6 builders as the only link, and none missed. But only four strangers were heard as go-betweens, and those that had been one a slot before took the places: with 8 builders,
7 of 8 such slots lost votes (measured). Now as many are heard as a node has places for, and the last to speak is asked first. The test is `builders_that_were_go_betweens_a_slot_before_do_not_keep_out_the_one_that_still_is`. No hostile stranger was run.

A second tester reran that script, which is whole in 21 of 21 slots with 8 and 16 builders (measured).

A third let two of 14 real nodes, in rows of four, reach the rest only through a builder, with round trips of 120 ms. The two ended without some singles in 11 of 16 slots, with and without the rule that was tried for [bug 347](347-a-builder-drowns-as-a-false-go-between.md) (measured). That was [bug 348](348-a-builders-links-run-out-of-answers.md), and tracing it found [349](349-a-whole-column-behind-a-builder.md). That script now loses no vote in 16 slots (measured).
