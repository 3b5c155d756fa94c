# A registry that grows

**Problem.** 40,000 deposits took a node from 63 to 744 MB, and its start to 31 s (measured, 0.1.0). Each of about 73 held epochs copied every joined key, its index and its lifetime.
Each start checked every proof again. And one duplicate address in `nodes` refused a whole epoch, so any operator could have halted an open chain.

Figures here are measured with `bench/registry.py`, one run each, on the test profile and two cores, unless they say otherwise.

## Memory

| option | result |
| --- | --- |
| a copy for each epoch | 17 kB for each joined validator |
| `imbl` | not built. Every slot reads every key and operator, and we wanted a fixed, short path to each |
| copy-on-write pages of 256 | 312 MB with 600,000 joined to 400,000, against 288 MB for a million from genesis. But **457 MB** at 400,000 with 2,000 scattered exits in each epoch, where the ceiling is 257 |
| **pages of 32, in chapters of 32** | 310 MB against 278, and 206 MB with those exits |

The index from key to validator is one tree that all epochs share. An entry is only a hint, which is compared with that epoch's own key, so a refused update or a beacon chain's reorg needs no undoing.

## The start

| option | result |
| --- | --- |
| the JSON files, without their proofs' checks | not built: 200 MB to parse, and 600,000 square roots, which is over a slot (calculated) |
| snapshots in `redb` | not built. They would bound the start for ever, but a boot node would have to hold one for exactly the epoch of a newcomer's hash |
| **one log of checked changes, with keys as the table has them** | 0.7 s for 600,000 validators in 15,000 changes. Any prefix of it can be served and hashed |

A change whose epoch is no longer held is replayed in place. The files of 0.1.0 are checked once more, and written to the log with the chain's next post. They are left where they are.

## Bad roster records

Applying records one by one would refuse two nodes that swap addresses, which 0.1.0 took, so its saved changes would not open. All are applied together, and clashes are then settled: the holder stays, or else the earlier record.
An unknown `operator` had to stop refusing its epoch too, since a chain that thinks a refused node is listed would halt on its next deposit.

## Wrong guesses, and what is left

- The first pages were sized for deposits, which are consecutive. Exits and changes of stake are not.
- The first benchmark showed 1,032 MB, and 976 MB with no growth at all. It made one node the operator of all million validators, whose ledger then has an entry for each in every slot. That is not mended.
- A start still replays every change, at about 40 µs each in that benchmark, and keeps 112 bytes of each in memory (calculated). Snapshots are the cure, once a chain has 100,000 changes.
- An epoch that changes the roster still copies it, at about 300 bytes a node (calculated).
