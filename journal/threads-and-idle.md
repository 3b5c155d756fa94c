# The node's threads, and what an idle node does

**Problem.** With 400,000 validators, a node's network thread took five times its floor, and its signer eight times. With one key and one committee, a node still took 60 ms and 210 datagrams a slot.
This page is about all that is outside the core, the calendar and the checks.

**Result.** On those threads, a node of the large network takes 188 ms a slot in place of 212, and 163 with the guided build. An idle node takes 49 ms in place of 60, and 40 with the guided build. Most of what is left follows the core's frames and timers.

Figures are **measured** unless marked, on five cores of a 32-core Xeon whose load was between 40 and 180. They are milliseconds of CPU for a node and slot, without the laboratory's threads.

## Method

- **Large** is `bench/training.toml` with 400,000 validators: 20 nodes, of which the 16 with 160 keys each are timed.
- **Idle** is `box-96-rounds` with 96 validators in one committee, and without its phases and its fault.

Runs in turn differed by a fifth on that machine. So the builds shared one network, each on every third node, and three runs on one seed gave every node every build. The ratios of single runs then agree to about 3%, and the signer's to 10%.

| thread | large: before | after | guided | idle: before | after | guided | floor at the large size, calculated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| network | 125 | 115 | 93 | 33 | 32 | 24 | 23 |
| signer | 55 | 48 | 48 | 5.2 | 2.1 | 2.0 | 7 |
| main, and its helpers for files | 20 | 15 | 12 | 15.6 | 9.3 | 8.0 | |
| recent | 11.6 | 9.5 | 9.3 | 1.5 | 1.4 | 1.4 | |
| the whole node | 353 | 320 | 294 | 60 | 49 | 40 | |

"Before" is `aec1ac97`. "After" also has the checker's sieve, which is 10 ms of the large node's gain. Peak memory is the same in all.
One of the six runs failed, since the idle network's votes all came just after one third, and none was owed.

## Each change by itself

Changes to different threads shared a build, so a thread's figure is given to the change that touches it.

| change | thread | gain |
| --- | --- | --- |
| Mark a slot's voters in a bitset, and then update the last votes in order | network | `LastVotes::note` from 10.9 to 1.3 ms, by `perf` |
| Ask the signer about a credential only after it has done other work | signer, main | idle signer from 5.2 to 2.1 ms, and from 53 wakeups to 11. Main × 0.93 |
| Sign small groups' singles by the batches' table | signer | about 3.5 ms: the large signer's 6.5, less the line above |
| One beat for the periodic looks at files and the credential | main | from 14.8 to 9.9 ms, and from about 220 wakeups to 100 |
| One copy of a line for the recent files, in place of five | recent | × 0.82, and half of its page faults |
| Pack and unpack runs a word at a time | network | too little to measure: all reading of seats is 1.1 ms |
| The guided build, `bench/guided-build` | network | × 0.81 large and × 0.74 idle. It was trained on the large network's kind of work, and not on the idle one's |

## How far from the floors

**The network thread is at five times its floor, and four when guided.** In a profile of 76 ms, the core takes 34, sleeping and waking 10, the socket and the cipher 12, and the end of a slot 4. No function takes over 5%.
A wakeup costs about 110 µs whatever it does, since all caches are cold by then. So only fewer frames and timers will cut much more.

**The signer is at seven times its floor,** which assumes eight secrets in a vector. Secrets stay in blst, where seals and memberships take 16 ms and votes 9.5. Each seal and membership has a message of its own, so no table helps. Hashing those and checking its own work take most of the rest.

## What a node sends outside the core

Datagrams for each node and slot, counted by their first byte in the kernel.

| kind | idle | large | `box-160-day` on 40 nodes and 2 builders |
| --- | --- | --- | --- |
| the core's frames | 179 | 390 to 450 | 277 |
| the comparison at a slot's end | 37 | 35 | 35 |
| probes of the path, and round trips | 6 | 5 | 7 |
| hellos, welcomes and fellows | 0.4 | 1.6 | 31 |
| proofs and detours | 0 | 1 | 5 |

Roster nodes send each other no keep-alives or acknowledgements outside the core. The hellos keep guests' return paths open. A guest says one each second to every node that it deals with, and so finds a restarted node within the 2 s that promise 3 allows. They stay.
Of the idle network's 231 simulated frames, 5 carry votes. The core's digests are 66, its probes 62 and their replies 64.

## What users call

By `bench/interfaces.py`, the worst of one to three tries.

| ms | 5,000 keys | 50,000 keys |
| --- | --- | --- |
| a restart, until the keys are open: before | 1,860 | 9,070 |
| the same, after, in the slower profile `edit` | 1,250 | 2,400 |
| from a slot's start to the quorum of a remote signer's keys, at one stream | 106 | 112 |
| the same at 60 streams. A node takes 64, so 100 cannot be timed | 138 | 140 |
| posting singles, as JSON | 233 | 865 for 20,000 |

A slot's aggregates and its certificate each take 5 ms with 400,000 validators. Posting batches was not timed.

The restart was the worst. Each key's public half was worked out again, at 0.14 ms. The cache now holds it under the same checksum, and one sum of each list shows that they belong together. The cache also opens while the keystores are read.
What is left at 5,000 keys is one scrypt at the standard's cost, which is what makes the cache no weaker than a keystore.

## What failed, or was left

| tried | result |
| --- | --- |
| One code unit for `types`, `protocol`, `net` and `node` | network × 0.97 and the node × 0.98, but the build took 753 s in place of 356. Not taken |
| An incremental release build, to compare sooner | its network thread is 6% slower, which hid most of the first gains |
| Another allocator | not tried: it is mimalloc already, and its 9 ms are mostly misses of the cache on the core's short lists |
| Keeping freed pages | 2% for 28 MB, in the prototype. Not taken |
| Keeping the last packed totals | not built: all writing of frames takes 0.8 ms on 20 nodes, and it needs a cache in each thread |
| Asking about the credential only every 500 ms | about × 0.85 of main and signer in the prototype, but a removed key would keep its place for longer |

The guided build has the laboratory's commands too, since `devnet` trains it, and a profile does not fit a build with other features.
