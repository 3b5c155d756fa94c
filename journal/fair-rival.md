# A fair rival: the first grid on a clock

Before a second core is judged against the first grid, the first should get the two rules of the second design that need no new structure.
They are behind one setting, `clocked` under `[protocol]`. We wrote them once, from the design's own numbers, and tuned nothing.

| rule | in the first grid |
| --- | --- |
| few waves, on a clock | A cell leaves at one-third slot (`T`), or sooner if it is complete. The first root leaves when every row is in, or at `T`+170 ms. Waves to one audience are 100 ms apart, or four times what the last took to send |
| late votes wait | Votes that come by `T`+270 ride those waves. Later ones wait until after the deadline |
| verify before answering | A duty answers no request while one of its messages is being checked |
| no repair while behind | While checks are due that the checker has no room for, or the uplink has 10 ms of frames left, a node starts no fetch, cut or digest |

The core cannot see its uplink, so it assumes 25 Mbit/s. Asking more mergers where few answer, the rest of that rule, has no counterpart in this grid.

**The setting is off by default.** With it on, three of the saved seeds miss votes (`random-319`, `-3191` and `-9815`), and those tests stay as they are.
We did not look into why, and tried no fault or attack scenario with it.
