# What models found when they tested `a1767648`, and then its fixes

All tests were on real processes of one machine, which other work kept busy. No tester had written the code that it tested.

| tested | for | found |
| --- | --- | --- |
| The core, with a record of clients' requests: 27 runs, about 800 slots, with bad disks, power cuts, relays and 12 s slots | 40 minutes | Three losses with no fault ([1319](bugs/1319-ceilings-did-not-grow.md), [1321](bugs/1321-a-late-head-used-up-the-answers.md)). Of 361 promises, 61 held in all or part, 10 broke and 290 were not played |
| The signer and the operator's tools, with 414 faults on a shared record beside a beacon chain | 35 minutes | Six, of which one gave double votes (1206, 1351 to 1354, 1358) |
| Clients and connectors, Gloas, booting and TLS | 35 minutes | Four (1333, 1350, 1355, 1359) |
| The fixes to epochs, homes, hand-over and memory | | 1400 and 1401, and the wrong answer that had us undo [1284](bugs/1284-a-start-waited-for-all-statements.md) |
| The fixes to the watch, health and the store | | 1420, which gave double votes, and 1421 |
| The fixes to keys that leave, with [random steps](random-operator.md) | | 1440 to 1444, of which three gave double votes |
| The fixes to the core | | A regression in 1316, what 1312, 1314 and 1318 left, and [1322](bugs/1322-one-row-loses-its-mergers.md) |
| The fixes 1330 to 1362 | | Regressions in 1351 and 1353, and what 1332 left |

Every tester of a fix found something. **The mends of those finds have had no tester,** nor has the commit "Wait for the nodes that a key has voted through".

## Leads that nobody followed

- To swap releases under `--batches --no-hand-over` lost votes in 18 slots. An old signer or node seemed to be involved each time.
- To stop a signer and its nodes together left that slot's batched votes unsent, with no warning (seen once).
- A builder posted 4,800 singles while the roster's heads were late, and one node missed 166 at the deadline (once, on shared cores).
- When a whole roster restarts at 0.41 of a slot, two members miss the deadline (2 of 2). They may not count as connected.
- `liveness` twice denied a vote of the running slot, probably one that was still on its way.
- A post of an epoch with a change blocks for 5 s on a hung disk, so a client that posts in turn loses slots.
- Answers of `liveness` that take longer than a slot time out, so that a watch never ends.
- By reading: a move into the store drops a record's `begun` and `reimported` marks. Slow, steady readers could hold the room for replies. A remote signer's batches may pass 16 MiB at a million validators. To delete epochs during a boot may mark an honest boot node as a liar.
- A shared record's change of format after 4,096 writes was never run, nor was etcd 3.5 or later, nor real Lodestar and Vero.
- `audit --aimed rebooted` still demands that a whole roster signs after a reboot, which [1234](bugs/1234-a-restored-lone-signer-believed-its-clock.md) changed. Its made-up reboot does not reach the new note.
- `audit --aimed restarts` had two late readings on a very busy machine, which nobody traced.
- The simulator does not charge for [the poll of the roster](polling-the-roster.md).
