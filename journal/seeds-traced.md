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
