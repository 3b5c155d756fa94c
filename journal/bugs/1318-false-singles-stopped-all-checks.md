# 1318. A client's false singles stopped all checks

**Fixed.** Found by a model that tested the limits. After one post of 12,000 false singles, a node counted nothing more from anyone in that slot.

**Cause.** A client's checks were paid from the node's one fund, and only counted votes raised its ceiling.

**Fix.** A client's check is charged only when its vote is counted, which also makes room for it. False ones cost CPU, in the client's turn among the senders, and no fund.
A fund for the API alone would have let one client's mistake keep out another's votes.

**Test.** `a_clients_false_singles_keep_out_no_other_vote`: 100 of 900 votes before. The real case passes too.

**Cost.** The ceiling of checks no longer bounds the false votes of those who may write.

**A second part.** A model that tested the fix posted false singles that are true points, as under a wrong fork. 12,000 take about 8 s of CPU, and another client's 20 votes waited behind them until the slot was over.
The rest of a post that has had a false signature now goes behind the other posts, after each job. `a_post_of_false_singles_does_not_hold_up_the_next_post` shows it. Many small false posts still take their turns.
