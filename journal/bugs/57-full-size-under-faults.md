# 57. At full size, votes come too late under crashes and splits

**Open,** but far rarer. The review of `2a7fa1c` found it. Figures are simulated, for one slot of 2,500 nodes, at that commit unless they say otherwise.

**How it shows.** There were 64 and 131 misses on two seeds as a third of the nodes lose power, about 100 as a one-way split begins, 123 and 532 as a tenth is cut off, thousands in a half split on a realistic day,
and 33,032 as a split heals on crowded machines. Most of the votes come a few hundred milliseconds late.

**Causes.** Most are wrong rules, and not a lack of CPU. Overlaps are [bug 52](52-overlaps-cut-by-the-wrong-node.md).
1. A follower that has taken an answer from a second merger shelves its supplier's later sums, and waits before it says so.
2. An owed vote that a stand-in gets after one-third slot is held until the deadline, as if it were late.
3. On the small side of a split, guessing at mergers fills the uplink, and the late answer to an old probe is taken for a heal.
4. One stand-in gets all of a row's orphans, and the loss of a far home is noticed too late.
5. A node on the small side of a one-way split does not notice it.
6. A slow node checks its own totals last, and asks for more meanwhile.
7. After a heal, sources send their votes again, and the two sides' cells cross.
8. A stray hostile batch is counted just ahead of the total, which then crosses it.

**Mended so far,** at every size: causes 1, 2 and 8. Their tests are `a_supplier_whose_sum_does_not_fit_is_told_at_once_what_we_hold`, `a_vote_that_is_sent_as_owed_is_carried_on_at_once_however_late_it_comes`
and `a_stray_batch_does_not_overtake_the_sum_that_it_would_keep_out`. And from the first round on, each sum for a follower contains those before it (`once_repair_has_begun_each_sum_for_a_follower_contains_those_before`).
A follower of overloaded mergers used to get only increments, each of which crossed another merger's answer. The shape of seed 156 failed on 11 fresh seeds of 24 without that, and on none with it. It costs bytes where totals have many gaps.

**The other causes** have since got their rules (3, 9, 10 and 12 of the [protocol](../../docs/protocol.md)). Each has a test that fails without it, in `tests/orphans.rs`, `trouble.rs`, `behind.rs`, `mending.rs` and `spares.rs`.
Those about noticing a fault, spares and overlaps hold at every size. Those that ration a long column's work hold only from twelve rows on, where a fault makes a network *mending*.

| misses on seed 4001 | `2a7fa1c` | these rules' first form | with the mends below |
| --- | --- | --- | --- |
| a third lose power | 64 | 0 | 0 on 4006 |
| a tenth are cut off | 532 | 10 | 0, and 0 on 4005 and 4006 |
| a half split on a realistic day | 9,301 | 118 | 8, and 5 on 4005 |
| two cuts at once | 24 | **437** | 0 after one mend, as on 4005; 3 after six |
| the vote splits on a realistic day | | 3 | 0, and 0 on 4005 |
| a split heals, at the usual prices | | 0, but **1,976** on 4006 | 0 on 4006 to 4008 |

Each figure is one run. The last column is from trees with some or all of the mends, shortly before `92d1a4b`, and the mends were tuned on 4001, 4005 and 4006.
A tidy slot, crowded prices, a censor and whole scenarios were not run again at full size.

**Seven more causes** came from tracing the first form's misses. Besides, the spares stood in the roster's order, so that one region's came together. Each of the seven is mended:

| cause | test |
| --- | --- |
| Everyone was called only once a slot, so a second split went unnoticed. | `a_small_side_that_is_split_again_finds_out_at_once_that_its_mergers_are_gone` |
| Followers took a second standing supplier as a fault began, and slow nodes drowned in double sums. | `when_a_fault_begins_a_near_supplier_is_left_only_if_it_is_lost` |
| A merger on a small side pushed each orphan to about 75 silent mergers, and answered nobody for 600 ms. | `a_merger_on_a_small_side_pushes_nothing_to_the_lost` |
| With 2 of 12 near mergers left, probing four at a time took three rounds. | `if_a_round_of_probes_finds_no_merger_all_near_ones_are_probed` |
| A slow node spent 400 ms on late sums before it asked for what it was owed. | `a_follower_in_doubt_puts_off_a_late_sum_but_counts_it_by_the_deadline` |
| For a shared key, a busy home merger seemed silent and was not asked. | `the_homes_mergers_are_asked_for_a_shared_seat_even_if_they_seem_silent` |
| Two signers' batches crossed over a heal, and the gatherer asked for the whole batch, which splits nothing. | `a_gatherer_names_the_shared_seats_to_the_source_of_a_batch_that_is_in_the_way` |

**Tried and dropped:** letting a node that is behind ask for the committees that it follows, and skipping silent mergers in half splits.

**Cost.** See [the figures](../figures-of-0.1.0.md#what-the-fixes-cost). With the first form, a slot with a fault sent 12% to 81% more bytes than at `2a7fa1c`. Most of a healthy slot's cost is the probes that notice a fault in time.

**Left.** Mergers at half speed have 600 to 1,000 pieces queued, a small region's two mergers are swamped by surveys, and a second split is noticed late. A stand-in could push its early orphans as one sum for each home.

**Tests.** `a_full_network_delivers_as_it_splits_in_half_on_a_realistic_day` was expected to fail until bugs 1310 to 1319 were mended, and must now pass, like `a_full_network_delivers_as_a_tenth_is_cut_off`. No fresh seed was played, so the bug counts as open, with no test that shows it.

**Attacked.** A second reader ran 24 whole cores with one hostile, on 20 seeds for each attack (simulated), and no owed vote missed the deadline. Its 68 late singles,
sent unmarked to every node so that they are carried at once, cost the network 1,049 checks, for 1,038 if marked as late and 99 with no attack. Stray batches together with
forged totals cost nothing that showed. A supplier that forged sums was banned, and those runs did not reach the rule that follows again. By reading, that rule asks only the
supplier, once a round, until the deadline, and within that peer's 24 requests. A stray batch waits only at a follower, 30 ms at a time and not in the last 180 ms before the
deadline, and the sum that it waits for is dropped from what is expected once it is refused.

Another reader found seven ways to abuse the later rules, each now mended and a test in `tests/abuse.rs` or `safety/mending.rs`. Two made a follower miss: a supplier that padded its total so that every honest digest was smaller,
and one that slipped a crossing sum ahead of each honest answer. And 200 copies of one vote kept a node "behind", so that it asked nobody.

**Members who lose a column, tried again.** In three traces, a source tried the dead mergers a few at a time, and reached a new one only about 900 ms after one-third slot. Misses on seeds 1 to 4 of `57-members-lose-a-column`:

| | misses |
| --- | --- |
| as it is | 19, 0, 815, 0 |
| a source calls the next mergers once its own two are silent | 16, 0, 618, 0 |
| it also sends them its votes once three are silent | 4, 0, 565, 1 |

Neither ends the misses, so we kept neither. Votes that a merger had acknowledged before it stopped give no early sign at all.
