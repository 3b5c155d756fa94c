# 57. At full size, votes come too late under crashes and splits

**Open.** Figures are simulated, for one slot of 2,500 nodes at `2a7fa1c`.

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

**Cost.** [Run side by side](../../docs/performance.md#what-the-fixes-cost) with `2a7fa1c`, the code of `7de1cf1` misses less in 11 of 15 runs that missed before, and sends 12% to 71% more bytes in them.
The other four got worse, and were not traced: five slots of a realistic day (117 misses for 36), and one seed each of a tenth cut off (858 for 532), a half split (2,696 for 2,531) and two cuts at once (195 for 24).

**Left to try.** A prototype with a rule for each passed the whole of `larchmont-faults`, and took `larchmont-day-faults` from 1,629 misses to 27, for 28% more frames in a tidy slot. It makes one case worse,
where a region is cut off twice (367 misses for 3), acts only in large networks, and was never run on real nodes or under a censor. Beyond it, a stand-in could push its early orphans as one sum for each home.

**Test,** which is expected to fail: `known_issue_57_a_full_network_delivers_as_a_tenth_is_cut_off`, in `lab/sim/src/known_issues.rs`. It has 858 misses at `7de1cf1`, traced earlier to overlaps and the third cause.
Since some of these rules were taken in, the slot in which a third lose power has had no miss on two seeds, and the half split on a day still has 7,102 and 2,696.

**Attacked.** A second reader ran 24 whole cores with one hostile, on 20 seeds for each attack (simulated), and no owed vote missed the deadline. Its 68 late singles,
sent unmarked to every node so that they are carried at once, cost the network 1,049 checks, for 1,038 if marked as late and 99 with no attack. Stray batches together with
forged totals cost nothing that showed. A supplier that forged sums was banned, and those runs did not reach the rule that follows again. By reading, that rule asks only the
supplier, once a round, until the deadline, and within that peer's 24 requests. A stray batch waits only at a follower, 30 ms at a time and not in the last 180 ms before the
deadline, and the sum that it waits for is dropped from what is expected once it is refused.
