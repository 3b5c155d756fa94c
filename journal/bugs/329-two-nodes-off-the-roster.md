# 329. Two nodes that the others' roster lacked sent no proofs, and a watch passed their keys

**Partly open:** see the end.

**Found by** a tester of the fix of [bug 93](93-votes-that-cannot-be-checked.md), on real processes.

**How it showed.** Two nodes had been added in a file that only they had, or taken off in one that only they lacked. The other four said "not live" of the keys that voted there. A watch passed after 4 or 5 slots, and
**both places signed in every slot** (4 of 4 runs, measured). One such node alone was covered.

**Cause.** A roster node sent proofs only if nobody answered it, and only of votes that nobody had shown. The two answered each other, and showed each other's votes.

**Fix.** A node or builder that lacked a quorum in the last slot, or finds a third of those that it tries silent in this one, proves all its own votes, shown or not, to three roster nodes that do not answer it.

**Test.** `two_nodes_that_the_others_roster_lacks_prove_their_votes_though_they_answer_each_other`. It fails without the fix. In the tester's script the keys now stay watched, and 56 of 56 answers are a 503, for added nodes and for removed ones (measured).

**Cost.** In an ordinary split, or with a third of the roster down, each node without a quorum sends up to 32 KiB to each of three nodes, twice a slot and at low priority (calculated). A node ignores proofs from its own roster.

**Attacked.** Another tester read the fix, and reran the first script with two added nodes, two removed ones, and one with a builder: all 84 answers were a 503. In an even split of four nodes with a voting builder, and then with one node down, no vote was denied,
and idle keys were known again in the first slot after the heal. A healthy network with two builders sent no proof in 10 slots (all measured, one run each). No large roster was run.

**What is left.** Nodes that are over two thirds of their own roster have a quorum, and take the rest for down. They prove nothing, so the rest still denies their keys, if none of it has the new file.
To cover that, every node would have to send proofs to each dead peer in every slot. We did not try it. `known_issue_329_nodes_that_are_most_of_their_own_roster_prove_their_votes` shows it.
