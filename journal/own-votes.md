# Did my vote arrive?

**The problem.** In a trial, a node whose votes reached nobody kept `own_votes_left_out_total` at 0, so its one critical alert
was silent. The metric compared the signer's votes with the node's own aggregates, which always hold them. It also left out
API clients' votes, and so every signer that runs apart.

| a vote has arrived if | verdict |
| --- | --- |
| it is in our own aggregate | the fault above |
| it was written to a peer, or the node has peers | a paused peer closes no connection, and takes writes |
| a merger acknowledged it | the merger may die or censor. Kept only as a reason, `not_merged` |
| **a roster peer's sum, offer, request or digest holds it** | chosen. These frames are sent anyway |
| several peers show it | a second core's node hears one merger for each committee, so this would cost frames |

A core gives a `Receipt`, and the node's [ledger](../crates/node/src/ledger/mod.rs) does the rest, the same for every core. The simulator prices each
output and set operation, so the old grid gives receipts only on a real node, and its saved seeds keep their timing.

## How often it is wrong

`bench/own_votes.py` runs a devnet, and holds each node's word against what the others hold. Measured, one run each, on a
busy machine. A false alarm is a vote that is called `unconfirmed` and that most other nodes hold.

| scenario | core | called delivered | of those, held by no other node | false alarms |
| --- | --- | --- | --- | --- |
| `small-faults` | grid | 12,333 | 0 | 0 |
| | second, receipts from sums only | 11,425 | 0 | 250 |
| | second, and from digests, requests and offers | 11,848 | 0 | 0 |
| `small-attacks` | grid | 7,253 | 1 | 0 |
| | second, sums only | 7,009 | 0 | 281 |
| | second, all four | 7,373 | 0 | 2 |
| `bench-32` | second, sums only | 40,551 | 12 | 0 |
| | second, all four | 41,390 | 0 | 0 |

A merger whose twin is dead or hostile is never sent a sum of its own votes, which is why sums alone do not do. The 13 votes
that no other node seemed to hold are not explained: the script skips a node that takes half a second to answer, and a hostile peer may lie.
It now prints each such vote with its witness. One more run of each of the two showed none.

It alerts in two more cases where most nodes do hold the vote. A node that is paused after voting cannot read its receipts
(`stalled`, 77 votes in `small-faults`), and a vote at the very end of a slot leaves no time for one (`late`, 43 in `bench-32`).
It stays silent for a node that is cut off together with a few others (163 to 382 votes in `small-faults`); the alert on coverage is for that.

In a profile of twelve nodes of `bench-32` under the grid, the ledger's and the receipts' own functions took 0.2% of the samples. All
set operations, the core's among them, took about 1%.

## Wrong guesses

- **77 alarms under the grid looked like a partition's doing.** They were paused nodes, and the reason that was given sent the operator to the wrong place. Hence `stalled`.
- **The first mend of the second core did next to nothing** (250 to 227). It confirmed the votes that the core still carried, and a merger stops carrying its own at once.
- **A signer that is barred after a restart has failed.** For 263 of 534 such votes most nodes held the vote all the same, so the ledger now looks in the aggregates first.
- **A client's refused vote is an own vote that failed.** A devnet's probes then put a red banner on a healthy node. A refused message is not verified, so it is now counted apart.
- **A core can always list its peers.** The second core begins each slot knowing none, and the doctor said "0 of 0 peers answer". The node now keeps the last slot's list.
