# 93. A node with another head, file or release denied votes that it knew it could not check

**Partly open:** see what is left, at the end.

**Found by** three testers apart from each other: of the core, of clients, and of the operator's tools.

**How it showed.** One node's chain client was a block behind. Its peers sent it their votes, and it answered "did not vote". With `--watch-epochs` it passed keys that were live elsewhere, and they
**signed two values in every slot**. The same happened, with one value, while half of a network had another network file or release, although the node logged that in those very slots.

**Cause.** The kind of [bug 1](01-did-not-vote.md). Votes for an unknown value were set aside and dropped with no trace, and a peer that disagreed counted as one that is down.

**Fix.** The core says whose votes a roster peer has sent for a value that it does not know. Unless such a vote is counted after all, `liveness`, `voted` and `votes` say that they do not know of that validator,
and the epoch does not count towards its watch. If they are over a third of the slot's votes, the node is likely on a fork of its own, and the whole slot is not witnessed. We go by the validator below that,
since a few votes for a stray head are usual on a real chain, and must not hold up everybody's watch.

A roster node that has shown another file or release is known to be running. So nothing is denied of its validators until it answers again, or has not shown that for 64 slots. The log and `doctor` now name a difference of releases.

**Tests.** `a_node_with_another_head_does_not_deny_the_votes_that_it_cannot_check` and `nothing_is_denied_of_the_validators_of_a_node_that_runs_with_another_network_file`. Both also require a plain "no" for an idle validator.
In the tester's script the watched keys now never sign.

**Cost.** A hostile roster peer can keep a watch waiting, by naming votes for a value that does not exist. That is the safe side. Strangers cannot.

**Attacked.** A tester of the node found that validators with no operator were still denied, as all are with `--homes index`: the watch passed, and the keys signed in two places, in 2 of 2 runs (measured). Such a validator may
run on any node, so nothing is now denied of it while any roster node has another file or release. One such node thus holds up all their watches. The test is
`nothing_is_denied_of_validators_with_no_operator_while_a_node_runs_with_another_network_file`, and in the tester's script the watched keys now never sign.

The same tester found that whether a node is sent a small fork's vote is chance, slot by slot. A watch skipped only the epochs in which it was, and passed on the others: 5 of 12 keys then signed two values a slot, among 24 nodes of which
4 had another head. Now one such vote leaves a doubt of that validator for 8 epochs, and 64 slots at least, or until a vote of it is counted. `liveness`, `voted` and `votes` say that they do not know meanwhile, so a key whose last vote
was for a stray head is watched that much longer. None of the 12 then passed (measured, one run). The test is `a_validator_that_was_heard_on_another_fork_is_not_denied_in_later_slots`.

**What is left.** The first two each have a test named `known_issue_93_...`.
- A small fork's votes may never be sent to the watching node. With one of eight roster nodes on a stray head, 2 of 8 keys that builders watched still passed and signed two values, where all 8 had (measured, one run).
  Left to try: doubt all validators of an operator once one has an unchecked vote, and have mergers pass on whose votes they could not check.
- A key that has an operator, and runs on another node that has another file, is still denied. To deny nothing at all meanwhile would mend that, and let one stale node hold up every watch.
- A node that has missed the file which added others to the roster takes them for strangers, whose word it cannot trust. That belongs to bug 1.

**Attacked again.** A tester of these mends found two bugs in the doubts, on real processes. A reorg to a smaller committee killed a node that held unchecked votes, since their seats were looked up in the new one (`seats_that_a_reorg_has_taken_away_are_nobodys`).
And a head that came late reopened a doubt that had ended (`a_vote_that_was_counted_after_all_is_not_unchecked`). Both are mended. Another network file gave 503 in 18 of 18 answers, and a doubt ended after exactly 64 slots (measured).
By reading, a reorg in mid-slot puts the wrong validators in doubt, and a restart forgets all doubts. A slot for which the node's own feed gives no head puts all its voters in doubt, until their next vote.
