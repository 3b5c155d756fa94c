# 72. Builders that follow many committees at one node starve each other

**Partly open,** with [no fix](no-fix.md#more-singles-than-the-strangers-share-holds): totals that do not fit the strangers' share. Some small losses near that limit are not traced, and may have one.

**Found by** a tester of the core, on real processes.

**How it showed.** One roster node, 64 committees and six builders that it had not named. In every slot about half of them lacked most of the votes, for good, with no fault (measured).

**Cause.** A guest's allowance was 4 KiB, whatever it had to follow. Its 64 requests alone cost 16 KiB. The rest came from the strangers' fund, which each round's repeated requests emptied before any answer was paid for.

**Fix.** A named guest, and each of a slot's first 32 strangers, is also allowed two requests and 32 totals for each committee that the node merges. An answer that cannot be paid for is tried again as the fund fills. Strangers are answered after all others.

**Test.** `as_many_builders_as_a_node_has_places_for_all_follow_64_committees_there`.

**Cost.** In a short row on a fast uplink, 32 strangers can have a node send them about 3 MB a slot, where 400 kB was the most (calculated). On the default uplink it is 0.8 MB. Both are within the ceiling.

**Attacked.** A new tester reran the first script, which passed. But with several heads, or late votes in many waves, builders still starved (measured). All their totals left at once, and the transport dropped what was beyond the strangers' share,
although the core had noted it as sent. Answers to strangers are now paced to that share, and the allowance is 32 totals, for eight. The test is `strangers_get_the_totals_of_many_heads_no_faster_than_the_transport_lets_them_out`.

Another tester found that pacing had made one case worse: with 12 builders and a stream of late votes, one to three lacked owed votes at the deadline in every slot (measured). Late sums took the share, and each turn began at the first committee again.
Now a stranger gets no late sum before the deadline while the pool is in use, and its answers go on where they stopped. The test is `late_votes_in_the_first_committees_keep_no_stranger_from_the_owed_votes_of_the_last`.
That tester also saw the transport still drop 30 to 135 datagrams a run where the share was used up, which is not traced.

A third tester found owed votes in time in all 65 slots. But with one head and twelve waves of late votes, some builder ended without late ones in 7 of 36 slots with 12 builders, and in 8 of 9 with 16, though the share was not used up (measured).
A builder that was behind asked again for all 64 committees in each round, and those requests used up what its answers needed. Its requests are now free, within their own quota. The test is `a_builders_requests_do_not_use_up_what_its_answers_need`, and in the tester's case all 16 are whole in 9 of 9 slots (measured).

**What is left.** The promises give all strangers a fixed share, so enough of them can need more than there is: on the default uplink, a roster of one serves eight strangers five heads of 64 committees by the deadline (simulated), and eight heads would be over that share (calculated). Late votes run out sooner: with three heads and a stream of them, two or three of eight builders ended each slot without some (measured at `0f11343`, before the last mend).
Name the builders that matter. `known_issue_72_as_many_strangers_as_a_node_has_places_for_get_eight_heads` shows it.

**Attacked after the last mend.** A tester read the mend and reran the case of 16 builders and twelve late waves: all were whole in 6 of 6 slots, while the transport still dropped 116 datagrams over the share (measured). No stranger that floods free requests was run; by reading, the quota for each duty still bounds them.
