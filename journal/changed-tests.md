# Were the changed tests as strict as before?

When a test or a checker changed while [the bugs](bugs/README.md) were mended, a second reader who had not written the change judged it. The questions were
whether any run passes now that failed at `2a7fa1c`, and whether a limit, timing, workload or seed changed without the old test being wrong.
Earlier changes are judged in [checking-from-outside](checking-from-outside.md).

## The checker, the simulator and CI

| what changed | why | verdict |
| --- | --- | --- |
| An attacker's validator is excused only if honest nodes met a conflict of its own | The promise excuses dishonest validators, and not every key of a hostile node | Stricter. `delivered` and `late_spread` still cover all that they did |
| `excuses.rs` replaces `an_attackers_votes_are_not_owed` | That test demanded the old, wider excuse | Stricter: the same story must now fail, and each kind of conflict has a case on both sides |
| New clauses `delivered_from_attackers` and `late_delivered`. Older tests and the planted bugs' controls let them pass (`Clause::KNOWN_ISSUES`, `passes`, `assert_held`, `hosts.rs`, the list for `subnets`) | Bugs 61 and 55 are open | As strict: neither was judged before, any other clause or limit still fails those tests, and a user's run exits with 1. **But no test would notice either bug growing worse** |
| Eleven of the checker's planted tests expect other clauses or counts | The new clauses break in their stories too | As strict. Each still demands the exact list of broken clauses |
| A vote from a node below the minimum is owed once a fit node has it | The promise excuses only votes that such nodes alone hold | Stricter |
| A run with an attack and no fault may use the excuse for overlaps | Votes whose signer is on a hostile node are now owed, and no honest signer can split those | Sound. The excuse leaves out every vote whose signer is connected, and without a fault that is all that was owed before. With it and without it, seeds 1000 to 1999 differ once, in the new clause (simulated) |
| New clause `something_owed`, which random seeds may break | A run that owed nothing passed | Stricter, but **it was wrong** where all votes are planned to be late: those are owed, and the control `lost-votes` failed. Mended |
| The network of one node lost its late operator | It broke `something_owed` | The old workload was not wrong, and is **restored** beside the new one |
| A simulated node is read by the clock (`readings.rs`) | A real node answers from its history after its core has ended a slot, and a client does not wait for a slow core | Right in kind, but **too wide**: an idle core that never ended a slot no longer broke `complete`. Now only a core that is still at work is read early. The planted bug `slot-is-never-handed-over` breaks that clause only with this, though it broke others before |
| No reading is demanded at the deadline of a node whose clock is out (`clients.rs`) | A node whose clock leapt over the deadline must say that it does not know the slot (bug 8) | Right for a leap, but **too wide**: a clock that is steadily 300 ms out was excused too. Now it must step in that slot, or be out by more than a third of one |
| A simulated signer with no sync on record breaks `durable`; readiness covers attackers' votes; an empty range of seeds is refused | Each passed without being judged | Stricter |
| `no_variant_breaks_a_promise...` and `the_shipped_signer...` demand delivery too | | Stricter |
| CI's step `simulated` is part of `long` | CI had left that step out | Stricter. All six scenarios run with their own seeds and prices. `box-128-attacks` may break `delivered`, as known issue 59 |
| `known_issues.rs` | The open bugs | All 16 ran and failed for their stated reason. One with several cases fails CI only once all of them pass. Two would have hidden any other broken clause, and no longer do |

The devnet's observer did not change.

## The audit

| what changed | why | verdict |
| --- | --- | --- |
| The excuse for overlaps in `delivery.py` | It covered all members of both batches if either went outside the group | Much stricter, but for one corner: two batches given to nodes of the group that were then both restarted. That is owed again |
| `digests_are_as_documented` | Since version 4 of the frames, a node that agrees says so | As strict. Silence now always fails, and marks for an equal digest pass only from a node that need not be ready. Two new plants show it |
| `votes_given_to_callers_count` reads the connected nodes if the node started in the slot and refuses it | It took a 503 for "not counted" | Sound. If that node is also alone, nothing can be judged |

## The planted bugs

