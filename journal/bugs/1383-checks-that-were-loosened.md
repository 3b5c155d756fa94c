# 1383. Four checks beside the core had been loosened

**Fixed, but for one floor.** Found by a model that read the diffs since `622ec361`. Each check had been changed together with the code that it judges.

| check | what it had let pass | now |
| --- | --- | --- |
| the benchmark `shared` | It judged the quicker of two signers | It judges the slower. That was last measured at 21 to 27 ms against a limit of 10, so expect it to fail. It was not run again, since the machine was busy |
| `under_drawn_faults_no_key_is_denied_` | Its floors spanned small and large rosters together | Each has its own |
| the launcher's [second reading](1001-a-slow-clock-was-not-read.md) | Nothing showed that a node had answered late | It is recorded, and the report counts it in `readings/second` and in a note. The test is `the_report_counts_the_readings_that_were_tried_again` |
| `the_line_under_a_headroom_` | One of two seeds had to miss | Both must |
| the scorecard's `day-1500ms/short` | It was dropped, since no vote was signed in time | It is back, with two fifths of its cores, as every other case has. The test is `the_shortest_slot_has_a_row_that_is_short_of_cpu_` |

**What is left.** Under drawn faults, rosters of up to 40 nodes clear 140 idle keys and refuse 3,820, where `622ec361` had to clear 1,000. That is the price of [waiting for every node](940-denied-behind-a-cut.md), and the large rosters' count had hidden it.
`known_issue_1383_` has the old floor, and the plain test fails at half of today's count. The long cut is still not played on 101 real nodes, and the audit's judge of idle keys is as it was.
