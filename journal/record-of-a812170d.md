# A record of clients' requests, checked against the promises

A model that wrote none of the code ran `a812170d` as real processes on an external feed: 27 runs of 1 to 12 roster nodes, on three cores. The faults were kills, stops, pauses, packet loss, one-way cuts, skewed clocks and starved processes.
It judged the record with its own BLS, shuffle and SSZ, and against `docs/openapi.yaml`. All counts are measured. The check has not been repeated on the fixes.

Of 200 promises that were listed from the brief and the manual, 18 held, 23 held as far as they were played, and 12 broke. **147 were not played:** most of those on the signer, the beacon chain, the open network and the operator's tools, which two other models tested without such a record.

| held | checks |
| --- | --- |
| Every aggregate verifies, and has only true votes | 37,453 and 33,364 |
| A node holds each vote that got a 200, and no aggregate shrinks | 10,626 and 16,927 |
| Owed votes are there by the deadline, where the head came in time | 3,694 |
| An ended slot does not change | 1,934 |
| Each quorum event is true, and has a certificate | 3,163 and 831 |
| SSZ says the same as JSON, and replies fit their schema | 740 and 5,743 |
| No signer voted for two values | 440 |

| broke | how |
| --- | --- |
| No key that voted is called idle | It voted 60 ms too late off the roster, or through a node that was cut off |
| An orderly stop passes confirmed votes on | The roster's only node gave its builders nothing |
| Ended slots outlive a restart | One file that could not be opened stopped all saving |
| No partial slot is marked `witnessed` | After repeated stalls of 440 ms; in the last event before a pause; and for a slot that had not begun |
| A reader of quorums misses none | It was over 64 slots behind |
| Late votes arrive by the slot's end | Once in 3,668, with a merger paused at 0.77 slot ([bug 55](bugs/55-late-votes.md)) |

**Leads that were not followed.** Where all nodes but the source got the head at 0.63 slot, 14 of 82 readings lacked votes at the deadline. Honest peers are shunned under 3% loss. Steady nodes said `witnessed: false` in 24 of 2,389 readings.
