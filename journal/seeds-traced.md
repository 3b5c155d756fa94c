# Eight verdicts that nobody had traced

Each was a broken clause other than `delivered`. The checker was right in all eight, and was not changed. Figures are simulated unless marked.

| clause | seeds | who was wrong | why |
| --- | --- | --- | --- |
| `wire_is_traced`, `verifies` | 31010, 33379, 70734 | the attacker | It goes by its own clock, and waited out only the lead that the clock had as its window began. A clock that had been 900 ms ahead, and was set right in time, had shown the start already. So it struck while it counted as honest |
| `complete` | 39043, 75288 | the simulator | A signer takes a whole step at once, and its clock was run ahead at the speed of the step's start. Slowed 50 times or more, it then slept until that time, long after the fault had ended |
| `ready_when_caught_up` | 38873, 71903 | the core | It took silence for agreement. Most of a region restarts together, so the mergers that a node asks are as empty as it is. In 71903 it said that it was ready 327 ms after asking the one holder, which was 367 ms away |
| `votes_when_asked` | `larchmont-day-faults`, 9201 | the signer | See below |

The first five pass now, and are among the saved seeds. Other runs change only where a clock had shown an attack's start, or a slow processor speeds up within a signer's step.

## A large signer after a start

We had read "4,067 keys did not vote" as a whole signer that was silent. It has 12,000 keys, and those were the ones still unsigned at the slot's end. Running that node alone gave the same 4,067, in seconds.
It had restarted, so its seals for the slot were barred and it voted with singles: 205 µs each, on one thread, at half speed, is 4.9 s. Three of its four cores were idle.

| option | |
| --- | --- |
| excuse it | No: the node is far above the minimum |
| seal again after the start | No: an earlier life may have named another batcher |
| a table of multiples of the one hashed value | Not tried. It would help on one core too, but is more curve arithmetic of our own, and must hide the key in its timing |
| **sign a committee's singles on all cores,** from 16 | 12,032 singles on four cores take 0.67 s, for 2.47 (measured, three times) |

The simulator gives such a signer only the cores that the network and the checker cannot use, and one on shared machines.
A signer that has less than a core for each 10,000 keys still takes most of that slot.

## Two more, in which the checker was wrong

Both came with later cores. In each the checker asked of a late vote what the promise excuses for a timely one.

| clause | seed | what happened | now |
| --- | --- | --- | --- |
| `late_spread` | 5959 | A client's late batch cut across a rival that the rest of its side had counted, and both signers were beyond a split | Excused only if no other connected node could count it, with all pieces that the side had by the slot's end. Those of the deadline alone would have excused too much |
| `late_accepted` | 100377 | A node had 0.004 core from 0.71 slot on, and the minimum was looked at only up to the deadline | Excused if its CPU leaves it no healthy 250 ms before the slot's end. We first excused a wrong clock too, and an older test refused that |

A reviewer agreed that both verdicts were wrong, and found our first excuses too loose. Each of these now has a test that failed first:

- A signer that crashed after two-thirds slot did not count as a splitter, although the promise calls it connected.
- A splitting piece that came after three-quarters slot and was dropped left the excuse standing.
- One starved millisecond excused never counting a vote, and the report did not count that excuse. It is now under `below_minimum`.

**Is the overlap of 5959 really inseparable?** Yes. We read the trace of slot 2, committee 1 apart from the checker, with `quiet` and with `first-round` prices (simulated; the run passes with both).
The split begins at 1,480 ms and outlasts the slot. Node 45's side, found from who still hears whom, has 31 nodes, and neither signer (30 and 53) is among them.
Every message that any of the 31 got holds, of seats 216 to 455, exactly {216-385}, exactly {297-455}, or none. Node 45 counted the first, and the other 30 all counted the second.
No sum or difference of those two gives the 81 seats {216-296} without counting {297-385} twice. The singles that split them were made only beyond the split.
