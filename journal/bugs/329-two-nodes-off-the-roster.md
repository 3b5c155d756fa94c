# 329. Two nodes that the others' roster lacked sent no proofs, and a watch passed their keys

**Found by** a tester of the fix of [bug 93](93-votes-that-cannot-be-checked.md), on real processes.

**How it showed.** Two nodes had been added in a file that only they had, or taken off in one that only they lacked. The other four said "not live" of the keys that voted there. A watch passed after 4 or 5 slots, and
**both places signed in every slot** (4 of 4 runs, measured). One such node alone was covered.

**Cause.** A roster node sent proofs only if nobody answered it, and only of votes that nobody had shown. The two answered each other, and showed each other's votes.

**Fix.** A node or builder that lacked a quorum in the last slot, or finds a third of those that it tries silent in this one, proves all its own votes, shown or not, to three roster nodes that do not answer it.

**Test.** `two_nodes_that_the_others_roster_lacks_prove_their_votes_though_they_answer_each_other`. It fails without the fix. In the tester's script the keys now stay watched, and 56 of 56 answers are a 503, for added nodes and for removed ones (measured).

**Cost.** In an ordinary split, or with a third of the roster down, each node without a quorum sends up to 32 KiB to each of three nodes, twice a slot and at low priority (calculated). A node ignores proofs from its own roster.

**Attacked.** Another tester read the fix, and reran the first script with two added nodes, two removed ones, and one with a builder: all 84 answers were a 503. In an even split of four nodes with a voting builder, and then with one node down, no vote was denied,
and idle keys were known again in the first slot after the heal. A healthy network with two builders sent no proof in 10 slots (all measured, one run each). No large roster was run.

**That left** nodes that are over two thirds of their own roster. They have a quorum, took the rest for down, and proved nothing.

**Mended again.** A quorum no longer excuses a node. It proves its votes to three of the roster nodes that have left it unanswered in this slot, and without a quorum also to those that it has not tried.
`nodes_that_are_most_of_their_own_roster_prove_their_votes` was the expected failure, and fails without this.

**What that costs.** Little goes to a node that is down, since a proof waits for the answer to a hello: four hellos a second to each that was chosen. One that answers hellos and no frame is sent up to 32 KiB twice a slot by each node that chose it (calculated).
The larger side now learns that the rest runs with another file, so its own watches wait until that is mended.
In a large roster a node tries only a sample, and chooses among the dead too, so the first proof can take some slots. That is [a stranger whose proofs do not arrive](no-fix.md#where-no-node-can-know). No large roster was run.

**Attacked again,** by a tester who did not write that mend, on real processes (measured). Islands of 7 to 21 nodes ran beside 1 to 3 with an older file, some with dead nodes to waste proofs on. In seven runs of 18 slots no vote was denied and no watch passed, where the old program signed with 10 keys twice.
With one of six nodes dead and two strangers proving 200 keys a slot, a node used 1.4% of a core for 1.2%, and idle keys got 50 of 50 plain answers. Forged proofs were not tried.
