# 1382. Tests of the core had been loosened with its rules

**The strict forms are back, and some fail.** Found by a model that read the diffs since `622ec361`. Each that fails stands beside the test that replaced it, which bounds how much worse things may get. The core was not changed.

| strict form | today |
| --- | --- |
| `known_issue_510_machines_that_lose_half_their_time_lose_no_vote_at_its_source` | Fails. The test of bug 880 had come to excuse this |
| `on_a_fifth_they_lose_none_whenever_the_votes_come` | Passes, and replaces `on_a_fifth_they_lose_few_`, which allowed 20 in each case |
| `known_issue_1382_a_vote_that_cannot_be_owed_by_our_clock_` | Fails. A vote that comes 250 ms after the last that can be owed waits 850 ms for the next wave |
| `known_issue_1382_a_late_cell_leaves_at_the_deadline_` | Fails by 18 ms. The old bound timed the original, and this times its cell |
| `known_issue_1382_digests_go_on_until_the_deadline` | Fails. A follower whose peers agree with it sends no digest from 2,300 to 2,650 ms |
| `a_late_vote_leaves_for_the_column_within_20_ms_` | Passes |
| `a_late_burst_outlives_both_mergers_of_a_row` | Passes, with 4 rows and with 12 |

No run has shown that the three failures of this number lose a vote.
Two old demands were not put back, since present tests demand the opposite: that a vote waits for a wave at 1,700 ms, and that it goes to four gatherers while many more are to come.
