# Where no fix is possible

## Delivery

The promise covers any two honest nodes that reach each other "directly or through honest nodes". These cases are within its words, so the checker calls
them misses, and each has a test that is expected to fail. We argue that no change to the protocol mends them.

**A long line.** Nine nodes stand in a line, and each reaches only its neighbours, with round trips of 380 ms. All are above the minimum. A vote that is cast
at one end just before one-third slot needs eight hops of 190 ms, which is 1,520 ms, and the promise allows 1,333. Today's core now and then fails on much shorter
lines too, and that is bug 49. The test is `known_issue_49_votes_cross_a_line_of_nine`.

**A merge behind a builder** was listed here, since the counting promise lets no merge come from a builder. That argument was wrong: it took the link for the sender.
A builder can pass on a packet that a roster node has sealed for another, and [now does](800-no-merge-crossed-a-builder.md).

**A merge that only a builder holds.** Its supplier sent it a late total and died, and so did every other holder of those votes. The packet was sealed for the builder, so to anyone else it is the builder's own merge, which the counting promise refuses.
The test is `known_issue_723_a_late_sum_that_only_a_builder_was_sent_arrives_everywhere`.

**A builder that has never reached the roster.** It starts behind a cut, with the network file and nothing else, and another builder is on its side. The file has no builder's address, and
nobody who knows of either builder has heard of the other. Each gets the same packets as if the other were at any other address, or were not there, so only a search of all addresses could find it.
An address in its settings would do, but that is the operator's knowledge and not the protocol's. A builder that restarts behind the cut [remembers its fellows](801-builders-never-met.md).
The test is `known_issue_54_a_builder_that_never_reached_the_roster_meets_another`.

**A censoring fifth.** A censor answers as an honest node does, and only leaves votes out. A node cannot tell whom to ask, and has time and bandwidth for only some of 2,500 peers,
so there is always a chance that all whom it asks lack the vote or keep it back. That excuses a small rate of misses. It does not excuse the 1 in 5 of [bug 60](60-censoring-fifth.md), which is only partly mended.
The test is `known_issue_60_a_censoring_fifth_causes_no_miss`.

## Where no node can know

For bugs 1 and 180 these arguments proved too much. [Asking](../asking-who-voted.md) has mended both but for one limit, and their expected failures are gone.

**A node that is cut off, or down** ([bug 1](01-did-not-vote.md)). Take four nodes, and two runs. In one, node 0 has crashed. In the other, it runs and signs, and all its packets are lost. The other three get the same
bytes at the same times in both, so they give the same answer about its keys. If that is "I don't know", then one crashed node stops every watch in the network, since a second copy of any key could be there.
If it is "did not vote", it is wrong in the second run. We tried three ways round that.
- Refuse only for the keys whose operator is the missing node. But a dead machine is the usual reason for starting keys elsewhere, so their owners would have to turn the watch off. We do this only for a whole row.
- Have a signer stop while its node is cut off. That loses votes which the promises owe to its side, and binds no other client.
- Ask the chain. The watch does that beside a beacon chain, and so sees such votes if they reach it.

So only the line can be moved. We draw it where the chain does, at a third, and [wait for any node of a small roster, and any of a large one that has only lately fallen silent](940-denied-behind-a-cut.md).

**The head's parent** ([bug 163](163-head-after-a-restart-or-reorg.md)). An external chain tells a node only values. If it names blocks 1, 2 and 3 in three slots, those are the same bytes whether 3 builds on 2 or has orphaned it,
and whether 3 is of the third slot or came late in the second. Any parent or slot that the node gives is wrong in one of these, unless it never gives any, and `headers/head` must have a slot. Only the chain's own client can say.

**A stranger whose proofs do not arrive** ([bug 93](93-votes-that-cannot-be-checked.md)). A stranger's word is not taken, or anybody's junk would hold up every watch for good, so it must prove its votes. The promises give all strangers
one fixed share, and others can take all of it. To a node at which it finds no place, a stranger is as one that is cut off. A [member](../members.md) needs no such place, so that is left only for a node without Sealcast's signer.
So is any node whose clock is over 2 s out, since its packets cannot be told from replays. One with another genesis time or slot length votes in other slots than ours, and anybody can repeat such a vote.
An older release sends no proof. A proof that comes after its slot has ended cannot undo an answer that was given, and holds from the validator's next duty on.

**A key's first vote in a slot's last moments** ([bug 180](180-denied-while-behind.md)). In one run a key is idle. In the other it votes a millisecond before the slot ends, at a node 50 ms away, and has never been late before.
A node that is asked as the slot ends has been sent the same in both, and in the first a watch must get its "no". To hold back every "no" until word of the ended slot has crossed the network would narrow that to lost words.
We did not build it: it would delay or refuse all answers of every healthy network, and a client that asks within the slot can be told only what has happened so far.

