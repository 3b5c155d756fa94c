# Votes that were served and never accepted

**The recorder was wrong, and the node was right.** The node was killed before its trace reached the file.

## The problem

`larchmont-day` on 2,500 real nodes (seed 9001, `1eafe69`) broke `served_is_accepted` five times in 436 million checks. The report kept one example:
node 1477, slot 6, committee 12, a reading sent at 2,668 ms, with 40 seats served and not accepted. The run's traces were not kept.

## What was ruled out, by reading

| guess | why not |
| --- | --- |
| The core counts votes without an event | Only `Pool::add` changes a total, and its one caller emits `Accepted` whenever it succeeds. A cut changes no total. Every served aggregate also verified |
| An event is still queued when a reading is made. This was our first guess, since the driver calls `next_check` after its last drain | `next_check` counts nothing, and a request for aggregates drains the core before it reads |
| A skewed clock dates the event after the reply | The recorder never dates an event later than the true time at which it was noted, which is before the reply |
| The queue of notes overflowed | That writes `lost`, which breaks the records' promise, and that held |

## The cause

The plan of that scenario and seed kills eight nodes at 27.28 s, which is 3,280 ms into slot 6. **Node 1477 is one of them** (calculated from the plan).
Eight of 2,500 would be met by chance once in 300. The report gives an example for each node and slot, up to three, so all five breaks are that node's, in that slot.

The recorder is a thread that writes every 50 ms, and the checker excuses a kill within 250 ms of a reply. This kill came 612 ms after the request.
So it is enough that the recorder was between 250 and 612 ms behind, on machines whose nodes missed two deadlines in three. The last votes that the node accepted then died with it.
That lag is inferred and was not measured, since the traces are gone.

## The options

| option | verdict |
| --- | --- |
| Excuse a longer time before a kill, or all after the trace's last line | The judge would be less strict, and a node that invents votes could hide there |
| Flush just before the kill | A kill with a warning is another fault |
| Write the trace on the network thread when aggregates are read | It stalls the thread that is being measured |
| **Hold the reply until the trace is written** | Chosen |

A node whose plan has a kill now makes its reply, wakes its recorder, and sends the reply once that has flushed. The checker is unchanged.
The reading is later by that one write, and other nodes are not touched. A kill from outside the plan (`check --faults`) can still meet a late recorder.
