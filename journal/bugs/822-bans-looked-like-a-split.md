# 822. Honest nodes went between forgers and those who had banned them

**Fixed,** as a cause of [bug 59](59-slow-repair.md), which stays open. Found by a model that counted the misses of `box-128-day-attacks` by slot. Figures are simulated: the attack's first slot alone, on seeds 1 to 12.

**How it showed.** The first slot of `forge` had more misses than any but the censor's first. A quarter of all frames were of rule 11, with no partition.

**Cause.** A forger that a quarter of its peers have banned sees a split, and complains. Each node that had yet to catch it reached both ends, became a go-between, and gathered whole columns for it. That took the CPU which its own totals needed.

**Fix.** Both sides of a split complain, but nobody complains of a node that it has banned. So a node that has banned three others heeds a complaint only if the node that it names has complained too.
That is so only under twelve rows. In a larger network few nodes hear both sides, and few may become go-betweens anyway.

| | misses | frames | CPU, ms |
| --- | --- | --- | --- |
| before | 743 | 2,125 | 522 |
| after | 246 | 1,528 | 435 |
| not counting banned peers as silent, in place of the fix | 737 | 1,988 | 498 |
| that beside the fix | 348 | 1,245 | 379 |

Trouble makes sources turn from two banned mergers sooner, so we infer that it pays, and left it. With a true bridge and 15% forgers, 36 seeds had no miss, before or after. Colluders who name each other are not stopped by this rule.

**Test.** `honest_nodes_do_not_go_between_forgers_and_those_who_banned_them`. Its case had 67 misses before the fix, where the test allows 29.
