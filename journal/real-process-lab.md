# A wide-area network with faults, on one machine and without root

The promises are about crashes, pauses and partitions on a network with 220 ms round trips. To try them on real
processes we needed those things without root, in a form that the protocol cannot see, and cheap enough that 130 nodes
fit on 32 cores and three on one. All figures here are measured, with the optimised dev build, on a 32-core machine
that other work kept at a load of 25 to 140. Its times are therefore upper bounds.

## Where to shape

| option | why not, or why |
| --- | --- |
| `tc netem` and namespaces | needs root |
| a proxy process | two more system calls and wakeups for every frame, and its CPU would be in nobody's figure. Not built |
| a header on each write that tells the receiver how long to hold it | exact even when the sender dies, but an ordinary node could no longer join. Not built |
| **a wrapper beneath noise, at the side that dialled** | the dialler knows who is at the other end from the port, so it can shape both directions, and the wire stays standard |

Tokio's timers fire about a millisecond late, so the wrapper releases bytes a millisecond early. A round trip of 25 ms
then takes 25.2 ms at the median and 24.3 ms at least.

A user-space cut cannot stop the kernel's acknowledgements, so it never trips the node's limit on unacknowledged
data. Links survive every partition, and all that was held arrives when it heals. The simulator does the same. That is
a gap: the redial after a long partition is tried only by faults done to whole hosts.

For a power loss, peers must hear nothing, but SIGKILL closes sockets. Hiding that close at the peers would need them
to know who dialled. Freezing the process for the outage, and killing it at the end, needs nothing.

## Recording

The network thread only clones each event into a list; another thread turns them into JSON every 50 ms. The signer's
entries are written before it goes on, since a signature that left unrecorded would look like a forgery.

| `bench-32`, grid, 7 slots | records | the recorder's share of a node's CPU |
| --- | --- | --- |
| plain lines | 207 MB | 3.0% |
| **zstd, level 1** | 73 MB | 4.2% |

We began with plain lines, until one run of `box-128-attacks` wrote 8.9 GB in 92 s, to the disk that the signers sync to.
The recorder's share is part of every reported `cpu_ms`.

### A spool in place of JSON

On 40 machines that recorder took 23 to 49 ms a slot, or 7% to 8% of a node, and in a collapse 147 ms. So the node now writes a binary spool: seats stay a bitmap, and a message is written once for all its steps.
The launcher unpacks it to the same JSON lines after the run. We chose that over teaching the checker a second format, since the judge and every script that reads records stay as they are.
Writing only after the deadline was not tried: a killed node would lose more of its trace than the checker allows.

Measured with `bench/threads.py` in the test profile, on three busy cores: `larchmont-day` with 12 nodes and 20,480 validators, seeds 41001 to 41003, old and new in turn.

| | the recorder, ms a slot | its share of the node | kB sent |
| --- | --- | --- | --- |
| JSON and zstd | 22.0, 19.1, 20.9 | 6.4%, 6.4%, 5.9% | 209, 194, 170 |
| **the spool** | 11.6, 11.2, 14.4 | 3.5%, 3.6%, 3.8% | 238, 233, 278 |

The spool's runs all sent more, which we did not trace; an earlier pair went the other way, 294 against 224 kB. It has not been measured in a release build, in a collapse, or on many machines.

Most of what is left is waking 80 times a slot with cold caches. We had guessed that the wiretap would be next, but it was opening `/proc/self/statm`, which now stays open.

**Not explained:** the readings that went missing on 125 machines in slots of 2 s, and the one failure of `checks_are_traced`. Neither recurred in [six runs on 40 machines](eight-hundred.md), which had the old recorder.
The launcher now keeps the cause of each failed read.

## One host of a thousand

One host's share of `larchmont` (three nodes, with no peers to reach), held to one core: nodes answer 0.6 s after the
command; the launcher uses about 2% of the core, mostly for its own shuffle; the summary takes 4.6 s and is 16 kB.
A node then holds 85 MB of its own and 57 MB that is shared. With real traffic the summary will be slower and larger.

Left alone, each node would dial its 140 peers at once, and two seconds later search the whole roster, because other
hosts had not started yet. So before slot 0 the lab gives each pair its own moment. We did not try the storm.

## What we got wrong

- **`nice` did not protect a run from builds in other terminals.** Linux shares the CPU between sessions first, so 130
  nodes had one share between them. `box-128` then missed 10,456 times, at a load of 100. With each node in a session
  of its own it passed, at a load of 80, with a settle p99 of 600 ms. The protocol also changed between those two runs.
- **Steps were dated when the recorder's hook saw them.** A starved node then seemed to accept votes after the slot's
  end, 1,777 times in that run. Our first cure dated a step no later than the end of the slot in which its turn began.
  A reviewer showed that this would hide a vote that really was accepted late. Now the node reads its clock for each
  input, and a step carries that reading.
- **Only late votes were posted on record**, so the API's replies within the slot were never judged. Now doubled posts
  are recorded, and forged and home-spanning messages are added.
- **A signer was accused of signing anew in a barred slot.** It had been killed 8 ms into the slot, and its next life
  released memberships that the checker had never heard of. By the code, they can only have come from the synced
  record. Votes and seals were reported when they were asked for, memberships only on release; now all three are
  reported before the sync. One that a new life really made anew would still be caught.
- **A quick restart from outside was dated too late.** The launcher looks at each process every 50 ms, and began the new life
  when it noticed. A node that was back sooner seemed to count its own votes twice in one life. A run of the tests on two busy cores
  showed it; a new test then did in three runs of four. A life now ends no later than the next one got the node's lock.

## The 128-node runs, as first tried

| scenario | load | promises 1, 2, 4 | misses | settle p99 | mean kB and CPU ms for a node and slot |
| --- | --- | --- | --- | --- | --- |
| `box-128` | 80 | held | 0 | 600 ms | 117, 262 |
| `box-128-burst` | 30 to 80 | held | 0 | 861 ms | 124, 351 |
| `box-128-faults` | 80 | held | 2,166; 2,150 of them in the slot where the half split heals | 1,402 ms | 174, 332 |
| `box-128-attacks` | 140 | held | 3,573, and 120 late votes not counted or not spread | 1,769 ms | 479, 640 |

The two failures are of the grid as it first landed, on a machine that could not give it the CPU that it asked for.
After its first repairs, at 698a4a2, one run each:

| scenario | load | promises 1, 2, 4 | misses | settle p99 | mean kB and CPU ms for a node and slot |
| --- | --- | --- | --- | --- | --- |
| `box-128-faults` | 20 to 40 | held | 0 | 1,062 ms | 144, 313 |
| `box-128-attacks` | 40 to 100 | held | 247; four of them, under `censor`, were never made good | 1,241 ms | 262, 427 |
