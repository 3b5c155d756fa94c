# 316. A node called its own validators' duties missed while they voted under another network file

**Who found it.** A tester of the operator's tools, on real processes.

**How it showed.** A roster edit gave node 3's validators to node 0, and node 3, which had their keys, lacked the new file. Node 0 said `missed` and `no_vote`, advised checking that their signer runs, and called its aggregates witnessed (measured).
A tester of the core found the same of a validator that voted through a spare node, for a head that its own node did not know.
Its operator might well have started those keys a second time. Its `liveness` did give a 503.

**Cause.** What `liveness` knows of roster nodes with another file, and of keys that vote on another fork, was not asked for the node's own validators, nor for `witnessed`.

**Fix.** Such a duty is `unknown` and `not_witnessed` for every reader, with the advice to start no second signer. It still counts as a missed duty in the metrics, since this network lacks the vote.
`witnessed` is false, also on the disk, while a roster node runs with another file, release or committees.

**Test.** `nothing_is_denied_of_the_validators_of_a_node_that_runs_with_another_network_file`, which now asks for all that. The tester's case says `unknown`, and `witnessed` is false.

**Cost.** One roster node with a stale file makes every node's `witnessed` false until it is mended.

**Attacked,** by a tester who did not write the fix, on real processes (measured). The first case says `unknown`, and `witnessed` is false on both paths at an operator, at a roster node with no validators and at a builder.
An own key that was awaited at another node was still called `missed`. That is [bug 338](338-missed-while-awaited.md).
Another tester found that an ordinary reorg's slot is now often not witnessed, though all its votes were counted: 6 of 6 in one run on several nodes, for none before. That is probably this rule.