The fixes hid three of them, and a control failed, so CI would have failed. [The identity's](bugs/19-identity-signatures.md) is told with its bug. The reader of the changes above made these.

| what changed | why | result |
| --- | --- | --- |
| The aimed forger deals all 15 forgeries out over its links, and `forge.toml` has 30 links for 27 | It sent the identity on every link, as that cost no ban. Since bug 19 it does, so most links were banned before their own forgery came, and `extra-seat` passed | `extra-seat` is caught again, and `single-with-many-seats` 16 times where it had sunk to once. The forger's own test now allows no second forgery on a link |
| `history-is-dropped-early` is caught by `complete`, and the new `history-is-emptied-early` by `over_frozen` | A slot that is gone used to read as empty, and is now refused (bug 8) | The first has the old edit, and the second the old clause and count |

The `wave` attacker also sends the identity to its twin, and is now banned there, so that half of it is weaker than it was. No test rests on what it achieves.

## What a node says of its slots

| what changed | why | verdict |
| --- | --- | --- |
| `clock_leap` requires an error for a slot that the clock leapt over | Its empty 200 was bug 8 | Sound. It takes any error, and `answers.rs` demands the 503 |
| It waits for the slot that it leapt into by `status`, not by `aggregates` | That slot may now be refused | As strict: `status` lists a slot only once it is prepared |
| It requires every vote, and not none, of a slot that a wrong clock had run and ended empty | The old line demanded a loss of votes | Stricter |
| `own_votes` requires `unknown` for `missed` at a node with no peers, and 14 or more `left_out` | The old answer was bug 1. A client's one vote is its validator's latest only until the next slot ends | Sound. All 16 must still be accounted for, and `missed` is still required while there are peers |

The reader of these changed three of the new tests in `answers.rs`, which a slow disk or a late signal could fail. Two wait for the node's first file before the vote that must be
written, and the pause takes the next slot if it came too late for the one that it aimed at. A third reader's verdict is [below](#the-second-readers-own-changes).

## Beside beacon nodes

| what changed | why | verdict |
| --- | --- | --- |
| Two tests of `forks.rs` replace `forks_are_added_and_moved_but_never_dropped_or_undone` | Its last line demanded that a date which has passed cannot be moved, which was bug 33 | Sound. The other four lines are kept with the same numbers, and that one is turned round |
| The unit tests of `feed.rs` moved to `feed/tests.rs` | The feed is now told who is followed, and a report says itself whether it was asked for at the deadline | As strict: every expectation is the same. The spare's block in one of them now builds on the followed node's, since voting for any block was bug 31, and a new test has the other case |

No other test of that area changed. Their reader found two ways in which the new stories of `test_faulty_beacon_nodes.py` could fail by chance. A process that a story's thread started
while pytest changed the environment failed with EFAULT, once in a real run, so each now gets a copy. And the story of the lag now waits until the node has heard its beacon node,
and asks what it did, as a third reader [confirmed](#the-second-readers-own-changes). Four copies of the file at once then passed on four cores, beside four busy loops (measured).

## The last changes to the core and the signer

Figures are simulated.

| what changed | why | verdict |
| --- | --- | --- |
| Seeds 3191 and 6354 moved from `EVER_FAILED` to `known_issue_52_seed_*` | They pass at `2a7fa1c` and fail now | **Two runs that had to pass no longer do.** Accepted: both fail by an open bug, a mend was tried, and the old code was no better. On 120 fresh seeds their shapes broke `delivered` 12 and 42 times then, and 14 and 19 times now; 2,000 fresh networks broke it 3 times then, and twice now. 3191 must still pass at the first round's prices, and each test fails CI once its seed passes |
| `known_issue_52_overlapping...` lost the cases that now pass | They are mended | Stricter for the six splits, which must now pass. Seed 149651 was left in no test, and has one again. It still breaks `late_delivered` (bug 55) |
| `a_rival_waits_for_its_check_until_half_the_slot_is_over` became two tests | The wait was a cause of bug 52 | Sound. The old story still demands that the signer is told, and sooner. The wait is still demanded where it remains |
| `safety/world.rs` offers an ended slot again only when it is far from its end | It mirrors the driver (bug 50) | Sound. The condition is the driver's and the core's, and no assertion changed |
| The planted bug `identity-signature` has two more edits | Two new guards hid it | Sound, by reading. It has the same run and clause, and the edits only switch those guards off |
| `history-is-dropped-early`, `history-is-emptied-early`, `slot-is-never-handed-over` and `forge.toml`, above | | Sound, by reading. The old edit and the old clause are each still demanded, and the forger has a link more for each new ban |
| The `alarm` and `wave` attackers are now banned for the identity | Bug 19 | No test got easier. No scenario, sweep or random seed uses them, and their own two tests look only at what they send. To be as strong as before they would need a false signature that is never checked: `wave` could stream singles for seats that its twin has seen, but `alarm` needs unseen seats, and those are checked. They are unchanged |
| `one_report_from_a_clock_that_is_ahead_costs_a_few_slots` became `known_issue_32_...` | To pass it, a signer must vote twice in a story that looks the same (bug 32) | The test was new since `2a7fa1c`, and its story and assertion are unchanged. The reader of the rows above made this change, and another checked it, below |

## The second readers' own changes

A reader who wrote none of these, and none of the fixes, judged them by reading only.

| what changed | verdict |
| --- | --- |
| `a_vote_that_was_confirmed_outlives_a_kill` and `ended_slots_are_served_after_a_restart...` wait for the node's first file | Sound. Each kill still follows its reply at once, and the count is still exact, with one vote more. The first no longer covers a new folder's very first vote. That one can be confirmed unwritten on a slow disk, as [bug 9](bugs/09-confirmed-votes-lost.md) says, so the old test demanded more than the node does |
| `a_node_that_was_paused_through_a_slot...` takes the next slot if its signal came late | Sound. On time it judges the same slot as before. When late, the old test judged a slot that the node had partly run. The new slot may then be unprepared, so such a run could miss the old bug, but cannot fail by it |
| `test_38_the_beacon_nodes_lag_is_passed_on` waits until the node has heard its beacon node | Stricter. The limits are the same, and now one reply must meet both, so the node's own lag cannot pass for the other's |
| `one_report_from_a_clock_that_is_ahead...` became `known_issue_32_...` | **A test that had to pass no longer does.** Accepted: what made it pass also voted twice, which a new test now forbids, and the README lists the cost. The story is the same, and only its last assertion has the expected message, so no other failure is hidden |
| `a_batcher_that_signed_two_memberships...` counts the dishonest again | Stricter than with no count. Its first count, 1, was wrong for its story. With 3 and 2, validator 23 is still owed where it signed nothing in conflict |
| `clients.rs` excuses a missing reading only if the clock may have leapt | Stricter: it is the former condition and one more, with a new case that must fail. Any step of a wrong clock before the deadline still excuses, even one too small to pass it |
| `readings.rs` reads early only a core that is at work | Stricter, in the same way. A core that is busy for ever would still be read |
| `something_owed` counts late votes where none was planned to be timely | Looser than its first form, and rightly, since those votes are owed. The clause is new since `2a7fa1c`, so no run passes that failed there. It asks that of each committee, so one that has only late votes satisfies it for the whole run. The old network of one node must pass again |
| `known_issue_65_...` shares its story with the new `a_false_batch_keeps_few_singles_out_of_a_cell` | As strict: the story and the limit are the same, and a lost vote fails both. The new limit, 975, lies between the figures with and without the fix |

## What a node answers and confirms

| what changed | why | verdict |
| --- | --- | --- |
| `votes_count_though_nothing_can_be_written` requires `not_saved`, where it required a 200 | That 200 was bug 9. The vote must still count, and a new test requires a 200 once a peer has it | Sound. The old line demanded the bug. A 200 now fails at once, and the count and the warning are still demanded |
| The two tests of a hung disk in `recent` have a peer that holds the vote | With none, the reply now has to wait. Their limits are the same | Sound. A reply waits for the disk before it heeds a peer, so each still fails if that wait is not cut short. With no peer, a new test allows only the first client to wait |
| `known_issue_01_a_node_that_a_split_leaves...` moved to `splits.rs` and must pass; so must the other former known issues of bugs 1, 9 and 10 | They are mended. `two_hostile_peers...` now requires all 360 votes, where it required as many as node 0 held | Stricter. The stories are the same. The split now also demands a 503, and is among the long tests, which CI runs |
| The tests of `recent` keep a digest of committees with each slot, and `tell` in `own_chain.rs` is in two parts | Bugs 90 and 93. No assertion changed | As strict |

## The signer's time

| what changed | why | verdict |
| --- | --- | --- |
| `a_day_that_clock_and_feed_leap_over_is_not_lost_when_they_come_back` became `..._to_the_next_life`, and its demand that the *same* life votes again became `known_issue_45_a_leap_of_clock_and_feed_needs_no_restart` | What met that demand voted twice ([bug 45](bugs/45-clock-a-day-ahead.md)) | **A demand that had to hold no longer does.** Accepted by a reader who did not write it: the demand was new since `2a7fa1c`, and a test now shows the double vote |
| `test_known_issue_35_...` must now pass | Bug 35 is mended | Stricter, with the same story and limits |
| In `orders.rs` every beacon node tells of its head when the time moves, not only the first | One new test lists two | As strict. Where one is listed, nobody hears the other |
| `backlog::it_is_bounded_in_age_bytes_and_number` takes its posts one at a time | The backlog gives them so (bug 83) | As strict. Its inputs and assertions are the same |
| Four planted bugs have new anchors | The feed's slot became a range (bug 35) | Sound, by reading. Each has the same fault, run and clause |

## Tests that failed by chance

[chance-failures](chance-failures.md) has the causes.

| what changed | why | verdict |
| --- | --- | --- |
| `on_a_chain_that_is_not_justifying_a_signer_waits_for_a_vouch...` stops justifying at the running slot, and not at one that it has read in the log | It could take back a source that had been voted on. It still waits for one slot of votes with a stale source, and all that follows is the same | Sound. The old test could take a source back, for which a refusal is right. Every refusal and vote is still demanded, with the same counts |
| `a_key_that_moves_to_and_fro...` waits for a seal in its first move to each node | It demands a seal from each node at the end, but could take the key away before every one. No assertion changed | Sound. The kills and their delays are as before. In two moves, a removal no longer races the first seal, and the later ones still do |
| A launcher beats before each record (bug 68) | It dated a host's loss of power too soon. No clause changed | Sound. A host still counts as dead from its last beat, and it was alive when it wrote a record |

## The rules of repair

| what changed | why | verdict |
| --- | --- | --- |
| `the_fewer_answer_the_more_are_tried` has 1 in 4 answer, where it had 1 in 8 | 1 in 8 is now a small side, which calls everyone (bug 57). A new test has that | **A workload changed,** and rightly: the old one asserted the old threshold. A smaller step must now show the same rise. `the_tenth_that_is_split_off_...` has both sides of the new threshold, though at 1 in 10 |
| `a_late_vote_is_kept_from_peers_until_its_wave` expects four gatherers, where it expected two | Bug 55 | As strict. The list is still exact, and nothing may leave before the wave |
| `requests_after_the_deadline_grow_rarer` is gone, for `each_round_asks_while_there_is_doubt` | It asserted a cause of bug 55 | Sound. It demanded the fault. Only the quotas now bound those requests |
| `known_issue_52_seed_6354_is_delivered` must pass at the first round's prices and fail at `quiet` ones, where it had to fail at both | It now passes at the former | A first form, which took a failure at either price, was **looser**, since no test kept the price at which it passes. This one does, as the reader asked |
| The former known issues of bugs 49, 53 and 65, the fuzzer's of 55, and seed 3191 must pass | They are mended | Stricter, with the same stories, seeds and limits |

## Fixes that were attacked

| what changed | why | verdict |
| --- | --- | --- |
| `what_an_export_presumes_of_a_key_that_had_left_binds_it_unless_it_signs_here` is gone | It demanded that an import pass over part of a file, which was slashable (bug 100). Two new tests demand the opposite, and what it wished for is `known_issue_100_...` | Sound. It came with the fix that is undone, and demanded what was slashable |

## The rest, since `f1aaf83`

A reader who wrote none of the changes went through every test, planted bug and checker that differs from that commit, and gave the verdicts from "What a node answers and confirms" on, by reading. These had no row.

| what changed | why | verdict |
| --- | --- | --- |
| `digests_are_as_documented` excuses an exchange during which the node gained votes, and asks again, four times at most | The digest that it called true was stale by then | **Looser in that one case,** where the old clause was wrong. The gain must be seen in a second reading, a reply is still demanded, and the fourth time is never excused. If the node refused the next reading, that slot had no exchange that counted; that is [now closed](#strictness-that-was-put-back) |
| `a_restarted_node_is_sent_the_votes_again` took `liveness` in place of a refused reading | A fix of bug 10 had made a lone node refuse | **Not sound, and undone.** The node was mended. The clause has its old demand, and four more cases |
| `cuts_and_evidence_keep_to_their_quota` connects its merger later | It found no case to judge | Sound. The limits and the frames are the same, and the change makes the attack land |
| The audit reads one more slot, keeps exit codes, reads two more items, and prepares and judges at a low priority | | As strict. Nodes and clients run as before |
| `orders.rs` waits for each head's event before it goes on, and demands that a new block tells the time (`3f14614`) | An event that came after the time had moved failed it by chance | Stricter. The orders and the check for slashable votes are the same, and a step that used to be skipped in silence now fails |
| `test_known_issue_66_...` must pass (`3f14614`) | Bug 66 is mended | Stricter, with the same story and limits |
| Two tests of the simulator's settle time have their builder back, beside the run without one (`6ecc7f3`) | It had been taken out | Stricter than at `f1aaf83`, but **not the test of `2a7fa1c`:** with the builder they go by the median, and not by the slowest node. They test the simulator, and no promise. [Three of the four old clauses are back](#strictness-that-was-put-back) |
| `a_flooded_node_stays_under_its_ceiling` demands that the flood takes 49%, for 45%, and the large signer's test has a run that must fail (`6ecc7f3`) | Both had lost strength | Stricter. At `2a7fa1c` it was over 50%, where a flood is now stopped (bug 22) |
| `known_issue_57_...tenth_is_cut_off` must pass, and a half split is the expected failure | That case is mended | Stricter, with the same scenario and seed |
| `committees_or_a_value_that_come_late...`, and the fuzzers, have more cases | Bugs 91 and 49 | Stricter. The old seeds draw what they did |
| The planted bug `repeats-answers` has a new anchor | Its line moved | The same fault, run and clause |
| Tests in `signer`, `history`, `slots`, `splits.rs` and the core's `times`, `pace` and `peers` follow new signatures, or share a story with a new test | | As strict. No value or assertion changed |
| `a_late_vote_that_was_confirmed_outlives_an_orderly_stop` and `nothing_is_denied_of_the_validators_of_a_node_that_runs_with_another_network_file` each share their steps with a new test | Bugs 93 and 94. No step, figure or assertion changed | As strict; see below |
| Three tests in `signer/src/remote/host.rs`, and `a_record_that_takes_into_the_next_slot_to_open_bars_no_more`, pass the time of asking | Bug 150. No step, figure or assertion changed | As strict, by another's reading |

## The last mends

A reader who wrote none of them judged these, by reading.

| what changed | verdict |
| --- | --- |
| `a_late_vote_that_was_confirmed_outlives_an_orderly_stop`, `nothing_is_denied_of_the_validators_of_a_node_that_runs_with_another_network_file` and the tests of two liars share their steps with new ones | As strict: the same slots, bounds and assertions |
| `known_issue_52_seed_6354_is_delivered` must pass at the first round's prices | Stricter |
| `lives.rs` and `notes.rs` ignore what `reassign` now returns (bug 154) | As strict: nothing else in them changed |

## Late votes, wrong clocks and ports

From here on, the verdicts are by a reader who wrote none of the changes, and went through every test, planted bug and checker that differs from `6c3294c`.

| what changed | why | verdict |
| --- | --- | --- |
| `known_issue_94_...` is replaced by `late_votes_that_were_confirmed_outlive_a_kill_of_their_source` | It had the embedded signer vote, which gets no 200. The new one has a client, kills the node when it would confirm, and tries a large network, a merger and four times | **Another story, and rightly.** The old one killed a node half a second after its own signer had voted. Nobody had been told that those votes were saved, and a node that stays down is connected to none. The new one kills sooner, at the receipt, in 16 cases. The old story is in no test, and is not mended |
| `known_issue_50_a_slot_in_which_...` must pass, at all nine nodes and in four cases. A leap that cuts a slot short is the new expected failure | Bug 50 | Stricter. Its first case is the old one, with the same times and count |
| The made-up network offers a slot that ended with votes again, as the driver does, and lets it end twice only if no peer had a part in it | Bug 50 | **Looser in that one case,** which is the fix: no slot with votes could end twice before. A peer's vote or receipt in it still fails the test. The ledger is kept across both runs, so the second end must hold all that the first did, and no forward may be repeated |
| `running_nodes_that_the_file_adds_...` also wants the other newcomer in `/eth/v1/node/peers` | Bug 203 | Stricter: one more step, at the end |
| `stop_between_two_waves` takes the signal, `vote_until` and `prepare_slot_with_ports` share their steps with new tests, and two helpers set a new field | No step, figure or assertion changed. A client's late vote now leaves before the stop, so the two tests of an orderly stop no longer need its wait | As strict about votes that got a 200, and a kill is now tried too. **But no test would now notice if the stop's wait were lost,** and the embedded signer's late votes still need it. That takes a test whose head comes between two waves |

## Beacon nodes and the Beacon API

| what changed | why | verdict |
| --- | --- | --- |
| `test_known_issue_155_...` must pass | Bug 155 is mended. The story is the same | Stricter, with the same story and slots |
| The last clause of `test_37_the_relay_turns_to_the_spare_on_a_servers_error` asks about epoch 99, and not 1 | Bug 155: the node now answers from the committees that it holds. It still demands the first beacon node's error where the node has no answer | That clause is sound: a right answer for epoch 1 beats an error. **But the test had become looser,** since the signer now gets its duties even if the relay never turns to the spare. It now also asks for a block, which the first fails with a 500 and only the spare can give |
| The feed's test of expected values wants block 6's too in slot 64, and has a clause for the limit | Bug 166. It still demands the exact list | Stricter. The old list left out a block whose votes were valid, and both sides of the limit are now demanded |
| The last clause of `a_spare_on_another_fork_does_not_list_an_epoch_that_is_not_held_yet` gives both nodes one head first | It demanded what was left of bug 152, that any spare is believed. A new test has the other heads | Sound. The old clause demanded the bug, and the new test refuses a spare with no head, an older one or one on a fork |
| The beacon node of `test_the_watch_sees_a_key_that_votes_only_on_the_beacon_chain` serves headers, and blocks with no votes | Bug 165: no key passes while the blocks cannot be read. Steps, limits and assertions are the same | As strict. The blocks hold no vote, so only `liveness` can still show the key |

## Unchecked votes, and votes that nobody confirmed

| what changed | why | verdict |
| --- | --- | --- |
| The two tests named `nothing_is_denied_...another_network_file` waited for a plain "no" of an idle validator beside the stale node. They now require three witnessed slots with no answer, and the first a plain "no" once that node is mended | Bug 93: that "no" was the wrong answer | Stricter about wrong answers: all three calls must refuse, in three slots, and the ten slots that followed are still there. The old "no" could have been of a key on the stale node. **Looser as a control:** the second test no longer shows that the node can say "no" at all. The first does, and both demand witnessed slots |
| `known_issue_93_a_key_on_a_spare_...` must pass, also after a restart. The other `known_issue_93_...` shares its steps with a new test, and wants its vote to be timely | Bug 93 | The first is stricter: six slots for one. The second has a narrower workload, but it is an expected failure, which now has to show on an owed vote |
| Four rows of `a_counted_vote_is_delivered_only_once_...`, `votes_that_reach_nobody_are_counted_as_left_out_and_explained` and the browser's `own_votes_page.mjs` require `unknown` where they had `left_out`, with the same reasons, counts and alerts. The slot in `a_receipt_counts_for_our_own_seats_...` is witnessed | Bug 97: that outcome was a guess | As strict: each still demands one exact outcome and reason. The old word was wrong in recorded runs, where every node held the vote. The counter, the warning, `doctor`'s failure and the least count of 14 are still demanded, and two rows still demand `left_out`. No test on real nodes demands that word now |
| `agree_until_ready` shares its step with a new test, and two helpers of `recent` set a new field | No step, figure or assertion changed | As strict |

## Bridges, builders and joins

| what changed | verdict |
| --- | --- |
| Five expected failures now must pass, with the same cases: `votes_cross_a_bridge_in_a_large_network`, `votes_of_tiny_committees_cross_a_bridge`, `votes_cross_a_builder`, `overlapping_batches_are_cut_by_whoever_can` and `seed_6354_is_delivered` | Stricter, with the same cases and seeds, and seed 6354 at both prices. Like the other mended cases of that file, they let `late_spread` break, as they did before |
| `no_guest_gathers_and_nobody_does_in_a_large_network` and `a_healthy_node_does_not_complain_and_neither_does_one_of_a_large_network` have new names, and `tests/server.rs` fills one more field | As strict: only the names changed, since the old ones claimed what is no longer the rule |

## Spare nodes, moves and the doctor

| what changed | why | verdict |
| --- | --- | --- |
| `known_issue_144_...` must pass, and has lost that prefix | Bug 242. Its steps and assertion are the same | Stricter. It was itself new since `6c3294c` |

## Repair under attack

| what changed | why | verdict |
| --- | --- | --- |
| Seeds 1 to 3 of `known_issue_60_...` must pass, under another name, and seed 119 is the expected failure | Bug 60: the audit mends those three | **A seed changed, but not to pass.** The three old seeds must now all pass, in the same case, and the new one was picked because it fails. So it is stricter. One seed in twenty is a thin witness: if it comes to pass, that does not show that the bug is mended |
| The scripted node has a third size, `scene` shares its steps with a new test, and the carrier's test of doubt names its eight witnesses | Bug 59. No figure or assertion changed | As strict. Both older sizes have the same nodes and mergers, `scene` the same four committees, and eight was the constant |

## The audit's plants, and its new clauses

| what changed | why | verdict |
| --- | --- | --- |
| The three plants of `delivered_by_two_thirds` take the first slot with no fault that has a timely vote of their kind. The first now takes a plain single | They always took slot 1. After a block at 0.26 to 0.28 of it, or under load, that slot had no batch or sampled vote by one-third slot. So nothing was planted, or a late vote was taken out, which the clause rightly passed. The clause is unchanged, the slot is chosen without asking it, and a run with no such slot still fails. Three records that had failed so now have all three caught | Sound. The clause is the same, and each plant must still be caught. The old ones could take out a vote that was not owed |
| `alone` and `restarts` have two more clauses, on `witnessed`, each with a plant. `unseen` is a new run. `Stage` can give a node a head of its own, and does so only there | P121 to P127. No clause, limit, timing or workload of an earlier run changed | Stricter |
| Seeds 1 to 3 of `known_issue_60_...` must pass, under another name, and seed 119 is the expected failure | Bug 60: the audit mends those three | **A seed changed, but not to pass.** The three old seeds must now all pass, in the same case, and the new one was picked because it fails. So it is stricter. One seed in twenty is a thin witness: if it comes to pass, that does not show that the bug is mended |
| The scripted node has a third size, `scene` shares its steps with a new test, and the carrier's test of doubt names its eight witnesses | Bug 59. No figure or assertion changed | As strict. Both older sizes have the same nodes and mergers, `scene` the same four committees, and eight was the constant |

## Changes that had no row

| what changed | why | verdict |
| --- | --- | --- |
| The signer's `life` in `real_time.rs` calls `staggered_life` | Bug 230 | As strict: its one new step is empty for the older tests |
| The planted bugs `slow-clock-beats-the-beacon-nodes`, `apart-trusts-its-slow-clock` and `apart-trusts-its-fast-clock` also switch off the new bounds on the time | Bugs 230 to 233. The bounds are a second guard against the same fault | Sound. Each plants a larger edit, but the same fault, and has the same run and clause. They no longer show that a test notices the loss of the first guard alone |
| `lacking` in `safety/overlaps.rs` takes the times of its batches | Bug 71 | Stricter: the six old cases have the same times, and there are two more |
| The host in `late_reports.rs` can forget its report; readings in `chain_time.rs` have a grain; the made-up network can ignore a split, tell a node other values, and note two more outputs; the fuzzer's signer, the baselines and the simulator follow new types | New tests and signatures | As strict. Each is off, or has the old value, in the older tests |

## Strictness that was put back

That reader made these changes, and the one to `test_37_the_relay...` above. Each only adds a demand.

| what changed | what is still short of `2a7fa1c` |
| --- | --- |
| The two tests of the settle time again go by the slowest node with the builder too: shared machines cost it over 50 ms, it takes over 110 ms, and a slow CPU slows it | That a longer link costs it over 50 ms. The builder waits for its totals ([bug 48](bugs/48-builder-is-last-holder.md)), and settles at 734 ms with either link (simulated). Only undoing that fix, or another workload, would bring the clause back. The median and the slowest roster node still have it |
| `digests_are_as_documented` never excuses a slot's last exchange, whichever that is | An earlier exchange during which the node was seen to gain votes. To judge that one, the audit would have to know what the node held at that instant. In four records, with about 1,090 slots' exchanges, the one that lost its excuse was of a node that was then killed, which is not judged (measured) |

## Builders that are cut off together

The same reader judged these, by reading.

| what changed | why | verdict |
| --- | --- | --- |
| `known_issue_54_builders_that_are_cut_off_together_share_their_votes` must pass, without its prefix | Bug 54 | Stricter: the same case, and a larger one on four seeds. But the simulator lets builders meet without packets, so only `net`'s tests and the audit try the meeting itself |
| `each_kind_has_its_lengths` lists the new kind of packet | Bug 54 | As strict. The list is still exact |

## The last fixes

Another reader, who wrote none of them, judged these from the diff since `e1fffca`, and ran nothing. No test was removed, and none is looser.

| what changed | why | verdict |
| --- | --- | --- |
| Seed 1026 of `known_issue_49_votes_cross_two_bridges_in_a_row` must pass, with seeds 1, 3, 5 and 7, in `votes_cross_two_bridges_in_a_row`. The expected failure has seed 6 and a new case | [Bug 49](bugs/49-bridges.md) | **Seeds changed, but not to pass.** Stricter: the case's file is the same, five seeds must now pass, and the two others were picked because they miss. One miss is enough for the expected failure, so it will not tell when only one is mended |
| The planted bug `slow-clock-beats-the-beacon-nodes` has a new anchor | [Bug 280](bugs/280-a-right-spare-is-not-counted.md) rewrote its line | As strict. `time_bounds` still gives nothing, and the other edit and the test that must catch it are the same |
| The made-up beacon node in `beacon_lives` gives no `Date` while it is down | Bug 280: a refusal's `Date` now counts, and its server added the machine's own | Sound, and needed. That `Date` is not the test's clock. In `a_beacon_node_with_a_slow_clock_that_answers_first...` it would have told the true time before the right node is up, and so made the test easier. `spares.rs` tries refusals that have a `Date` |
| `the_larger_side_says_nothing_of_a_validator_that_an_edit_has_moved...` moves one more validator, to the node that is asked | [Bug 281](bugs/281-operators-that-a-chain-has-replaced.md) | Stricter. The two older moves, and what is demanded of them, are the same |
| Simulated builders meet each other, in every scenario | [Bug 54](bugs/54-builders-carry-nothing.md) | The checker is the same, and owes the same votes. But the model is kinder than the transport: meeting costs no packet, loses none, and has no limit of places. So a simulated pass does not show that real builders meet |
| `verdict_of_a_watch` shares its last step, the server's test sets a new field, `overlaps.rs` imports `Range`, and `strangers_get_the_totals...` prints nothing | New tests and signatures | As strict. No step, figure or assertion changed, and the field is off |
| `a_flipped_bit_after_a_crash_does_not_drop_a_confirmed_import_in_silence` takes its history from a helper | New tests of [bug 305](bugs/305-a-record-that-is-gone.md) share it | As strict. The history, steps and assertion are the same |
| `known_issue_93_a_vote_on_a_fork_...` and `known_issue_01_a_node_that_missed_the_file_...` must pass. They allow a denial in the first four witnessed slots, for a busy machine, and then demand four in a row with none. In the second three more validators vote, so that the slot is witnessed. A new `known_issue_93_...` has the old one's steps, with no place for strangers. `each_kind_has_its_lengths` lists the new kind | [Bug 93](bugs/93-votes-that-cannot-be-checked.md) | **Looser, and since tightened.** The old ones allowed no denial in the first witnessed slot, and these would have passed if it always was denied. Now one of up to four new networks must have none, and each must meet the rest. So a first denial that comes only now and then still passes; there was none in 12 starts (measured). **The workload changed** for a sound reason: a lone proven vote leaves the slot unwitnessed, where nothing is denied. The new expected failure is as strict as the old, and the list of lengths keeps every old figure |
| `test_liveness_is_not_guessed_for_an_epoch_that_the_node_did_not_see` wanted a 200 for the slot in which the node began. It wants a 503, and a new test wants the 200 for a running slot that the node saw begin | [Bug 320](bugs/320-a-lone-node-forgets-its-signers-votes.md): that 200 was the wrong answer, and the guide already said 503 | As strict. The old answer was wrong, and a node that always refuses still fails both tests. Limits and timing are the same |
| The keys guide's last step waits for five signing keys, and then for five votes in the latest slot. It took five votes in any slot as the sign that they sign | Bug 320: the restarted node now still holds the five votes of its last life | As strict on the votes, which a restored slot no longer stands in for. It no longer notices votes that come before the metric says `signing`; the tests of the watch demand that |
| `a_fellow_whose_batch_cuts_across_ours_is_asked_for_its_pieces` waits 100 ms for the request, and not the 10 of its first commit | It failed | **Timing changed to pass, but the test was wrong.** It fails at 10 ms also without the fixes of bugs 78 and 79, with which the change came; the request leaves after 50 to 70 ms (simulated). No promise names that time, and it still fails without the fix of [bug 77](bugs/77-two-cut-off-builders.md) |
| `test_the_other_duties_are_signed...` and its reference signer know `AGGREGATE_AND_PROOF`. `no_vote_on_a_clients_word_conflicts...` tempts a next life after each vote | Bugs [343](bugs/343-aggregates-under-the-older-name.md) and [308](bugs/308-a-clients-vote-in-an-outage.md) | Stricter. Both only add cases |
| The scripted node answers for the guests that it has met. `with_keystores` and `tempt_a_next_life` are shared, and the baselines ignore a new input | New tests | As strict. No older test meets a guest in that way |

One new test is no proof of the promise: `singles_inside_overlapping_batches_cross_nearly_every_bridge_of_a_large_network` allows a miss in one of its 40 seeds. That is what is left of bug 49, whose expected failure allows none.

## The check at `315fa60`

The promise checker made these changes. [That check](promise-checks.md#the-whole-check-at-315fa60) has the runs that failed.

| what changed | why | verdict |
| --- | --- | --- |
| The audit's `export`, beside a beacon chain, reads a copy of the keystores, as it does of the disk. No clause, moment or seed changed | Since bug 243 it raced the restarting signer for their lock, so that one of the two was refused | **Changed after a failure, but the audit was wrong:** its export was meant to be unseen by the signer. Stricter, since 38 exports are judged where one was. No run now starts a node during an export, where it is refused |
| The plant of `every_node_was_read` takes away all of node 0's readings from two-thirds to three-quarters of slot 1, and not only the first. The clause is the same | With a second reading there, it planted no violation | As strict. It takes just the readings of one span that the clause demands, which is the least that breaks it |
| `reorganise` in `interop/real_chain.py` holds the block at both beacon nodes, and not only the first. No assertion changed | A node now gives a block that gets no answer to its spare too, so the block was in time and no reorg came | As strict. **The fault changed,** so that the reorg which the test demands does come. Its waits are the same |
| `a_record_that_is_taken_from_under_a_signer_is_written_anew_and_its_folder_locked` has lost its third case, a moved folder. `a_signer_whose_folder_is_moved_confirms_nothing_until_it_is_back` has it, with the check of the lock | It demanded the new record that is bug 311 | Stricter. The moved folder must now refuse every import, where one was enough, and must hold all once it is back. The two other cases are the same |
| `test_314_a_signer_apart_publishes_a_slots_aggregates...` takes its steps from a helper | A new test shares them | As strict. The slot, the pause and the waits are the same |

## Do the last new tests fail without their fixes?

The same reader took out the fixes of bugs 340 to 345, 76 to 79 and 363, and the last mends of 49, 55 and 72, one at a time. Each then failed a test of its own. These gaps were found, and the reader's changes only add demands.

| gap | now |
| --- | --- |
| `strangers_that_acknowledge_nothing_keep_nothing_from_other_fellows` passed without the fix of bug 76, since no transport drops what is over the share there | It also demands that the share is kept, and fails without the fix |
| No test showed that a guest forgets acknowledgements (bug 78) | `a_guest_does_not_trust_the_acknowledgement_of_a_mergers_earlier_life` does |
| No test showed that a lone node is asked the time all through a slot (bug 340) | That bug's test does |
| The tests of bugs 72 and 363 try the rule, and not the one line that calls it | Left so |
| On a busy machine, the test of bug 341 had only three slots in which to see all votes | Its chain goes on until one is whole. The hang and the votes demanded are the same, and it still fails without the fix |
| The test of bug 306 could miss a warning that another test had reached first | It has the logger look again |

## Moved by the mends of bugs 55, 78 and 79

| what changed | why | verdict |
| --- | --- | --- |
| `known_issue_60_a_censoring_fifth_causes_no_miss` has seeds 105, 112 and 120 beside 119 | Seed 119 now passes by chance. Of the seeds from 100 to 180, five miss, as many as before | **Seeds changed after the test failed, but to keep showing an open bug.** The case and the clause are the same, and any other broken clause on any of the four still fails it. It is weaker in one way: one miss is enough, so it tells of a mend only once all four pass. No test demands that 119 goes on passing |
| `an_attack_that_makes_the_core_compute_shows_in_its_cpu_time` takes each figure as the mean over its seed and the next eleven. The factor is the same | It subtracted two single runs that differ by chance more than by the price. At `315fa609` it fails on seeds 2 and 5 too | **The seeds changed after a failure, but the test was wrong:** it took one noisy difference for a price. It tries the simulator's accounts, and no promise. The old seed is among the twelve, which were not picked, and the limit is the same. If sets cost nothing, the difference is zero and it still fails. The failures at `315fa609` were not run again |
| `time_spent_on_the_cpu_and_the_wire_shows_in_the_settle_time` compares the slowest roster node on slow and usual CPUs by the same means, and their medians too. Its other seven comparisons are the same | One run's slowest node moves by 80 ms if a cell just misses a wave. At `315fa609` it fails on seed 4 too | **The seeds changed after a failure,** for one comparison, and soundly for the same reason. If the CPU took no time the means would be equal, and it would fail. It no longer demands that of the first seed alone, and it demands the medians too. The seven others are unchanged |

## With bugs 329 to 331

| what changed | why | verdict |
| --- | --- | --- |
| `batches_that_share_a_key_and_were_confirmed_outlive_a_kill` shares its body with a new test, and the test of a proof's check has one more assertion. Their cases are the same | Bugs 330 and 93 | As strict. The same three messages go in the same order, with the same batchers, waits and assertions. The proof's test only gains a case |
| The planted bug `vouch-for-an-empty-disk` has a new anchor | [Bug 344](bugs/344-vouch-after-a-damaged-record.md) renamed the call. Its edit and its test are the same | As strict. The same expression is replaced by the same text |
| `a_fellows_original_goes_on_to_the_roster_only_if_no_sum_shows_it` became `after_a_heal_...`, whose builder is cut off first. A new test has the builder that is not | The second form of [bug 76](bugs/76-pushes-to-fellows-flood.md)'s fix | **The story changed, but the old test was wrong:** it demanded the wait that made roster nodes miss. Its times and assertions are the same, and the old story must now have the opposite result |
| `two_builders_with_no_identity...` and `safety/world.rs` follow new signatures | Bugs 330 and 331 | As strict. The new flag is off in one, and ignored in the other |

A reader who wrote none of them judged these two tables from the diff since `c91ffeec`, and ran none of the tests.

## With the second mend of bug 330

| what changed | why | verdict |
| --- | --- | --- |
| In the operator's `api.rs`, `Api::start` and `assert_five_votes_outlive_a_kill` share their bodies with a new test | It needs two nodes, and the same batches | As strict. The old tests still get one node, and the same messages, order, waits and assertions |
| The fuzz targets `node_replies` and `recent_files` follow new types | They no longer built | As strict. They make the same calls and assertions, on the present form of a kept slot |

A reader who wrote neither judged them from the diff since `3f0feb63`, and did not run the tests.

## Moved by the mend of bug 346

| what changed | why | verdict |
| --- | --- | --- |
| `box-128-thin` on its own seed is now the expected failure of bug 347, by `delivered`. That of bug 55 has ten slots of it on seed 13 | The seed has four misses since the mend of [bug 346](bugs/346-a-carried-rival-keeps-out-every-sum.md). They were [traced](bugs/347-a-builder-drowns-as-a-false-go-between.md), and their fix was worse. Bug 346 lost over 200 votes for good | **Weaker.** The seed may stay as an expected failure: it is whole, it was traced, a real fix failed, and bug 346 was worse. But it is not as strict as it could be, since any number of misses at any node now passes, and so does a break of `late_spread`, where four late ones at one builder are known. Bug 55's seed and length were changed so that it still fails as expected: 13 is the one of four seeds tried that does, by one break. It demands `delivered`, but ends as the clocks' skew begins. So no test now demands delivery on these links under skew |
| The test of bug 347's rule is gone, and that of 313's second mend is an expected failure | Both mends were undone | Sound, but for one limit. The product code of `crates/protocol` is as at `76f4bc35`, and that of the signer's `remote` as at `3f0feb63`. The test that is gone asserted only the undone rule. That of 313 has the same case and cannot pass by chance, but its limit went from half the patience to all of it, which was not needed. No test holds the two cases that undid the mends, so the mend that voted twice would satisfy this one |

A reader who wrote neither judged them from the diff and the saved reports of the runs, and did not run the tests.

## A last reading of the lines that tests lost since `6c3294c`

Another reader, who changed none of them, read the diffs of 15 files and ran nothing. Twelve are as strict or stricter. These three are not. The sections below say what became of the first two.

| what changed | verdict |
| --- | --- |
| The test of a small fork in `splits.rs` allows up to four denials in a network, and needs only one of four networks to have none. It also skips a slot whose vote was submitted 333 ms or more into it, which no row above lists. The test of validators with no operator has lost its control, a plain "no" | **Looser** |
| `known_issue_94` in `safety/delivery.rs` killed the source 500 ms after late votes that were not confirmed. Its replacement kills only after a receipt | **Looser:** that is another claim. Restore the old case as an expected failure, unless no promise owes those votes |
| Two tests in `lab/sim/src/tests.rs` compare means of twelve seeds, with the same thresholds | **Looser by the letter,** since their own seed need not pass alone, but defensible |

## With the last mends of bugs 180 and 329 to 332

| what changed | why | verdict |
| --- | --- | --- |
| `a_vote_on_a_fork_that_no_roster_peer_sends_is_not_denied` has one network again, and allows no denial in its first four witnessed slots. Neither it nor the two tests that share its steps skips a late vote any more. Its slots, and those of `known_issue_93_...`, last 6 s for 1 s | The reader above found it looser. In 1 s a proof has 260 ms, which a busy machine can take | **Stricter in what it asserts, looser in timing.** 6 s is over the default 4 s, so it no longer shows that a proof is in time in a slot of either length. On real processes none of 50 such answers was a denial at 1 s, nor of 24 at 4 s (measured), so no failure is known to hide there. The reader asked for 4 s, which was not done. `known_issue_93_...` is as strict |
| The test of validators with no operator ends by mending the file, and demands a plain "no" for one with an operator and one without | The same. Its old control, a "no" while the file differs, is what bug 93's later rule forbids | **Stricter.** It keeps every assertion, and has a control again |
| `known_issue_329_...` must pass. It has 3 restarts for up to 20, and slots of 6 s | The 20 were tries to get one denial, and without the fix the first gives it (measured, one run). No denial is allowed | **As strict in what it asserts, looser in count and timing.** It still tells the fix from its absence: the old program denied 11 of 11 keys in the first slot that was read, and the new one none in slots of 2 s (measured) |
| `known_issue_331_...` must pass, and is otherwise the same | Bug 331 | **As strict,** and it must now pass |
| `known_issue_330_...` is replaced by a test that tells the writer that the core has used the piece, and by one of a real node with a flood and a kill | It demanded that an unchecked piece is written after any number of others, beside a limit on that number. No writer can tell it from those | **As strict for what users see.** The first alone is weaker, since it tells the writer itself. It keeps the limit of 50, and the second covers the wiring |

## With bug 316

| what changed | why | verdict |
| --- | --- | --- |
| Two tests of a node with another network file, in `splits.rs`, found a slot that node 1 had seen whole by `witnessed` in `/sealcast/v1/slots`. They now find it by what node 1 says of its own idle validator, and demand that `witnessed` is false | That flag was true while a roster node was known to be running apart, which is the bug | **Stricter.** The same slots are chosen, and the same answers withheld. They now also forbid `witnessed` on both paths, and `missed`. If the message that they look for changes, they fail |

## A split in `real_chain.py`

| what changed | why | verdict |
| --- | --- | --- |
| As epochs 1 to 6 begin, the story also asserts that the spare has the first beacon node's chain up to the epoch before | A Lodestar [dropped a block](beside-a-chain.md#the-failed-run-traced), and that showed only as votes that Sealcast seemed to have lost | **Stricter.** One assertion is added and nothing removed, so that run still fails |

## With the last mends of bugs 311 and 313, and bug 377

| what changed | why | verdict |
| --- | --- | --- |
| In `a_record_that_is_taken_from_under_a_signer_is_written_anew_and_its_folder_locked`, the second import after the removal must fail, where it had to succeed. The lock, and all history at the next start, are asserted as before | A removal may be the end of a move to another file system | **As strict.** One assertion is reversed, as the new rule demands. The lock and the equal export still show that all was written anew |
| `known_issue_313_a_lone_node_that_hangs_is_not_waited_for_again_and_again` has its limit of half the patience again, and takes its node from a shared function | The limit had been doubled for no need | **Stricter:** half the patience for all of it. The node still never answers, and the reason of the failure is the same |
| `a_block_outlives_the_rewriting_of_a_record_whose_disk_failed` cuts the file to nothing, where it removed it. No assertion changed, and all must still be written from memory | After a removal nothing new is signed until a restart | **As strict.** The file keeps no byte, so the refusal after the restart can come only from the rewrite. A removed record is left to the first row's test |
| `Signer.running` in `interop/test_keymanager.py` can be given another password file | A new test needs one. The default is as before | **As strict.** The default is the old path |

## Moved by the mend of bug 348

| what changed | why | verdict |
| --- | --- | --- |
| The expected failure of bug 347 has three seeds of `347-builder-among-go-betweens` in place of `box-128-thin` on its own seed | That seed has no miss now, and the bug is not mended. In the new case builders miss for the same cause: they do not if nobody asks them for cover | **As strict in form, but another claim:** the old case had no split, and the new has one. Nothing asserts that the misses are builders'. The old case must now pass (see below). Seed 24 shows the old claim, and no test has it |
| The expected failure of bug 55 has seed 19 of `box-128-thin` for seed 13 | Seed 13 has no late miss now, and the bug is not mended. Of seeds 11 to 24, only 19 and 24 show it, and 24 breaks `delivered` too | **As strict** as an expected failure, but a changed seed, chosen because it fails. It has since been replaced (see below) |

## With the last changes to the core

| what changed | why | verdict |
| --- | --- | --- |
| Saved seed 534 must still keep every promise at the quiet prices. At the first round's it is an expected failure of `delivered` | It has one miss there, which is traced and has beaten an attempt ([bug 59](bugs/59-slow-repair.md)). The two fixes that moved it end losses for good | **Looser.** A saved seed that passed at both prices is now excused at one. That test allows any number of misses, and `late_spread` too, so it would not notice the seed growing worse. The reason is sound: the miss is traced, an attempt failed, its shape misses about as often as before, and the bugs whose fixes moved it lost votes for good |
| Bug 55's expected failure has the whole of `box-128-thin` on seeds 4 and 8, in place of ten slots of one seed. That scenario on its own seed must now pass, and seed 9 is a new expected failure of bug 59 | None of 16 seeds shows bug 55 in ten slots now, and 8 of 10 do in the whole. So delivery on thin links under skew is demanded again | **Stricter** for the scenario's own seed, which was excused and must now keep `delivered`. Seed 9 is one more admitted failure, and was in no test before. Bug 55's test is **as strict in form, but another claim,** on seeds chosen because they fail: it now has a fault, the skew. No test demands late votes of the ten slots that have none, so that case could come back unnoticed |
| `known_issue_94` in `safety/delivery.rs` is not restored | Its votes were late, were confirmed to nobody, and their only node was dead from before the deadline to the end. The promises owe a late vote only among connected nodes | **Looser** than before it was replaced, for a sound reason. That node died at 2.3 s of 4, and a node is connected only if it is up until two-thirds slot, so no promise owes those votes. They are still lost, as the operator's guide says |

## Vero in the validator client's guide

| what changed | why | verdict |
| --- | --- | --- |
| The guide's commands, which `test_both_validator_clients` runs, start Vero only once a slot has ended | Vero [exits](beside-a-chain.md#the-last-runs) on the 503 that a node must give for the slot in which it started | **Looser in timing.** It no longer starts Vero in the node's first slot, where Vero exits on a 503. That answer is right, and the test runs what the guide tells a user to do. Every assertion is the same |

## Changes since `a71e6dc` that had no row

A last reader, who changed none of them, read every line that a test has lost since then, and ran nothing. The verdicts from "the last mends of bugs 180 and 329 to 332" on are that reader's or an earlier tester's, and none is the author's.

| what changed | why | verdict |
| --- | --- | --- |
| The audit's new clause `slow_duties_cost_no_vote` failed in its first draft, whose only beacon node took three slots over each answer about duties. It now has a spare. A second clause has none, and a delay of 1.2 slots | The guide promises only the committees that the node holds | **Looser than the draft:** its fault and timing were changed after it had failed. The draft did demand more than P128 says. But the votes that it lost are [still lost](bugs/155-signer-apart-waits-for-duties.md), and no test has that case |
| `test_26_a_post_of_votes_...` had its fault only in epoch 2, for a time | A mistake | It was **looser,** and no longer tested bug 26. The old line is back |
| `Rig.node` in `interop/` takes more flags. The audit's beacon node can be given another status and a delay, and `started` in `spares.py` is split in two | New tests need them | As strict. The defaults are as before |
| `with_an_island` in `splits.rs` is given the slot's length, and `is_witnessed` there also reads the aggregates' flag | Bugs 329 and 316 | As strict. The older island keeps its 1 s |
| The flood in `recent/tests.rs` is a function of its own, and `write_votes` is given a kind for a flag. Test rigs know the core's new inputs, outputs and fields | The code changed | As strict. No assertion changed |

Of the three looser rows of the reading before these, the small fork's test is mended. `a_node_that_missed_the_file_which_added_another_does_not_deny_its_votes` has the same form, and still needs only one of four networks to be free of denials.

## With the undoing of bug 313's longer wait

`a_node_that_is_slow_is_not_taken_for_silent` came with that mend, and is an expected failure without it. Its node answers after 2.25 times the patience, for 1.25, so that a busy machine cannot let it pass. Its second reader's verdict is [below](#a-second-reading-of-twelve-files-and-the-last-expected-failures).

## A second reading of twelve files and the last expected failures

A reader who changed none of them read their diffs since `a71e6dc8`, and the signer's `witness.rs` against `48c6d373`, and ran nothing.

| file | verdict |
| --- | --- |
| The operator's `splits.rs` | **Stricter in what it asserts, looser in timing and count.** The small fork allows no denial and skips no late vote, `witnessed` and `missed` are forbidden beside another network file, and bug 329's test must pass. But the tests of a stranger and bug 329's have slots of 6 s for 1 s, so a slow proof now passes, and bug 329's has 3 restarts for 20 |
| The node's `recent/tests.rs` | **Looser in one test,** and otherwise as strict. The replacement of `known_issue_330_...` must pass, but tells the writer itself that the piece was used. The old claim, for a piece that was never checked, has no test here |
| `audit/aimed/spares.py` | **As strict.** One function is split in two, with the same arguments |
| `safety/words.rs` | **Stricter.** Bug 331's test must pass, with the same body. The rest is added |
| `safety/delivery.rs`, `forks.rs` and `overlaps.rs` | **Stricter.** Each only gains tests, and loses only a line of imports. `delivery.rs` gains only an expected failure, so it is as strict in what must pass |
| The operator's `answers.rs` | **Stricter.** Four tests are added, and one function is shared |
| `interop/test_keymanager.py` | **As strict.** The default is the same path |
| The signer's `blocks.rs` | **As strict, with another fault.** The file is emptied, not removed, and every assertion is the same. It no longer shows a block's claim outliving a removal |
| The signer's `disks.rs` | **Stricter.** One import that had to succeed must now be refused, by bug 311's rule. The lock and the equal export stay, and the rest is added |
| `lab/sim/src/tests.rs` | **Looser** for seed 534, which need no longer pass at the first round's prices. **Stricter** for `box-128-thin`, which must pass |
| `known_issue_313_a_node_that_is_slow_is_not_taken_for_silent` | **Looser.** It had to pass and is now expected to fail, since its mend was undone. Its node answers after 2.25 times the patience, for 1.25, so a mend that waits for a time between the two would go unnoticed. It fails by its own message |
| The expected failures of `83ab9230`, `1da2170f` and `8c64a3e8` | **Stricter:** no test loses a line. Those in Rust each demand their own message, which no control or earlier step gives. The three in Python (bugs 155, 365 and 366) take any failed assertion, so bug 366's "no votes" would count as its known failure. The control of bug 336 also passes if the restarted node never becomes ready |

## With the asking of who voted

| test | change |
| --- | --- |
| `known_issue_01_a_node_that_is_cut_off_...`, and `test_known_issue_319_...` in `interop/` | Must now pass. The first no longer judges `votes/{slot}`, whose `not_seen` stays for a silent operator |
| `a_node_with_one_of_four_down_...` | The dead node's key must be refused, and pass once that node is named as stopped |
| `known_issue_180_...`, and the two tests named `a_key_that_voted_late_...` | Replaced by `a_keys_first_vote_in_a_slots_last_moments_...`, which needs no earlier late vote |
| In `safety/forks.rs` all but the stranger's test, with `known_issue_335_...`; `seats_that_are_in_doubt_by_word_or_proof_...`; `an_own_validator_that_is_awaited_...` | Removed with the words that they tested. `the_mergers_note_the_votes_on_a_small_fork` and, on real nodes, `no_node_denies_a_vote_on_the_fork_of_a_node_that_it_never_deals_with` are new |
| `known_issue_337_...`, `known_issue_01_peers_that_answer_...`, `known_issue_01_a_lucky_sample_...` | Removed. They asked the core, or the estimate of reach, for what the inquiry now decides. Its tests are in `inquiry/tests.rs` |
| `a_builder_denies_no_vote_if_it_is_shown_more_...` | Its stand-in for a node answers questions too. No assertion changed |

## A second reading of all changes since `1eafe69`

These verdicts are a model's, which wrote none of the changes but the three that it names as its own. They are by reading, unless marked as run. No file of an existing scenario or price has changed, and CI has only gained a lint.

| what changed | verdict |
| --- | --- |
| `served_is_accepted` excused all of a life's votes where its sum overlapped an earlier life's | **Was looser without cause,** since it passed a node that never served them. The reader replaced it: each vote must be in `data` or in a valid sum in `overlapping`, which must have a cause and may not shrink. Three planted tests show that (run). On 13 real nodes with eleven quick restarts every clause held, though no reply had that field. The same run by `1eafe69` gets the same counts from both checkers (measured, once each) |
| The same clause allows votes that an earlier life accepted | **Looser, with cause:** served votes must now outlive a restart. A vote that no life accepted still breaks it. No clause demands that they do outlive it; only `restarts.rs` does |
| Devnets and the audit start builders with `meet_others`, as does one test in `splits.rs` | The workload is as before, but **it is no longer the default.** By default, builders that are cut off together miss each other's votes, and no run judges that. The README says so under bug 54; the delivery promise has no such exception |
| A devnet node that is to be killed holds a reading until its trace is written | As strict. The reply is made before the wait |
| `nodes_that_share_a_machine_slow_each_other`: 0.75 cores for 1 | **Was looser.** At 1 core the third figure is 749 ms against 733, and fails (run). The reader put that size back for the other two, beside the new one |
| `a_vote_that_no_sum_shows_goes_to_its_mergers_again_...` is now sent a total | **Another story, with cause:** with none, rule 22 gives the column up, and the old merger is not sent the vote again (run). That story was left in no test, and the reader gave it one |
| `times.rs`, `cells.rs`, `world.rs` | As strict. Half of the drawn timetables have a lag, under the same assertions |
| The ceiling of checks goes by the slot | The judge is unchanged. **The documented bound is looser,** up to twice in a slot's length of time, and now says so |
| The simulator pauses between reads, and charges nothing for `Input::Worked` | The real socket pauses too. The real node makes that one more call for each check, so the simulator is a little kind |
| `safety/forks.rs`, `seats_that_are_in_doubt_...`, `an_own_validator_that_is_awaited_...`, both `a_key_that_voted_late_...` | Gone with the words that they tested. The promise, to deny no vote, is tested on seven real nodes and in 300 drawn inquiries. **Thinner:** none combines a fork with lost mergers, and overlapping batches that are never split have no test of denial. The page and the metrics may now call such a duty missed |
| Expected failures 1 (two), 335 and 337 are removed | No run that failed passes by this. But their stories were not played again with the inquiry, so that they are mended is by argument |
| Expected failures 1 (cut off), 89, 180, 319, 330, 336, 355, 366 and 367 now must pass, some on real nodes | Stricter. That of bug 1 asks in 5 slots for 30, and no longer judges `votes/{slot}`. That of 355 accepts `overlapping`, so the best aggregate alone still lacks the vote: a limit |
| Expected failures 95, 150 and 231 | **Their demands were changed, and not met.** 95 now asserts that the slot is served, unwitnessed. 150 and 231 are given a peer with the right time. Each old story is a sentence in the limits |
| Expected failures 305 and 311 (three) | Replaced by `manager/tests/kept.rs`, which is stricter for keystores. Development keys keep the old faults, as the limits say. No test has a removal on a full disk now |
| `a_node_with_one_of_four_down_...` | Stricter for safety, and weaker for progress: a dead operator's key needs `--stopped-node`. The changelog has that step |
| Tests of `headers/head`, finality and bug 163 | Gone with the endpoints, which must now give a 404 |
| `old_files.rs` | Gone with its hints. A TCP address and an unknown setting are still refused |
| `slots_that_had_to_wait_...` | As strict. A stale post must now widen the bound on the time, where it had to be ignored |
| `lodestar.mjs`; `left_out` to `unconfirmed`; the nonce and headers in all clients; planted bugs' anchors | As strict or stricter. One planted bug of clocks must now also remove the peers' floor, which has a planted bug of its own |
| The fuzz target `keystore` skips what is not plain JSON | Slightly looser: a keystore with a byte order mark is parsed, and never decrypted |
| The audit's `steady_nodes_tell_outcomes` | It demanded `not_seen` of a vote that another node held, which is a guess, and [broke](asking-who-voted.md#what-the-audit-said) in 9 of 331 cases. **Its replacement is as strict:** `unknown` is allowed only for a vote that was cast and is not at that node, and is demanded if the operator could be asked |
| Three expected failures of bug 59 now must pass, and `box-128-day-attacks` is a new one | Stricter: the cases, seeds and prices are the same. Thin links and seed 534 are one saved seed each, so they do not show that their kind of miss has ended |
| The audit's new run `restored` copies the disk a slot earlier | Its timing changed after a failure, and **the test was wrong:** it took a recorded vote that was sent again for a second one. As strict: the clock is as far behind, and the disk lacks one more vote |

**The audit's restored machine** (`ba3e8a4`) now copies its disk a slot before the four that it comes back to. A second reader, a model, found it as strict: the same four slots are tried for a conflict, and a vote that the disk holds may rightly be sent again.

## A second reading of all changes since `ffd814b5`

Up to the rebuilt core at `3186de8e`. These verdicts are model-labelled. The reader wrote none of the changes but the one that it names, and ran nothing.

| what changed | verdict |
| --- | --- |
| The checker's search of overlaps is cached | As strict. A class that was held in part had two equal columns, so its rest was stuck before too. The cache's key is all that the search reads, and a tangle that is too large still excuses nothing |
| `quorum_ms` goes by stake; unlisted operators; the order of seats with no operator | As strict. A run with no stake, and with all operators listed, is judged as before. `new-address` excuses nothing, and saved seeds draw from the same faults |
| The audit's `steady_nodes_witness` | **Looser, with cause:** it demanded `true` where `false` is the truth. It also excused a reply with no mark, and the reader made it demand `false`. It dates a vote by its first reading, so one that came just before three quarters may be excused here |
| `late` counts as arrived; two paths lose `?id=0` | As strict. What arrived must still equal what was counted. With that parameter the paths would now be refused for another reason |
| The operator's tests run once, in release | As strict in what they assert: release checks overflows, and no crate has a debug assertion. Each must report one pass. **Thinner:** a rare failure has one chance for two, and none runs with the laboratory's features or the standard library's debug checks |
| CI's lanes, and the step `failover` | As strict. The same tests run, and a step without its mark fails the run |
| The feed's flipped bits and failing disk | As strict, on the log. The old files of changes are read by the function that `recent.json` still tests |
| Two cases leave `a_bad_update_is_named_...` | Another rule, with its upgrade step. Both are in `a_bad_roster_record_refuses_only_itself` |
| The upgraded node of 0.1.0 is told the time | **Looser, with cause:** it no longer shows an upgrade with no step and no peer, which is now meant to wait. `restored.rs` tests the wait and the command, and keeps its two old stories |
| `an_empty_roster_...`; `Silent` to `Alone` in the poll of the time | Stricter, and as strict. The old claim stays for a former operator, and a present one must answer |
| The BLS weights | Stricter: each lane, at each fill, with strays and errors that cancel. The edge weights went with the code that took plain ones. The fuzzer now spoils many lists, so it compares fewer sums |
| `no-subgroup-test`, and other planted bugs' anchors | As strict. It removes the new test too, under the same clause |
| The stranger of known issue 93 | Must pass now, but is a member. **The old story,** of a voter that can prove no key and finds no place, is no longer played here |
| Known issue 347 must pass | Stricter, with the same case and seeds. Three seeds do not show that its kind has ended |
| `time_spent_on_the_cpu_...` | One seed's slowest builder gives way to the mean of twelve, and the median is added. That one seed no longer has to hold, and the claim is tested as strictly |
| The core's `spending` and `fetch` | As strict, as `limiter` and `requests`, and the first gains two tests |
| The core's `pace`, now in `walk` | **Looser.** Doses of 40 for 1,000 never reach the wait for a flood, which comes closest to the deadline. Stragglers of 10 in 160 do not test the 32nd of a committee. Test `next_wave` for a flood, and 100 of 6,250 |
| The core's `walk` | **Slightly looser:** its steps have no dissenter, so they no longer show that none is asked early. Stricter for a supplier whose sum crosses |
| The core's `memory` | **Reversed:** a supplier that was passed over before it sent anything was not blamed, and now is, unless it is silent. That is another rule, and no test guards an honest one that is slow |
| The core's `mending` | Three first probes for four, which is tuning; all twenty are still demanded next. The trickle's bound moved to `walk` unchanged |
| `outlets.rs`, `test_openapi.py`, the fuzzers of containers and feed files | Stricter. They only gain cases |

### After `3186de8e`

Two more readers, both models that wrote none of the changes, ran nothing.

| what changed | verdict |
| --- | --- |
| `time_spent_on_the_cpu_...` | As strict in its claim. For the long link, one seed's slowest roster node gives way to the mean of twelve, with the same 50 ms, and the median is added. It changed after a failure, and the reader saw no figures that show that to be chance. The reader's lines for the builder were added |
| Known issue 405 must pass | Stricter: the same workload, on twelve seeds that include the old one |
| The core's `walk` | Was still looser for floods, stragglers and the dissenter. It now has the reader's replacements |
| The audit's `exported_keys_stay_retired` has a peer up | Stricter. With no peer, its six silent cases proved nothing |
| Three new clauses of `rebooted` and `members`, which were replaced after they failed | As strict, by the journal's account of their first forms |
| `stake_that_votes_twice_counts_once_for_each_value` | **Looser, with cause:** it demanded what the forwarding promise forbids. The manual's weaker sentence loosens none of the four promises |
| `known_issue_60_...` gains the scorecard's 800 nodes, since its four seeds stopped missing | As strict, by a third reader. Those four could miss again unnoticed, and should move to a test that must pass |
| The devnet's forger posts only a membership's fields, and uses another stray point | Stricter, by the same reader: two planted bugs had gone uncaught. It still ignores the reply, and `Signature::of_order_13` is still the point that sparse weights seldom cancel |

## A second reading of all changes since `32e6b7f3`

These verdicts are model-labelled. The reader wrote none of the changes in the table, and judged them by reading.

| what changed | verdict |
| --- | --- |
| `the_sources_of_a_row_turn_to_the_same_stand_in` | **Reversed,** with its rule. It names the one node, and a new test fixes what that pushes. The old test kept one stand-in from checking a whole row's seals, and no unit test bounds that load now |
| `until_the_cells_have_come_only_the_twin_gets_pieces` | Another rule, as strictly tested: nothing at the old time, and the same piece at the new one. That trouble keeps the old time is not tested there |
| The core's helper `silence` steps through time | As strict. One leap now counts as the node's own stall, which has its own test. The time in all is the same |
| `alarm()` and `is_forearmed` in four tests | As strict. The two flags together are the old one |
| Known issue 400 must pass | Stricter, with the same workload |
| The subtle censor holds its totals until one-third slot | As hard. It dribbles from then on, so the totals do leave, and the plain censor still sends early ones. **Thinner:** none sends a nearly full padded total early any more, which is not thin and so would not give it away |
| The checker takes a slot's mergers from the draw | As strict, and the same where nothing is drawn. The plan uses the product's lottery, so the checker cannot catch a wrong one |
| The simulator lets a listed node hear at its new address | Easier for the product, with cause: real nodes now do that. `transit` makes `busy-cluster` harder |
| A planted bug's anchor; the devnet stops if a membership is unread | The first removes the same sync. The second is stricter |
| The lengths of hellos and welcomes | **Looser, with cause:** a later version may add to them. The least lengths, on which the bound on amplification rests, are the same |
| `every_type_of_request_has_the_root_that_a_real_client_signed` | As strict for the old types. Those of Gloas are held to the specs' roots, and to no client's |
| The operator's guide runs `sealcast-operator` for the guide's build | **Slightly looser** by itself. The new step `packages` builds and runs the real one |
| The README's test command, in CI | The same tests run, with the same assertions, most of them now unoptimised |
| The audit's `packed_forms_agree` | **Looser, with cause,** only while the slot still runs by that node's clock. The reply must then lie between two readings |
| The audit's `digests_are_as_documented` | **Looser, with cause,** for a slot's last exchange. Stricter for the others, since the record must show the growth. A node must agree at least once, and a new plant tests it |
| `audit/today` keeps an earlier result for a missing run | **Looser in what it shows.** It is marked `earlier`, but a run that crashed looks like one that was not asked for |
| The audit's client gives its token for `split` events; `lossy`; `real_blocks.py` | As strict. The Lighthouse case is new, and is skipped where that is not installed |
| The core's two tests of the last wave, with the source's mark | As strict. The witness's case gives way to a wider one: whatever is unmarked goes to everyone |
| The relabeller also calls late votes last | Harder |
| Monotonic time's type, new fields, and paths from the root | As strict. No number changed |

**The manual** kept every upgrade step, and gained one for `Monotonic`. One excuse had widened from "a CPU below the minimum" to "too little CPU", and is put back.
So are three limits: a second signer that is down or waiting, a key with no operator, and a stuck beacon node's vote that bars a better one. `SECURITY.md` lost figures and details, and no assumption.

### What trying the changes found

| fault | evidence | outcome |
| --- | --- | --- |
| A vote after three-quarters slot was denied by nodes outside its column, if the node that took it was killed and was not its operator | Twelve real nodes in two rows said `is_live: false` in 3 of 6 such slots (measured) | Mergers now name such votes. In five more slots one node lacked the vote, and answered 503. Its aggregates still say `witnessed`, as [limit 5](../docs/limits.md#aggregates) allows |
| A vote cast before three-quarters slot was kept from followers if its first sends were lost, since mergers went by when they counted it | Up to 23 of 48 nodes lacked it, and none with that rule off (simulated) | The source now marks what was cast later, and the 30 cases that were run again match those with the rule off. A peer's mark is believed even before three-quarters slot (by reading) |
| If both mergers' cells of the wave at 0.76 are lost, nothing repairs that | After 160 ms of such loss, 43 of 48 nodes lacked the vote, with that rule or without (simulated) | Open, as a case of [55](bugs/55-late-votes.md) |
| A stake of 2⁶³ failed the whole of `network admit`, and a record under a key of small order was admitted | Real commands | Each now refuses only itself |
| A record can take another node's address under a name, such as `localhost` | Admitted. Four real nodes went on counting every vote | Open. It is one more dead node |

Stale, replayed, forged and oversized records were refused, from a file and from a chain, and a node that a record had listed booted and voted. The reader's first form of that trial failed by its own fault: it shuffled 330 validators where there were 331.
The audit's clauses on false credentials and lying boot nodes held. A member's votes came in time in all 12 readings while 900 others called one of three nodes, 600 of them with false credentials (measured, once each).

## A second reading of `5281643b` to `ed8c81a7`

These verdicts are a model's. It wrote none of the changes and ran nothing, so it has not seen `no-answer-quota` caught again. No judge changed.

| what changed | verdict |
| --- | --- |
| The dribbler holds its first answer until one-third slot too | Harder on the quota, with cause: `drop_hasty` acts only before then. Its votes, rate, scenario and assertions are the same. **Thinner:** both variants wait, so no dribbler is given up and then floods. That flood filled `thin` to `MOST_HELD`, to be checked at the last call. The plain censor still sends early totals, but does not dribble. The old timing should stay as a case of its own |
| `a_vote_by_three_quarters_slot_...` moves into a helper | As strict: the same three cases, losses and times. `== 192` became "not under 192", of 192 validators |
| The fuzzer's `how % 6` | As strict. All six kinds are still drawn, and 6 and 7 only crashed the fuzzer itself |
| New: a silent row with the merger's own vote; `known_issue_55_...` | They replace nothing. The second expects a failure, and its control cannot supply that. No new test pins the eighth, or that a peer's early mark of "last" is disbelieved |

**Figures.** All six measured rows under "Full size", and the README's 1 in 10,000, 1 in 300 and two in three, agree with [the run](full-size.md). But the README's "no miss" at 2 s leaves out 3,067 lost late votes, and the worst machine's "half" was 44% to 62%.
The simulated line (338 ms, 514 frames, 127 kB, 333 ms) is not that run's prediction (340, 515, 132, 449, on `125x8`). It is nearest to [the waves' run](waves.md), which says 515 frames and 332 ms, on the seed that the changes were chosen on.

## A second reading of `581055bf` to `e9304f17`

These verdicts are a model's. It wrote none of these changes, and ran none of these tests. No judge or attacker of the laboratory changed. Its own changes to the audit are [listed apart](promise-checks.md#clauses-and-clients-that-changed).

| what changed | verdict |
| --- | --- |
| `known_issue_55_a_late_vote_is_at_every_node_by_the_end` had seeds 12 and 14 for 4 and 8 | **Wrong, and undone.** Its author said that the old seeds passed, but seed 4 missed an owed vote. The reader asked to keep them, which [showed that](stalled-nodes.md#what-failed). The core is mended, and the test is as it was |
| `a_follower_in_doubt_...` demands the late sum by 2,600 ms, where it forbade it until then | Reversed, with cause: such a sum can hold owed votes. It must now come 300 ms sooner, and be put off for 120 ms less |
| `a_late_vote_outlives_the_loss_of_both_its_cells` no longer expects a failure | Stricter, with the same cases |
| The tests of the clock name a peer for each sample; the scripted peers can tell the time | As strict. The values are the same, and those peers tell no time unless a test asks. No test says that a node with under five peers no longer moves its timetable |
| The scorecard's test of rows has `stalled` | As strict. The old rows keep their prices and machines |
| The pinned boot hash of the changes of 0.1.0 | Sound only because no release has that log. The assertions on the registry are the same |
| A signed record's round trip loses its host name | The product now refuses one, and a new test demands that of both the writer and the reader |
| The simulator's long tests go through `trials`, with another allocator | As strict: the same cases, seeds and assertions. The test of memory counts bytes that are asked for, whatever the allocator |
| The tests of the vector code have more sizes | Stricter. All the old sizes are still there |
| `parts_for` becomes a method; three tests of beacon nodes share a helper | As strict: the same values and moments |
| CI runs the test of memory beside the other long ones, and `cargo-deny` alone and offline | As strict, since both exit codes count. Two lanes now share a quarter of the cores, which can only cause failures |

## A second reading of the audit's changes, and the last commits

From `581055bf` to `64160c88`. These verdicts are a model's. It wrote none of these changes, and judged them by reading.

| what changed | verdict |
| --- | --- |
| `answers_keep_to_their_quota` | Stricter. The quota and the 1,000 pairs are the same, late requests no longer pay, and each of two victims must give a case. **Thinner:** it tries no supplier that is shunned or thought thin, though the old form no longer reached one either |
| P97 is split in two | **Looser, with cause.** The guide and `SECURITY.md` of 0.1.0 both except the development chain, so the old clause demanded what was not promised. On an external chain it is a slot stricter, with slots of 4 s for 1 s. **P97 went from broken to held by this change, and by no fix:** [the old story](bugs/45-clock-a-day-ahead.md) still needs a restart, and its two expected failures stay |
| `starved` | Stricter. The seven episodes keep their slots and range of moments, and the eighth comes after them |
| The hijacker | As strict: the same frames, moments and judge. It drops a case only for a request that the node did send |
| The shunning stage | It replaced a demand of the same day, after that failed, and **that demand was wrong:** `remember_censors` blames nobody in a troubled slot. The manual left that out, and now says it. Stricter otherwise, with two nodes and the metric. That this caused the failure was not shown |
| `behind`: the torn write | **Looser, with cause,** by the journal's account of a first form that was never committed: a kill damages no whole record. The fragment follows whole records, so no name that is needed is ever torn |
| `behind`: the rest | New, and three clauses can pass without having tried anything. `its_own_votes_...` accepts a node that is never ready, and ignores whether the 50 votes were taken. `stepped` drops a client's vote that is refused or late, and demands no least number. `thin_early_totals_...` does not check that any node took a total |
| The audit's client has priority; `audit/all` gives each run its cores | As strict in every judge, and no run is lost. Both followed failures of `every_node_was_read`, which judges the client. **Thinner:** nodes no longer compete with other runs for CPU |
| `audit/today` keeps a row that is only reported, if its run is missing | **Looser in what it shows:** unlike the others, that row is not marked `earlier` |
| `votes_for_two_heads` in `test_faulty_beacon_nodes.py` | As strict: the same faults, order, keys and assertions, at 5.1, 5.1 and 4.67 |
| `test_failing_syncs.py` waits for the Keymanager API's port | As strict. Only a failed connection is tried again, for 2 s, and the first answer is judged |
| `real_chain.py` starts both Lodestars side by side | As strict. Before genesis there are no blocks to hand over, and the restart is the same |
| The test of `bits` in `best.rs` | Stricter: every number of voters, and the old one among them |
| `known_issue_55_a_late_vote_is_at_every_node_by_the_end` has seeds 4 and 8 again | It is as at `581055bf`. The plain test of those seeds, which is removed, demanded the very clause that this one expects to break |
| `.ci/packages` installs offline; Cargo and apt retry downloads | As strict. No test is retried |

## A second reading of `a812170d` to `4bc3456c`

These verdicts are a model's. It wrote none of these changes, and ran none of these tests. No scenario, CI script or seed of an old test changed.

| what changed | verdict |
| --- | --- |
| `known_issue_313_a_node_that_is_slow_...` is a plain test, with slots of 8 s for 4 s | **Looser, without cause.** The node still answers after 2.25 s, which is now 0.28 slot and was 0.56. The fix waits 0.67 slot, but a wait of 0.3 would pass. Room for a busy machine did not need that: an answer after 4.5 s is as strict, and leaves 0.8 s |
| `a_node_with_no_inbound_port_hears_...` has 7 nodes for 4, and a builder | **Looser, without cause,** for the roster node: half of the roster was behind NAT, and now under a third is. Only the new builder [needs that](bugs/589-guests-had-no-relays.md). The old network should stay as a case of its own |
| `a_file_with_any_bit_flipped_...` flips `epochs.json` for `recent.json` | As strict for epochs, which have moved. **Looser, without cause,** for `recent.json`, which still holds slots and is no longer flipped. Both files have one reader, so little is lost. It should flip all three |
| The audit's `steady_nodes_tell_outcomes` allows `unknown` if the operator could not be asked | **Looser, with cause:** [silence is no longer a no](bugs/581-silence-taken-for-no.md). But for an idle key it now takes either answer, even if the operator has restarted and is back. It should demand `unknown` where the operator was out of reach throughout. Its author did not run the audit |
| The audit's client records a 503 with `"witnessed": false` as an empty 200. `held` and the devnet's client read it as no votes | **Looser, with cause:** that 503 replaces the empty list, and owed votes still count as misses. But the record loses the true status, so no clause can demand the 503, or see it as an error. The client should keep the status, and the judges translate it. `held` also reads the 404 "about to begin" as no votes, for any slot. Only its callers that wait for a coming slot need that |
| `a_whole_roster_is_asked_once_...` demands ten rounds in 95 s, for one | **Looser, with cause:** an answer that was kept for good denied later votes. The count is still exact |
| `lost_datagrams_are_made_up_for_...` counts only questions to the silent node | **Looser, with** the same **cause.** It no longer bounds the questions to the other 99, and should |
| `test_37_...` and `test_170_...` demand a final 400 of reading a block, and not of making one | As strict. The old demand was bug 556, and `test_556_...` demands the reverse |
| `a_new_key_is_told_nothing_...` is replaced by two tests; `what_was_heard_under_a_clock_that_was_ahead_...` | As strict. Dropping the report was bug 502, and a new key must still not open by it. Slot 902 must still bar, and must no longer open |
| The vouched export of 0.1.0's record has source 8 for 3; `before_change` has 3 entries for 1; fee recipients are sent again after an outage | Reversed, with cause: each old value was a bug. All three are still exact. The plain export keeps source 3, and another test bounds `before_change` |
| `a_node_that_heard_nobody_...` gives node 1 a key | As strict. The case with no vote is now a 503, which a new test demands. **Thinner:** that one has no restart |
| `a_disk_that_hangs_...` counts 2 jobs for 64 | Stricter: exactly the newest 64 slots must wait |
| Three tests in `splits.rs`; `peers_lift_no_bar_...`; `packets_from_later_or_earlier_clocks_...`; `reports_are_as_old_...`; the tests of the relay's allowance, the time headers and marks that are taken back | Stricter. Each keeps its cases, and has more of them or demands the safer answer |
| `known_issue_155_...` and `known_issue_313_what_a_node_has_only_just_learnt_...` are plain tests; the made-up beacon node refuses committees two epochs ahead | Stricter, with the same stories |
| The planted `apart-tells-a-new-key-old-news`, `peers-time-ignored` and `floor-fixed-at-start` | As strict, by reading: the same faults in code that has moved. The last now also removes the new floor by the clock, which would hide it |
| The tests of the pool, of `recent` and of the note of the time move; the "newer" history is version 3; two tests of the backlog use registrations; many tests share a helper or take new arguments | As strict: the same cases and assertions |
| The core's test nodes and `harvest` started before their slot | Undone with the fix of bug 624. They are as at `a812170d` |

These tests were both added and changed since `a812170d`:

| what changed | verdict |
| --- | --- |
| `a_restarted_merger_pushes_no_part_...` expects a failure | **Looser, with cause:** [its fix was undone](bugs/624-forwards-across-a-restart.md). It ends at its first failing case, so the later ones no longer check delivery. That half should be a plain test |
| `assert_no_circle` allows 32 singles for each node, where it was 32 in all | **Looser.** The new row of three is a cause, but the bound for two nodes that name each other has doubled too. Only the row should get more |
| `an_export_that_was_repeated_still_moves_the_keys` is replaced; `an_export_under_a_slow_clock_...` demands a refusal at an hour, and cover at 59 s | Reversed, with cause: the first demanded something slashable, and a refusal is as safe as cover |
| `a_first_node_that_is_far_behind_...` has another ending; a reply with no limit header now sets no limit | As strict, for rules that changed |

**New tests.** None asserts nothing: each that lacks an assertion of its own fails by a helper's, or by a wait that runs out. That was found by a search, and not every new test was read. Four can pass without showing their claim:

- `a_quorum_is_told_again_...` compares two lists that may both be empty.
- `a_node_wants_another_credential_...` passes if the node never got its first.
- `a_reader_waits_until_what_it_gets_...` passes whenever the wait uses up the reader's patience.
- `test_556_a_slow_answer_is_beaten_neither_...` asks until the first beacon node wins once, so a spare may win any number of times before that.

## A second reading of `38868352` to `9d7efb91`

These verdicts are a model's, by reading. It wrote none of these changes, and ran none of these tests. No CI script, old scenario or seed changed.

| what changed | verdict |
| --- | --- |
| The audit's `steady_nodes_tell_outcomes` | Stricter for idle keys. **Looser, without cause,** for a vote that was cast and is not here. If its operator was steady and in reach, only `unknown` passed. Now `not_seen` passes too whenever the record cannot tell whether two thirds of the roster answered, though that operator knows of the vote |
| The stories of `test_faulty_beacon_nodes.py` keep their folders in memory | **Looser, without a cause that was shown.** No deadline there includes a real sync any more. It is [a precaution](chance-failures.md), and no failure was traced to the disk |
| The audit's `steady_nodes_witness` counts every peer at the slot's end | **Looser, with cause,** after a failure in which `false` was the truth. The vote must still be lacking, and from the last quarter |
| The story of `test_signing_api.py` | **Looser, with cause:** genesis is 3 s later, since a signer rightly sat out epoch 0, and the client's own checks no longer use up the slot. Keys vote side by side, and the gauge is read at the story's end. Slots and assertions are the same |
| `validators_and_nodes_join_leave_...` gives each node its own chain client | **Looser, with cause:** one client waited for all four disks in turn before the first head. Slots and counts are the same |
| The tests of `time_poll` move, and their rig's answers are confirmed | As strict, but `peers_with_no_inbound_port_...` is **looser, with cause:** its old demand was bug 508. A new test demands the reverse of unconfirmed answers |
| `what_a_later_release_adds_...` sets six unknown bits for seven; the fuzz target `inquiry` allows bytes after a question | **Looser, with cause:** that bit now has a meaning, and an older test demands that such bytes are passed over. That target and `datagram` reach more code |
| The audit's builders have default settings | Stricter. `introduced` is the old run `builders` whole, and `together` fails by bug 54 |
| The three clauses of `behind`; `ended_slots_are_kept_...`; `audit/today`; the client's 503 | Stricter, and each can now fail. **Still thin:** `thin_early_totals_...` needs only one taker in one slot, and only `only_a_witness_...` demands the 503 |
| The expected failures of bugs 93, 524, 550, 562, 609, 627 and 669 are plain tests | Stricter. That of 609 now waits for its condition, and demands it of both nodes |
| `real_restarts.py` has a second kill | Stricter: a kill after the vote may no longer cost the next slot |
| Two tests in `keys/retired.rs`, one in `keys/stored.rs`, the wire's list of items, and `anyone_is_told_the_time_...` | Stricter: the same cases, and more demands |
| Two planted bugs follow a line that changed; `test_369_...` and `test_564_...` share helpers; other tests take new arguments or types | As strict. Every planted bug's anchor matches once |

**Strict again** are the last section's slow node (4.5 s), the four nodes with two behind NAT, the flipped `recent.json`, `held`, `lost_datagrams_...`, `assert_no_circle`, the delivery half of bug 624's test, and all four weak tests.
The devnet's client still reads the 503 as no votes.

**New tests.** None asserts nothing. The new fuzz targets were not read. These could fail by chance, the likeliest first:

- The three of `test_signers_forks.py` demand every vote by two-thirds slot, once, and their folders are on the disk. An empty slot leaves a second.
- `a_batch_that_only_one_merger_got_...` and `what_an_earlier_life_has_served_...` kill a node right after a reading, which waits only 100 ms for the disk's writer.
- `test_670_a_client_...` asks once, at the slot's first instant. `test_671_...` demands a refusal for the last epoch as soon as this epoch's reorg shows.
- `the_duties_that_a_signer_apart_skips_...` reads the slot and the counter one after the other, and its bound has no slack.
- `a_reader_is_answered_while_another_pays_...` bounds a count that grows with the processor's speed, and with any stall of the test.

Four tests changed after that reading. Another model read those, and ran none:

| change | verdict |
| --- | --- |
| `steady_nodes_tell_outcomes` | Stricter: it only narrows the allowed set to `unknown`. It has still not been played. It calls an operator steady that ran from the slot's start, where `whole` needs 500 ms more; that demands `unknown`, the safe answer. |
| `a_confirmed_peer_breaks_a_tie_...` | As strict: exact equalities on the same inputs, now for the safer verdict. A new test demands `Firm` at exactly half, so always answering `Few` fails. |
| The made-up beacon node takes votes | No assertion changed, and the restart is back within its slot, so stricter in effect. It takes any body, and those stories no longer pass through a refusal, which none of them asserted. |
| `a_reader_is_answered_while_...` | **Looser, with cause.** The old bound was on one run of 100 questions. Now one good run of ten is enough, and it tries until it gets one, so a node that usually made the cheap reader wait would pass. One that always does, as the bug did, still fails. It also fails for good if all 300 dear answers come first. |

## A second reading of `ecca2f46` to `6eda209e`

By a model that wrote none of these changes, and ran none.

| test | verdict | why |
| --- | --- | --- |
| vouches.rs `a_key_that_may_have_aggregated_`, `a_block_since_the_start_` (replaced) | as strict | Exact lists for three signs and two lives. The first demanded bug 730. |
| `each_type_that_gloas_adds_`, fuzz `signing_request` | as strict | Still equalities. |
| returns.rs `a_service_with_read_only_keystores_needs_` | looser with cause | Gives up "needs no operator" for 732. Stricter on safety. |
| keys/model.rs | looser with cause | 732. Same draws. Wider than needed: it excuses a moved read-only site even if an import has taught the path, and mends by `keys import`, not the guide's `import-history`. returns.rs covers both. |
| own_votes.rs `the_duties_that_a_signer_apart_skips_` | as strict | Same bound; baseline and first slot now match. |
| forks `a_first_node_that_is_far_behind_` | as strict | An equality for a changed rule (676). Nothing now demands that a fork once had is kept. The other fork tests are only moved. |
| signer tests/blocks.rs, proofs.rs, closing/tests.rs, share.rs, splits.rs, `assert_valid_votes`, fuzz `inquiry` | as strict | New signatures or helpers. |
| Expected failures made plain: 530, 562, 676, 641 (idle), 348, 54 (two), 55 (one-way), 627 | as strict (stricter) | Same bodies; 627 gains a time. |
| `a_merge_crosses_a_builder` | as strict (stricter) | No miss at all, where the old one forbade only a subset. Its helper tolerates `LateSpread`, but the case has no late vote. |
| `known_issue_240_` made plain | looser with cause | Same bounds, but the test's own model now grants the earnings, so it does not show the fix. Only strangers_votes.rs can. 240 stays a known issue, and this was its expected failure. |
| `known_issue_640_` | as strict | Same bound, for the narrower issue. |
| Failover stories back on disk | as strict (stricter) | |
| real_restarts.py | looser with cause | Lighter for the harness (six clients, 150 s), by the clients' logs. Sealcast's assertions are unchanged, and one is added. It has passed only with slots of 8 s. |
| restarts.rs, two with `wait_until_served` | looser with cause | Limit 8. Wider than needed: the 100 ms times the whole polling loop, not one reading, so a vote that merely arrives slowly also skips "saved before served". Time only the last reading. |
| `a_silent_roster_is_asked_`, `a_sum_that_is_listed_apart_`, `each_kind_has_its_lengths`, wire.rs, members.rs, test_openapi.py, lab/check `judge_readings` | as strict (stricter) | Old demands kept, more added. |
| safety/world.rs, scripted.rs, net's test network | as strict | They model the new detours, or add options that are off by default. I did not audit the simulator's model of detours. |

Changed after that reading: the new test of a container's empty disk became the expected failure of [bug 732](bugs/732-read-only-keystores-failed-open.md), since its fix was undone.

## From `49c3eb68` to `1f647a6f`

A short reading by a model that wrote none of these. It read only the hunks that remove an assertion, a wait or a test, and ran nothing.

| test | verdict | note |
| --- | --- | --- |
| Expected failure 776 made plain | as strict | |
| Expected failure 562 made plain | mixed | It now verifies the signatures, but takes votes of slot 13 or 14, where it demanded 13. |
| `test_674_`, `wait_until_served`, `a_vote_that_comes_to_a_node_off_the_roster_` | stricter | |
| The tests of which disks bear out a denial, and `known_issue_592_` | replaced | Their rule is gone. The new test lets a node speak only for slots that it has run. |
| `a_stranger_that_proves_counted_votes_` | looser with cause | The old demand was bug 585. |
| `a_fork_that_no_node_has_is_in_doubt_` | changed with cause | The old demand was the rest of bug 562. |
| `peers_can_ask_for_only_a_few_parts_` | changed with its rule | The bound is now for each batch, and not for each duty. |
| `test_757_`, keys/model.rs, `a_node_that_is_not_upgraded_`, `every_boot_hash_that_a_feed_has_had_` | not judged | The last is the reader's own change: it unwraps a new `Result`. |

## The rest of those, and tests that had not been seen to fail

By a model that wrote none of these changes. It read each whole.

| test | verdict | note |
| --- | --- | --- |
| `a_stranger_that_proves_counted_votes_` | looser with cause | The old demand was bug 585. The new one can fail: it does once counted votes are not left out of a proof. |
| `test_757_` | was mixed, and is now stricter | It demands all eight votes, of both kinds of signer. But it had lost the restart within the votes' own slot, with a watch of one epoch. That is back as a second test. |
| keys/model.rs | stricter | The excuse ends with the first attempt at an import, and the guide's command must succeed. The draws and the last equality are the same. |
| `a_node_that_is_not_upgraded_` | stricter | One more demand. |
| `every_boot_hash_that_a_feed_has_had_` | as strict | An error now panics, and the values are the same. |
| `held_of_a_strangers_singles` | as strict | Its old callers get the same plan and the same moment. |

Each fix below was then undone by itself at `c305bc52`, in a build that was not kept. **Every test failed, and for its own reason.**

| bug | what was undone | tests that failed |
| --- | --- | --- |
| 592 | the demand for the slots since a restart; the steps of a long epoch | `an_operator_that_has_restarted_`; `in_a_long_epoch_` |
| 757 | the repeat; its limit to slots before the start | `watched_keys_send_` and two of `test_757_`; `watched_keys_repeat_nothing_` |
| 770 | a rare head in the running slot; at its end | both `a_running_slot_is_not_witnessed_once_`; `peers_bear_out_nothing_` |
| 822, 823 | each rule | each one's test |
| 830 | the mark; its naming of one file | both `a_deleted_key`; `a_key_that_was_deleted_twice_` |
| 831 | the data folder's word; the note of added keys; the bar for that folder alone | `keystores_that_are_restored_` and `a_history_that_is_imported_without_`; `exported_keys_that_are_imported_`; `a_start_on_the_folder_` |
| 832 | the wait for singles; for the last life | each one's `on_a_beacon_chain_a_removal_` |
| 833 | the lost vote; that of a newer key | the last two in `restored.rs` and `a_vouch_is_refused_if_the_keystores_`; `..._if_the_noted_vote_` |
| 834 | each of its two bars | its test, both times |
| 860 | the wait; its limit to the first slot | `votes_that_come_just_before_`; `a_vote_does_not_wait_` |
| 861 | each of its four rules | each one's test |
| 862, 863 | each rule | each one's test |

One more test fails only if two fixes are undone together. `a_vote_whose_client_gives_up_before_` passes without 860's naming of votes that wait, since 862 lets the request run on.

## From `c305bc52` on

By the same model. It read every hunk that removes a line of a test, and ran none of these but the audit.

| test | verdict | note |
| --- | --- | --- |
| Expected failures 624 (own disk), 730, 848 and 861 made plain | stricter | 624 on an empty disk stays an expected failure. 848 now demands all eight votes, and a valid aggregate. |
| `known_issue_851_` moves to real processes | as strict | It shows the narrower rest, beside plain stories of the same steps. |
| `test_366_it_places_` and `test_30_it_does_so_` | reversed, with cause | They demanded an aggregate that a beacon node refuses, since it reads bits by the committees of the vote's own target. The new ones also demand a valid aggregate of the next duty, so silence fails. |
| `a_duty_that_moves_later_in_its_epoch_` | as strict | Still an equality in each case, and the demand of no second vote is the same. |
| The audit's `outcomes_if_idle` | changed with cause | It demanded bug 940. It now demands `unknown` while a node that was lately heard is silent, and `not_seen` only if the whole roster answers. Between those it takes either. |
| `a_clock_is_out_of_step_` | stricter | It demands that a wider gap is tolerated, and 0.6 s is still out. |
| `a_vote_whose_client_gives_up_before_`, `a_restarted_mergers_row_` | stricter | One more key, and one more disk. |
| `an_import_changes_no_nodes_key`, `an_export_from_an_old_record_`, the vouches' notes, `free_ports` | as strict | Helpers and signatures. |

Changed after that reading, up to `a480ab1e`:

| test | verdict | note |
| --- | --- | --- |
| `test_366_it_places_` and `test_30_it_does_so_` | as at `c305bc52` | [Their fix was undone](bugs/926-bits-by-the-new-seats.md), and its own test is an expected failure. |
| `a_vote_at_a_roster_node_that_was_lately_cut_off_` | **looser, with cause** | The wait is now three slots, which a busy machine can miss. So it tries until one try succeeds, and a node that usually denied the vote would pass. Its check of `--stopped-node` is gone. |
| `a_node_that_has_been_down_for_a_while_` | changed with its rule | It no longer demands a doubt after 35 slots. |
| The audit's `outcomes_if_idle` | changed with that rule | It demands `not_seen` again once a node has been silent for four slots, and `unknown` in fewer cases. **`restarts` and `pauses` were not played with this form.** |
| `a_lone_node_still_votes_`, `a_vote_at_a_stranger_whose_chain_is_down_`, `real_chain.py` | as strict | Only their set-up changed. The last was not read. |

The planted bug `keystore-deletion-unsynced` was no longer caught, since marking a deleted key now syncs its folder a second time. The plant takes out both syncs, and the same clause catches it again. Nobody else has read that change.

## From `622ec361` on

A model that wrote none of these changes read them, up to `76678475`, and ran few.

**Weaker**

- `test_a_clients_copy_of_a_vote_breaks_no_batch_` (test_signing_api.py): **weaker.** "Never handed over" became "not within two slots". The new rule forces that here, but the stand-in, `test_1023_batched_votes_`, passes if only one of three published slots has no singles. No test now demands it of every published batch.
- `a_roster_node_whose_clock_is_far_behind_` (now in `splits/large.rs`): **weaker.** The skew stayed 1.5 s while the slot grew from 1 s to 4 s, so it is 0.4 slots behind, for 1.5. Such a node may simply answer. `-6_000_000` would restore the ratio (not run).

**Changed with their rule, and as strict about the new one**

- `a_node_that_missed_a_change_takes_no_epoch_`: two of three conflicts are now lawful replacements; two wrong counts took their place.
- `test_730_a_true_vouch_` (now 901), `on_a_chain_that_is_not_justifying_`: stricter; a refusal first, then the flag.
- `own_chain::post`, `released/fed.rs`: a 202 is taken only for a listed unsaved epoch, or is followed by a 200; that case was a 200 before.
- `keys/{copies,model,retired,returns}.rs`: only `--new-keystores` is added. The random model never meets the new refusal; `keys.rs` tests it.
- `a_node_with_one_of_four_down_`, `a_node_that_is_cut_off_is_not_taken_`, `a_silent_operators_keys_`: the control "no" is now a 503 with its reason checked; more is demanded of safety.
- `a_node_that_has_been_down_for_a_while_`: moved to 101 nodes, the same demand, but now only among the long tests.
- `the_larger_side_of_a_split_`, `the_larger_side_says_nothing_`: stricter; the row is protected even when named as stopped.
- `under_drawn_faults_no_key_is_denied_`: stricter on denials; its floors of 1,000 now span twice the runs, so they bind less.
- `lost_datagrams_are_made_up_for_`: the limits grow by exactly the one node.
- `in_a_small_network_a_late_vote_goes_to_four_gatherers_`: the old input now gives 2, not 4, and is pinned by `but_only_to_its_mergers_`; the old demand stands on a fuller total.
- `a_run_in_which_nothing_was_owed_fails`, and the judge's `if !owed.is_empty()`: no miss can be hidden, since lacks are a subset of owed; only `checked` falls.

**Stricter**

- `a_vote_at_a_roster_node_that_was_lately_cut_off_`: any denial fails it again, as before `d96b91f0`, with no retry over a denial.
- `known_issue_940_..._long_been_cut_off`, `known_issue_944_`, `test_known_issue_926_`: must now pass (940 only among the long tests).
- `known_issue_945_`: replaced by a test that must pass, with the same 3,000 and 250 ms, and one on real nodes.
- `a_silent_node_that_was_lately_heard_`: all its demands are in `on_a_small_roster_any_silent_node_`, for a node nobody heard.
- `a_signer_that_missed_genesis_`, `the_json_has_every_field_`, three in `test_openapi.py`, `each_kind_has_its_lengths`, `a_vote_is_news_once_`: only add.

**As strict**

- `restored.rs` (four) and the signer's `blocks.rs` (four): the time is confirmed by the life's own clock, so only the note can stop the second signature.
- `Desk::signing`: waits for a log line; no assertion changed.
- The core's unit tests after the cut: no input, limit or expected value changed. `Lone` copies some of the shell's wiring, so these no longer cover that wiring.
- Planted bugs in `5-core.toml`: paths, and two anchors for the same expressions. I did not run them.
- The checker's `connected.rs`, `intake.rs`, `packing.rs`, `hosts.rs`: the same logic moved, and waits added.
- `a_reader_that_is_parked_`, `a_vote_that_comes_to_a_stranger_over_64_`, `a_vouch_that_was_taken_`, three in `inquiry/tests`, two in `driver/proofs.rs`, and those of `parts`, `resolver` and `datagrams`: new signatures or helpers only.
- No existing scenario or scorecard case file changed.
- `a_guest_calls_all_of_a_huge_roster_`: a new argument only. `no_member_is_denied_of_a_batch_`: its start moved to a helper.
- `known_issue_55_a_late_sum_`: stricter; the same body must now pass.
- The scorecard drops the short-of-CPU row only of `day-1500ms`, which is new.

Another model read what changed after that, up to `4a5c8f12`.

| test | verdict | note |
| --- | --- | --- |
| `known_issue_880_machines_that_lose_half_` | **looser** | With the simulator's new charges, five of its first eight stalled runs also break `late_accepted` and `votes_when_asked`, and the first of those does so with the old rules too. Stalled runs may now break those two. Seeds, workload and the control are unchanged. Only cheaper signing, or the old charges under a name, would make it as strict. |
| `late_tests.rs`, which is new | eased after it failed | Two of its eight cases on a fifth of a core lost 4 and 8 votes. All eight must lose none on half a core. On the reader's advice they also still run on a fifth, where they may lose 20 and break nothing else. |
| `the_line_under_a_headroom_` | as strict, after the reader's advice | The search also ends where the slot never settles, and its seed now does. A second seed must show a true miss, and the lower end must now settle too. |
| `forget_genesis`, in five of the operator's tests | as strict | They edit a genesis on purpose, which a data folder now refuses. |
| `test_a_clients_copy_`, `splits/large.rs` | as strict again | The two that the first reader found weaker. |
| `test_1023_` | stricter | All three slots. |

## From `aec1ac97` on

Two models that wrote none of these changes judged the first table. The core's tests are in `crates/protocol/src/column/tests`.

| test | verdict | note |
| --- | --- | --- |
| the signer's `benches/shared.rs` | **looser** | It judged the slower of two signers with different heads, which was 43 and 21 ms behind a local record. It now judges the quicker, and prints both. |
| `assert_bars` in `crates/signer/tests/shared` | as strict | It waited for the refusal `barred`, but a signer that has seen the lost write rightly gives `below_marks`. It now takes either at the first try, with nothing released, and demands `Barred` for a block. |
| the core's `times`: the last owed vote | **changed with its rule** | A test of the last owed vote replaces one at `owed_until + SKEW`. The behaviour has changed. |
| the core's `times`: a trickle | as strict | It moved to `tide.rs`. |
| the core's `leaving` | changed with its rule | The merger's case is now 50 ms. The follower's case is kept, as a new test. |
| the core's `turnout`, `late`, `waves` and `walk` | changed with their rules | They follow the new rules, and were tightened on the readers' advice. |

**The new tests in `tide`, `neighbours`, `plan` and `standing` were not each seen to fail without their change.**

The changes below are as their authors described them, or as their diffs show. Unless a later table names them, nobody else has judged them.

| test | change |
| --- | --- |
| the signer's ledger in `tests/mod.rs`, and the judge's `local/signing.rs` | They also fail on any two values for one slot, and apply the rules of target and surround only to pairs in Ethereum's form. `a_chains_own_value_conflicts_only_` plants that. |
| the script in `docs/guides/chain-team.md` | It posts own values. Its last check is a quorum for slot 5's value, where it was `justified = 5`, and it also runs the example chain. |
| `with_no_arguments_it_keeps_every_promise_` | Its workload has a crash and one more slot. It wanted full coverage in 7 slots of 7. It now wants that in 7 named slots of 8, and `durable`, `barred` and `same_bytes` held. |
| `a_run_or_a_range_that_owes_no_vote_fails` | The same text, but its scenario now has that crash. |
| `a_clause_with_no_checks_is_shown_as_not_tried` | It wanted three clauses' names beside the promise. It now wants their number there, and each name in the page's table. |
| the planted bugs `no-subgroup-test`, `no-random-weights` and `sieve-tests-one-sum` | They point at the moved code, and the first two also cover the sieve in vectors. |
| the tests against `blst` | They expect results from four lanes where they expected none, and also try the largest products and every point of order 13 and 23. |
| the chain's `long_logs.rs` | Each 200th change also carries a true and a false statement of a home. |
| the operator's `beacon_lives/beacon_node.rs` | The stand-in lists validators from the first id that is asked for, and no longer from 0. |
| `.ci/operator-tests` | Each test has its own `XDG_STATE_HOME`, since two that begin in the same second would heed each other's notes. |
| `test_a_key_that_is_deleted_at_one_signer_` | It also tries a post that fails (bug 1163). |
| `an_item_of_a_later_version_is_passed_over_`, and the played next release | Their unknown extension has another number, since theirs is now in use. |
| the judge's account of a miss | It names an honest validator's vote before an attacker's. No verdict or count depends on that. |
| the audit's `history_outlives_an_empty_disk` | It now demands that a deletion is refused until the time is confirmed, confirms it, and then demands all that it did. |
| `after_a_reorg` in `test_left_over.py`, `stake/tests.rs`, the core's `server.rs`, and literals of `DevChain` | Only a new parameter or field. |

A third model then read the later of these changes, from the first draft of the new waves up to `e58af802`.

| test | verdict | note |
| --- | --- | --- |
| the core's `late_votes_are_repaired_before_the_deadline_` | **looser** in one respect | It held that from 2,300 ms every digest covers late votes. It now takes that change anywhere from 1,400 to 2,650 ms. It is stricter in that no peer prompts it, and an early digest must not cover them. |
| the core's `the_last_vote_that_may_be_owed_` | **looser,** with its rule | "With the first wave" became "by then, or a tick after it came", and the margin of `SKEW` is gone. It now covers any timetable. |
| the core's `leaving` | mixed | Stricter than its draft. Against the release, it no longer demands a wait at 1,700 ms, and a merger has 50 ms. |
| the last old test of the signer's `contact.rs` | **was looser,** and is tightened | It demanded no `claimed` where it had demanded no `newest`, by which a signer signs. It now demands both. |
| the core's trickle | as strict | Neither form demands that all the votes leave. |
| the core's `only_a_late_vote_waits_`, `late`, `waves`, `abuse`, `server` and `scripted`; the attackers' `tests.rs` | as strict or stricter | |
| `assert_bars`, `Pair::on` | stricter | |
| `with_no_arguments_it_keeps_every_promise_` | as strict | The restart's slot is still judged for the eight nodes that are owed votes. |
| `a_run_or_a_range_that_owes_no_vote_fails` | as strict | With the crash, it still breaks only `something_owed`. |
| `a_clause_with_no_checks_is_shown_as_not_tried` | as strict for the page | The text no longer has the names, by design. |
| the judge's account of a miss, `has_quorum`, and the report's order | no verdict depends on them | |
| stated homes in the records | as strict | But the judge takes homes from the product. Only the audit's run `features` judges where statements put validators. |
| the played next release | as strict | With the old number it fails 6 times of 6, and with the new one it passed 32 of 32. |
| `beacon_node.rs`, `long_logs.rs`, `test_two_signers.py`, `test_liveness.py`, `live_page.mjs`, the tests against `blst`, `audit/conflicts`, and the planted bugs | as strict or stricter | They only gain cases. |

These came with `ae55429a` to `972ccf5c`, and are as their author described them. The third model read them, and ran none. It finds them as strict or stricter, but for `guard.rs`, which is **looser** with its rule: 16 rows, or two suspects, now raise no guard.

| test | change |
| --- | --- |
| `known_issue_57_the_votes_of_members_`, `known_issue_55_on_a_fifth_` | They pass, and are now the plain tests `the_votes_of_members_outlive_the_loss_of_their_column` and `on_a_fifth_they_lose_none_of_the_last_waves`. `on_a_fifth_they_lose_few_` still allows 20 lost votes. |
| `known_issue_49_votes_cross_two_bridges_in_a_row` | Its two cases now pass, and have joined the plain test. The bug has only moved, so the expected failure now has seed 43. One seed in 60 fails, as with the core before. |
| the core's `guard.rs`, which is new | It plays 28 rows in place of 16, and so needs three suspects in place of two. |
| `late_votes_are_repaired_before_the_deadline_` | Tightened, as the third reader advised. |

No fault test that must pass lost a seed, or had its limit or workload changed. **But rules were narrowed after saved seeds had failed,** in [five versions](three-hops.md#where-counts-do-harm).
Several saved seeds are of shapes that miss on half of all fresh seeds, with either core: `a_tidy_day_of_128_nodes_is_delivered_under_attack` on a crowded machine, `a_realistic_day_is_delivered_while_a_fifth_withholds`, and the random seeds 156 and 534. So that they pass shows little.
The new unit tests of those four commits were not each seen to fail without their change, though the simulated runs that led to them were.

These came from the [second hunt for chance failures](chance-failures.md). No assertion changed.

| test | change |
| --- | --- |
| `quorum_slots` in `test_own_values.py` | It stops reading after 60 s, so a missing event fails the test, which used to hang. Asked for an event that never comes, it failed in that way. |
| `test_two_nodes_beside_different_forks_` | Its nodes cannot draw the ports of the second etcd member. |
| the operator's `bad_input_has_its_exit_code_` and `sigterm_ends_a_process_that_is_stuck` | They run in a temporary folder, and no longer leave `data/` in the checkout. |

## From `a1767648` to `bada3ef7`

Judged by a model that wrote none of them. It read them, and ran none. "With its rule" means that the product's rule was changed on purpose.

| test | verdict | note |
| --- | --- | --- |
| the judge's ceiling, in `lab/evidence/src/run.rs` | **looser,** with its rule | It grows with slots over 4 s, with members, and with half of a merger's votes above 16,384. If any fault takes a whole column, every node gets that column's votes as its own, in every slot of the run. Nothing changes in `larchmont` with no such fault. |
| `test_356_a_restarted_node_` | **looser,** with [its rule](bugs/1153-an-old-epoch-was-not-checked-against-blocks.md) | The idle key had to be answered as soon as the live one was. It may now get a 503 until slot 12, when the last check is skipped. The answer needs slot 11's block, so under a slot is left for that check. |
| `no_statement_can_take_a_number_` | **looser** than its first form, with [its rule](bugs/1401-a-high-number-split-the-releases.md) | It now tries only the check that `admit` makes. For a chain's epoch, `known_issue_1282_` is expected to fail. |
| the audit's P143 | **looser,** with [its rule](bugs/1234-a-restored-lone-signer-believed-its-clock.md) | A roster of one now waits after a reboot. The clause was not changed, and still demands a vote there. Its made-up reboot leaves `signed-in-boot` alone, so it no longer plays a whole one. |
| `other_work_waits_for_few_of_the_readers_` | **looser** in what it covers | The same text, but replies are now cut into pieces in another layer, which it does not pass through. |
| the signer's `contact.rs` | with its rule | Ten replies on an untrusted connection ended the contact. Now a thousand must neither end it nor earn trust, and the loss of a majority must end it. |
| `a_record_of_validators_` | with its rule | A save is due after 4 slots in place of 8. The sizes stand. |
| `an_old_epoch_that_cannot_be_compared_` | with its rule | The two running epochs must be asked for again too, and must still be held. |
| `a_node_that_missed_a_change_` | with its rule | Its client repeats every dropped epoch, since streams now wait at one. No assertion changed. |
| `keys/retired.rs`, `keys/returns.rs`, `doctor.rs`, `vouches.rs`, `kept.rs`, and the signing API's tests in `interop/` | with their rules | They add `--new-keystores`, a confirmed time, a passed key, a later version or an `Accept`, and demand all that they did. |
| `a_lost_question_is_repeated_` | as strict | The answer of a peer that does not compare must now leave the slot in doubt. |
| `known_issue_580_a_last_vote_`, `known_issue_501_`, `known_issue_57_a_full_network_` | stricter | They must now pass. The first keeps its assertion, and the second has a form that also votes. Bug 57 is still open, and [no test now shows that case](bugs/57-full-size-under-faults.md). |
| `a_slow_clock_does_not_make_the_last_lifes_votes_anothers`, and the rest of `watched.rs` | as strict | They have moved to `tests/shared/watch.rs`, run with both kinds of record, and demand a vote. A draft left out the epoch of the start, which is back. Peers now tell the time throughout, and not once. |
| `under_drawn_faults_no_key_is_denied_` | stricter | The same seeds. Large rosters alone must meet the floors that both sizes met together, and small ones have their own. |
| `a_post_that_rests_holds_up_no_other` | stricter | It also pins the longest rest. |
| the signer's `benches/shared.rs` | stricter | It judges the slower signer again. |
| `on_a_fifth_they_lose_few_`, `the_line_under_a_headroom_`, and the simulator's tests with [saved counts](saved-counts.md) | stricter | The first may lose none, the second needs both seeds, and the rest gain a cap. Their seeds and attackers are as before. |
| the scorecard's `day-1500ms/short` | an easier load | It has four times the cores, without which no vote was owed. It is now played by default. |
| the rooms' two tests, `moves.rs`, `round_trips.rs`, the rigs and `lab/devnet` | as strict | They have moved, or have a new parameter or count. |

No saved seed changed. But [saved seeds decided](moving-saved-seeds.md) the form of one fix, and kept those of bugs 1311 and 1314 out, so that they pass says little about the core.

`3907e61c` changed the launcher, and was missing from this page. It is **looser**: a paused or restarted node with a slow clock, which is owed no vote, may give its deadline's reading later. The report [now counts those readings](bugs/1383-checks-that-were-loosened.md).
[The strict forms](bugs/1382-the-cores-tests-were-loosened.md) of several tests on this page are back, and simulated tests are held to [saved counts](saved-counts.md).
