# 93. A node with another head, file or release denied votes that it knew it could not check

**Partly open:** a stranger whose proofs do not arrive is still unseen. Rule 18's words, below, have been replaced by [asking the other nodes](../asking-who-voted.md). Their tests, which are named below, gave way to `a_node_that_is_sent_no_vote_of_a_small_fork_learns_of_it_by_asking_and_again_after_a_restart` and `no_node_denies_a_vote_on_the_fork_of_a_node_that_it_never_deals_with`.

**Found by** three testers apart from each other: of the core, of clients, and of the operator's tools.

**How it showed.** One node's chain client was a block behind. Its peers sent it their votes, and it answered "did not vote". With `--watch-epochs` it passed keys that were live elsewhere, and they
**signed two values in every slot**. The same happened, with one value, while half of a network had another network file or release, although the node logged that in those very slots.

**Cause.** The kind of [bug 1](01-did-not-vote.md). Votes for an unknown value were set aside and dropped with no trace, and a peer that disagreed counted as one that is down.

**Fix.** The core says whose votes a roster peer has sent for a value that it does not know. Unless such a vote is counted after all, `liveness`, `voted` and `votes` say that they do not know of that validator,
and the epoch does not count towards its watch. If they are over a third of the slot's votes, the node is likely on a fork of its own, and the whole slot is not witnessed. We go by the validator below that,
since a few votes for a stray head are usual on a real chain, and must not hold up everybody's watch.

A roster node that has shown another file or release is known to be running. So nothing is denied of its validators until it answers again, or has not shown that for 64 slots. The log and `doctor` now name a difference of releases.

**Tests.** `a_node_with_another_head_does_not_deny_the_votes_that_it_cannot_check` and `nothing_is_denied_of_the_validators_of_a_node_that_runs_with_another_network_file`. Both also require a plain "no" for an idle validator, the second once that file is mended.
In the tester's script the watched keys now never sign.

**Cost.** A hostile roster peer can keep a watch waiting, by naming votes for a value that does not exist. That is the safe side. Strangers cannot.

**Attacked.** A tester of the node found that validators with no operator were still denied, as all are with `--homes index`: the watch passed, and the keys signed in two places, in 2 of 2 runs (measured). Such a validator may
run on any node, so nothing is now denied of it while any roster node has another file or release. One such node thus holds up all their watches. The test is
`nothing_is_denied_of_validators_with_no_operator_while_a_node_runs_with_another_network_file`, and in the tester's script the watched keys now never sign.

The same tester found that whether a node is sent a small fork's vote is chance, slot by slot. A watch skipped only the epochs in which it was, and passed on the others: 5 of 12 keys then signed two values a slot, among 24 nodes of which
4 had another head. Now one such vote leaves a doubt of that validator for 8 epochs, and 64 slots at least, or until a vote of it is counted. `liveness`, `voted` and `votes` say that they do not know meanwhile, so a key whose last vote
was for a stray head is watched that much longer. None of the 12 then passed (measured, one run). The test is `a_validator_that_was_heard_on_another_fork_is_not_denied_in_later_slots`.

That left a small fork whose votes the watching node is never sent: 2 of 8 keys that builders watched still signed two values (measured). It also left a key that runs away from its operator, on a node with another file.

**Attacked again.** A tester of these mends found two bugs in the doubts, on real processes. A reorg to a smaller committee killed a node that held unchecked votes, since their seats were looked up in the new one (`seats_that_a_reorg_has_taken_away_are_nobodys`).
And a head that came late reopened a doubt that had ended (`a_vote_that_was_counted_after_all_is_not_unchecked`). Both are mended. Another network file gave 503 in 18 of 18 answers, and a doubt ended after exactly 64 slots (measured).
By reading, a reorg in mid-slot puts the wrong validators in doubt, and a restart forgets all doubts. A slot for which the node's own feed gives no head puts all its voters in doubt, until their next vote.

**Mended at the root.** Three rules replace the special cases.
- *Word of such votes takes their own way* (rule 18 of [the protocol](../../docs/protocol.md)). After the deadline, a merger tells its column whose votes it still cannot check, and each tells its followers, builders included.
  So every node learns in every slot, and one that restarts on any disk learns again. It takes the word of roster nodes and named guests only. In the tester's scripts no key is now denied or signs twice: 0 of 80 and 0 of 120 answers (measured, one run each).
- *Nothing is denied of any key* while a roster node runs with another file, release or committees. A node now notes that at the first such packet, and not up to 4 s later when it learns what differs. Mergers tell their builders.
- *A reorg* turns the unchecked seats into validators before they change hands.

The tests are those of `forks.rs`, `a_node_that_is_sent_no_vote_of_a_small_fork_is_told_of_it_and_again_after_a_restart`, `a_key_on_a_spare_with_another_network_file_is_not_denied_nor_after_a_restart` and
`a_reorg_leaves_the_doubt_with_those_who_had_the_seats_before_it`. Those three fail without their rules, and so do the two tests of the paragraph above. The tester's script for the crash now passes.

