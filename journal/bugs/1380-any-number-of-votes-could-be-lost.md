# 1380. A test could lose any number of votes, and several things had no test of a network

**Fixed in the simulator.** Found by a model that read the tests. They allowed whole clauses to break, and asked of an expected failure only that it fail.

**Fix.** Tests are held to [saved counts](../saved-counts.md). These tests are new, and all figures are simulated:

| what had no test | test | today |
| --- | --- | --- |
| the guard, in a whole network | `a_censoring_fifth_puts_a_network_of_many_rows_on_guard`, with 31 rows | It goes up, and no honest validator's owed vote misses. `late_delivered` breaks 5,952 times, and `delivered_from_attackers` 384 |
| the nine newest attackers | `a_network_withstands_`, at 128 or 160 nodes | No honest vote is lost. Four rows do not bring in the rules for large networks |
| those beside faults | `random_networks_withstand_those_attacks_beside_faults` | 72 networks lose 9 late votes |
| the shapes of saved seeds | `shape_tests`, on 20 fresh seeds each | Two far bridges miss 500 times, though their saved seed passes. The small late block loses 2 late votes |
| the scorecard's worse rows | `the_scorecards_weak_rows_are_no_worse_in_a_small_network` | At 160 nodes only `fifth-crash/short` and `day-2s/ample` miss |

**What is left.** The caps are today's counts, and not those of `622ec361`. The four tests with 2,500 nodes are not counted. The shapes of the saved seeds with 128 nodes are too dear to play twenty times, and CI still plays no whole scorecard and no audit.
