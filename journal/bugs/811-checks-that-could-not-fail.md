# 811. Four checks were weaker than they looked

**Found by** models that read the checker and the changed tests.

| check | fault | now |
| --- | --- | --- |
| `sealcast check` | It compared only readings of one life, so a restart could lose served votes. | The clause `outlives_restart`, with `a_served_vote_that_a_restart_loses_is_caught` and the planted bug `restart-forgets-ended-slots` |
| `sealcast devnet` | Named builders had `meet_others` on, whatever users get. | They have the product's default. |
| `a_silent_roster_is_asked_within_half_of_the_ceiling` | It bounded only the mean over whole slots, and was said to pass without [its fix](582-inquiries-over-the-ceiling.md). | It also bounds every stretch of one slot's length. With the share ignored it fails, by 12,484 questions in one slot, and so does the old bound. |
| Two tests in `restarts.rs` | They killed a node right after a reading, which waits only 100 ms for the disk. | If the reading took that long, they wait for the file. Otherwise they kill at once, as before. |

**What failed.** The clause's first form only compared readings. A real node that forgets the whole slot gives a 503 and so no reading, and the planted bug passed.
The second demanded a reading of every slot that had been served, and failed 17 times in a run with many late restarts. Those 503s are [bug 8's rule](08-partial-slots-served.md): a node that has not caught up gives no part as the slot's result. The run's 204 comparisons all held.

**Left.** The new clause is not tried in a simulation, whose nodes have no disk for aggregates, or after a script's kill, which may have replaced the disk.