**Peers that keep votes back, and a lucky sample** (bugs 1 and [10](10-readiness.md)). Peers that say that they hold nothing send the same bytes as honest ones on a network where nobody has voted, and there a node must become ready and a watch must pass.
And a node of 2,500 can ask only some, so one that it did not ask may be cut off, or be the only honest one. The tests are `known_issue_10_a_node_that_asks_only_liars_is_not_ready` and `known_issue_10_a_node_finds_the_one_honest_peer_among_a_hundred`.

**The moment after a split heals** (bug 10). A node that restarts in a split must become ready, since its side is all that it is connected to. Until a packet has crossed, it has been sent the same whether or not the split has healed.
The test is `known_issue_10_a_node_is_not_ready_in_the_moment_after_a_split_heals`, and the other run is `a_node_is_ready_in_a_split_and_has_the_other_sides_votes_soon_after_it_heals`.

### A slot that a leap cut short

[Bug 50](50-clock-that-was-ahead.md). A node's clock leaps past the end of a slot in which it has exchanged votes, and then comes back. In one run the leap was wrong. In the other it was right, and the step back is wrong.
The clock reads the same in both, and the slot's aggregates have been served as final. To go on would, in the second, count votes after the end. The test is `known_issue_50_a_slot_that_a_leap_of_the_clock_cut_short_goes_on`.

### A copy of a running signer's folder

[Bug 311](311-a-moved-folder-is-not-a-removed-one.md). Someone reads the record. In one run that is a backup, and the signer must go on. In the other it is the first half of a move to another file system.
Until the removal, the folder is the same in both, and `mv` heeds no lock. So whatever the signer confirms meanwhile is not in the copy. From the removal on it confirms nothing.
That makes the copy an old disk, and no more: [imported history is also kept with the keys](../history-with-the-keys.md).

### What a node that is cut off serves

[Bug 95](95-ready-while-cut-off.md). In one run a node is cut off. In the other, all its peers have crashed, and what it holds is the whole slot. It hears nothing in both, and in both the delivery promise owes its readers every vote that reached it.
We built the refusal, and `a_node_that_loses_its_peers_is_not_ready_and_says_of_nobody_that_they_did_not_vote` fails with it. To refuse only an empty slot would keep that promise, but the promise check and the laboratory's checker
both demand a reading of every running node, and fail a run that lacks one. So the node answers, and says in the same reply that it did not witness the slot.

## More singles than the strangers' share holds

For singles this was wrong, and [bug 240](240-a-strangers-many-singles.md) is mended. It holds for the totals that strangers are sent ([bug 72](72-builders-starve-each-other.md)): all strangers together have a fixed share of each node,
and whatever that is, some number of them does not fit it by two-thirds slot. The test is `known_issue_72_as_many_strangers_as_a_node_has_places_for_get_eight_heads`.

## Votes that the signing promise costs

Each case has two pasts in which a signer sees exactly the same: the same disk, clock readings and replies. In one it may vote, and in the other that vote is slashable. Whatever the signer's rule, it acts alike in both.
The signing promise binds on an old or empty disk, "whatever its clock said at the start", so the vote is lost.

### A time that was ahead

Bugs [32](32-spare-whose-clock-is-ahead.md) and [45](45-clock-a-day-ahead.md). Some reading says that the time is an hour later than all the others do. In one past that reading is wrong. In the other it is the only right one:
the signer's machine and its beacon nodes share a slow clock, the beacon nodes take each block when their clock reaches it, and the disk has lost an hour of votes. So the signer must sign nothing up to its start plus that hour.

| a rule that would save the vote | the test in which it votes twice |
| --- | --- |
| Forget the reading once later ones go back on it | `a_true_report_bars_for_good_whatever_the_feed_says_next` |
| The same, only where the signer's own clock went back with it | `a_leap_of_clock_and_feed_may_have_been_their_one_true_moment` |
| Disregard a spare's `Date` that is epochs past its own head, while that head keeps step with our clock | `a_spares_date_that_is_an_hour_ahead_of_all_else_may_be_the_true_time` |

Each of the three was built and run. A majority of clocks is no help, since all but one agree in both pasts, and nor is asking peers, since those that can be reached may share the clock.
A restart ends the bar, because a new life has not seen the reading. So the operator, who can find out the true time, decides which past it was.

### A spare's slow answer

