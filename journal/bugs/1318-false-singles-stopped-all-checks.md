# 1318. A client's false singles stopped all checks

**Fixed.** Found by a model that tested the limits. After one post of 12,000 false singles, a node counted nothing more from anyone in that slot.

**Cause.** A client's checks were paid from the node's one fund, and only counted votes raised its ceiling.

**Fix.** A client's check is charged only when its vote is counted, which also makes room for it. False ones cost CPU, in the client's turn among the senders, and no fund.
A fund for the API alone would have let one client's mistake keep out another's votes.

**Test.** `a_clients_false_singles_keep_out_no_other_vote`: 100 of 900 votes before. The real case passes too.

**Cost.** The ceiling of checks no longer bounds the false votes of those who may write.

**What is left.** False singles that are true points, as under a wrong fork, take about 8 s of CPU for 12,000. All clients share one place in the queue, so another client's votes wait behind them. A model that tested the fix found that.
