# When a whole column is lost

**The problem.** With one column's 74 mergers down or silent, 3% of Larchmont, two committees reached no node, slot after slot. Spares gather originals, but may push no merge, and no follower turns to them while any merger still acks.

**The decision** is rule 22 of [the protocol](../docs/protocol.md): each node finds the failure for itself, and runs the three hops again with the next two nodes of each row. Figures are simulated, one run each, seed 11.

## How the new column sums

| option | verdict |
| --- | --- |
| later ranks push cells once the slot is far enough on | Not built. The promise allows it, but more peers could then send merges unasked, and the judge would have to allow them too |
| each new merger offers its pieces, and the others fetch them | Not built: about 4,400 checks and 1 MB for each (calculated) |
| **new mergers ask each other for their cells, by a standing request** | The request travels while the originals do, so it costs no time. The judge is unchanged |

Switching costs little code, since every rule asks one place who a committee's mergers are.

## How a node decides

A missing total may mean no votes, a slow network or one bad supplier. So a committee is compared with the node's other committees, and then with other nodes.

| option | 800 nodes, tidy: misses; p99, ms | the day: misses |
| --- | --- | --- |
| two rounds of lack, if the usual digests agree | 0 to 14; 1,236 to 1,308 | 1,548 to 7,778 |
| ask four near nodes at once, and act on the third reply | 0; 881 to 903 | 0, 0 and 3,033 |
| **ask one node in each of four other rows,** and give the old witnesses the originals too | not run again | 0 and 1, for the case of 3,033 and its crash |

The 3,033 were our own doing. In a region of one row all near nodes have the same suppliers, so that row alone gave up a working column, and its votes went nowhere.
With the second option, at full size, the 100 nodes that a committee needs most could crash at one-third slot or withhold with no miss (p99 963 and 1,057 ms; about 990 frames).
Those are the column and the first new merger of 26 rows.

A lone committee has no other to compare with. We first took the last slot's turnout, and a column that was only slow with singles was given up (`--random 156`). It now needs no sum at all, for two more rounds.

We also guessed that a split would leave all committees equally thin. It leaves them uneven, and differently at each node, so nodes gave up working columns (`--random 534`). After trouble a column must now be seen to be gone.

## What it does not mend

- A column that acknowledges and withholds while there is also a split or a large crash.
- A column that dies after its first totals have left. Late votes of that slot are then lost.
- An attacker who takes a column and both new mergers of many neighbouring rows, or two whole columns. Neither was run.
- A column that censors, and leaves over a third of the votes.
- A lone committee is taken over so late that 1 crash in 6 left six nodes late (64 nodes).
- Nothing is remembered, so each slot pays about 600 ms again.