**What that costs.** One stale roster node holds up every watch, until it is mended, has been stopped for 64 slots, or is off the roster. The log names it. A builder then waits out a doubt as well. A hostile roster node or named guest
can hold up all watches with one frame to each committee's merger, where it took one to each node. While a committee has unchecked votes, each of its mergers sends up to three more frames to each follower, and the source's
gatherers as many to the column (calculated). With none, nothing is sent. The wire format is the same, so the release before takes that word for an offer, and may call the vote delivered.

**That left strangers.** A key that voted through a node off the roster was still denied, if that node had another file, or was on a fork of its own and no merger had named it.
We built the rule without its exception for strangers. Then one frame from anybody puts a whole committee in doubt at every node, and `nothing_is_passed_on_of_votes_that_are_counted_or_that_a_stranger_has_made_up` fails.
To check the signature is no help, since a frame has only the value's root, which hides the slot, so any old vote would do.

**Attacked once more**, by a tester who did not write the fix, on real processes (measured, as a rule one run of each case). One node of nine got a single vote for a head that no other knew, at seven moments from 0.2 to 0.8 of the slot. The other eight and a builder said that they did not know, in all 63 answers. With two heads that all knew, an idle validator still got a plain "no".

**Strangers now prove their votes.** A node that may be a stranger sends those of its own votes that no peer has shown to three roster nodes, with the whole value and the validators' indices, in [a packet of its own](../../docs/inquiries.md#proofs).
That is read whatever its sender's file or committees are, which a new item in a frame would not be, and older releases drop it in silence. A node that finds it true, and of this slot or the last, tells its row's mergers, and rule 18 does the rest.
A roster node that nobody answers sends proofs too, since the others' file may not have it. So does one that lacks a quorum ([bug 329](329-two-nodes-off-the-roster.md)). That mends a part of [bug 1](01-did-not-vote.md).

The tests are `a_vote_on_a_fork_that_no_roster_peer_sends_is_not_denied` and `a_node_that_missed_the_file_which_added_another_does_not_deny_its_votes`, which were expected failures, `a_key_on_a_stranger_with_another_network_file_is_not_denied_nor_after_a_restart`,
`a_stranger_that_proves_counted_votes_or_false_ones_holds_up_no_watch` and `every_node_is_told_in_the_same_slot_of_votes_of_which_one_node_has_proof`.

**What that costs.** A new kind of packet. Frames and their version are the same, and nothing is sent while votes are shown and over two thirds of the roster is in reach. Checks of proofs take up to 2% of a core, beside the strangers' 2%, and none of the checker's turns.
A key whose last vote through a stranger was lost is watched for up to 10 epochs more, or 66 slots. Proven votes count as unchecked ones, so where they are over a third of a slot's, as when nobody else votes, all watches wait.

**Attacked.** (By a tester of the node, on real processes; measured, one run each unless said.) Keyless strangers sent each of three nodes and a builder about 3,000 false, replayed and malformed proofs (many were dropped as over their share): no node ended, all 720 answers were right, and each node used under 3% of a core and grew by 2 MB at most. Floods from four new identities a second did not keep out a named guest's proofs, and a true proof at one of 16 nodes put the key in doubt at all, and at a builder, in the same slot.
But *two* nodes that the others' roster lacks answered each other and proved nothing, so a watch passed their keys ([bug 329](329-two-nodes-off-the-roster.md), 4 of 4 runs), and proven keys hid as many missing votes from bug 180's rule ([bug 331](331-doubts-hide-missing-votes.md)).
Further: healthy builders sent no proof in 119 slots. A stranger with 2,000 keys had all of 100 sampled keys in doubt from its second slot; in its first about 85 were denied (3 runs), which fits the stated limit on singles. With 4 slots an epoch, a proof sent in a drawn slot was at times not in force until the next epoch, as when the key's seat here has passed. Rosters over 16 were only read.

**Two leads of that tester,** by reading, are mended. One index that the receiver's registry lacked made a whole proof false; now only the single or batch with that index is left out, which
`a_proof_holds_only_if_all_whom_it_names_have_signed_and_is_not_checked_if_all_are_counted` checks. And strangers could fill the queue of proofs against a named guest, who now always has its 16 places (no test; three floods had not filled it).
A stale proof still uses its own sender's turn.

**What is left** has [no fix](no-fix.md#where-no-node-can-know): a stranger whose proofs do not arrive. Our own limits add two cases. Of over about 330 unconfirmed singles in a slot, a random part is proved each time, so such a node's keys
are in doubt only after some slots. A batch of over 9,500 keys fits no packet.

**Members need no stranger's place.** A node whose signer has an active validator now [proves that key](../members.md), so its proofs arrive although the strangers' places are full. The expected failure has become
`a_member_s_vote_on_a_fork_is_not_denied_where_strangers_find_no_place`. The rest is a [limit](../../docs/limits.md#watching-for-a-key-that-votes-elsewhere).
