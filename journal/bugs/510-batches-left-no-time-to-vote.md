# 510. Short of CPU, a signer sealed every slot and voted in none

**Who found it.** The simulator had shown votes that were never asked for. A model traced it on real processes.

**How it showed.** With 25 nodes on one core and slots of 2 s, the eight largest signers missed 8 or 9 slots of 9 (measured).

**Cause.** Seals and memberships are most of a batch's work, and come before its vote. Once they took a whole slot, the vote was too late, and the signer began on the next slot's seals.

**Fix.** After two sealed slots in a row have ended before their votes, it sends singles for eight, which leave as they are signed. Then it tries one batch. [Bug 1320](1320-a-stall-made-signers-do-more.md) limited that to small groups.

**Test.** `a_signer_whose_batches_leave_no_time_for_its_votes_sends_singles_and_later_batches_again`.

**Cost.** Peers check singles where they had no votes to check. Each try that fails costs a slot.

**What it gained.** In that network, over 17 slots and two seeds, signers missed 63 and 68 slots where they had missed 130 and 131, and a node ended a slot with 12% and 23% more votes (measured).
So it only narrows the bug. Those nodes had a fifth of the CPU that the promises ask for, and the largest signers could not finish their singles either.

**What is left.** Where the whole network collapses, as in the scorecard's `day-2s/short`, the checker takes half of what the node gets. The signer goes ahead of it only if it may raise its priority, as under the systemd units. The simulator gives it none.
`known_issue_510_a_signer_that_is_short_of_cpu_votes_when_asked` shows it.

**What was tried since.** That test's network ran for six slots with a tenth of a core for each node, on two seeds (simulated). With the promised fifth, the first seed broke no clause.

| signer | asked, and not all voted | votes at a node when the slot ends |
| --- | --- | --- |
| as it is | 19, 20 | 12%, 14% |
| leaves out the announcement after one-third slot | 9, 12 | 9%, 10% |
| has the priority of the systemd units | 0, 0 | 7%, 7% |
| goes before all other threads | 0, 0 | 10%, 11% |

Each change casts more votes into a network that cannot check those it has, which then delivers fewer. So none was taken.