Bug [282](282-a-spares-slow-answer.md). A spare takes 7 s over its first answer, whose `Date` fits our clock as it arrives. Its next is prompt, and fits too. In one past all clocks are right, and the question was slow on its way there.
In the other the answer was slow on its way back, and was the only true one: all other clocks are 7 s slow, and the spare's has since been put back to theirs, or a proxy has turned to another beacon node. This life then began a slot later than it seems, and the last one may have voted in that slot.
A signer that lets the prompt answer lift the bar was built, and votes twice in `a_spares_slow_first_answer_may_have_been_its_only_true_one`.

### A slot that came too early

This held only for posts without a nonce, and is [fixed](../peers-time.md).

Bug [89](89-a-slot-posted-too-early.md). An external chain posts a slot before the node's clock has reached it, and again once it has. In one past the first post was early. In the other it was on time, and the clock is slow, so the
second is old news. A signer takes the feed's first report for the present. If that were this slot, one that had just started on an old disk would go on to sign slots that its last life had signed through another node.
The node cannot know which of the signers that ask it have just started.

### Posts that are all late

This held only for posts without a nonce, and is [fixed](../peers-time.md).

Bug [150](150-first-report-read-late.md). Here it is the signature that cannot be saved. An external chain posts its slots unasked. In one past all clocks are right, every post is on time, and a signer starts on an empty disk in slot S.
It must vote at some time, say in slot S + k. In the other, every post reaches the node k slots late, the clocks of node and signer are slow by as much, and the last life has voted in S + k, through a node that had its posts on time.
The disk, every reading of a clock, and every post with its time of arrival are the same in both. So a signer that ever votes in the first past votes twice in the second. Waiting longer only changes k.

A time written in the post is as late as the post. Peers are no help, since those that can be reached may share the clock and the delay.
Only an answer to something that this life has said bounds a delay, and nothing in the chain's calls depends on a reply of ours. A chain could be made to repeat a number from the node's last reply. That would close it,
but it would silence the validators of every chain client that is written to [today's calls](../../docs/guides/chain-team.md), and was not built.

The harm ends with the first post that comes as its slot begins, or once the signer's clock is right.

### A time that a node has not told yet

Bug [313](313-a-clients-vote-by-an-old-time.md). A signer apart has heard only slow clocks, and has lost its record. In one past all is as it seems. In the other, a node has since heard from a right clock.

- **That node has only just answered,** or its answer is still under way. It can learn the time as its answer leaves, so no rule closes the gap. We built one that asks anew for every signature, which narrows it from 100 ms to a round trip.
  Beside a spare that hangs, 4 to 17 of a client's 400 requests were then answered by two-thirds slot, where all had been (measured). And had the right clock spoken a moment later, the vote would be that of [bug 231](231-a-quick-answer-hides-a-late-one.md) under any rule.
- **It is silent, and another answers.** It sends what a dead spare sends. To wait for it would let any one dead node silence the signer for good.
- **All are silent.** Here the signer refuses, so in the first past a client loses its vote or block. Nor can it stop waiting for nodes that hang: it would either sign by the old time, which we built and which voted twice,
  or refuse what a node that is about to come back would have let it sign.

### An export that covers keys which have left

Bug [100](100-export-silences-keys-that-left.md). A key has moved from signer A to signer B, where it votes from source 6. Later A is exported, and B imports the file. In one past the key never went back. In the other it
did, while B had lost its chain; A signed 10 to 11; and A's disk was then put back to before. A's disk, the file and all that B has seen are the same in both. In the second, B's next vote from source 6 surrounds A's.
So the file must cover the key until now, and B must obey it. We built the other choice, and it [cast that vote](100-export-silences-keys-that-left.md).

### Signers that all restart together

Bug [244](244-upgrading-together.md). Every signer starts anew, and the chain's source is still 3. In one past nothing more was signed. In the other, a fork that is now out of sight justified 4, these keys voted from it, and
their disks were put back. A vote from 3 would surround that one. So they wait for the chain, which waits for them, until their operators say which past it was.

### A crash before the slot's vote

Bug [39](39-restart-within-a-slot.md). Take the disk of a moment in slot H before the vote. In one past, the signer crashes then. In the other, H's block is a reorg that gives key v a duty in H; v votes; the signer crashes;
that disk is put back; and the chain returns to the first fork. If the next life does v's later duty in that epoch, it votes twice in the second past. That holds of every key, since a reorg can give any of them that duty.

Asking the network does not help, since the vote may have reached only nodes that are cut off. Nor does a further write before such a vote, since the old disk lacks that too.
Only never casting it rules the second past out, and that loses v's vote in a reorg with no crash at all.
