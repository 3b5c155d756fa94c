# Hardening: chance failures, floods and fuzzing

A run of CI failed on one test, by chance. This page has what we found when we looked for the rest of its kind, and for the
attacks that had been argued but not tried. All figures are measured, on 2 to 10 cores of a machine that was busy with other work.

## Tests that failed by chance

Reading the tests found little. Running many copies of each on two cores found the second fault below. We had taken the first
for the whole story, and the same test had then passed seven times.

| what failed | odds | cause | cure |
| --- | --- | --- | --- |
| A healthy node warned of its clock | one in six for the first three readings (calculated) | Peers were drawn with replacement, so one skewed peer could outvote the rest, and a tie warned | A panel of distinct peers is asked in turn, and a tie gives zero |
| A node with a slow disk did not warn of it | 2 of 20 crowded runs; none of 60 since | Both warnings followed a vote. When seals and memberships used up the slot, the signer dropped its votes in silence. The logs were gone, so this is read from the code, and a unit test reproduces it | Every step's sync is reported, and so are votes that were never got to |
| A link was lost where the test expects its queue to fill | 1 of 300, with 192 test threads on two busy cores; none of 1,500 otherwise | Probably a stall of over a second, after which TCP gives up, as we ask it to. The kernel counted one such abort | None |

The first two were faults of the node, and their test is unchanged. Three more risks were closed before they struck: property tests drew
fresh cases in each run (none failed in 6,000 to 300,000 cases each, but for the tally's, which did not finish its 20,000), the keys tests could
take a core from a running network, and two ranges of ports could meet.

Nothing else failed in: four whole runs of the tests that start processes, one of them on two cores; eight of most of those, six of them crowded on two cores; 12 each of
the grid under every fault and under every attack; 60 of the API's tests; three of `interop/`. After the rework of repair, the grid passed 15 more under every fault and 16 under every attack. A dozen passes only bound the odds below about a fifth, and
these tests keep real deadlines, so a machine that stalls for a second can still fail them.

## Four seeds that broke the durability clause

In seeds 1772, 4440, 7087 and 8494 a disk filled up while a slow sync was under way. We suspected the checker's allowance of 250 ms.
The checker was right. The simulator's model signer looked at the disk only when a sync began, so its write survived a failure that
the real signer's does not; the real one is tested with a failure at every disk operation. The model now looks again when the sync ends.

## A million subsets

[`harvest_tests.rs`](../lab/sim/src/harvest_tests.rs) sends all 1,048,575 subsets of 20 votes, within one slot and from every peer, to the grid's own core: as a merger
and a leaf of the votes' row, both of another row, and a builder. Signatures are the simulator's, so that each subset can be a valid batch.

| subsets | forwards | checks | checks with nothing unseen |
| --- | --- | --- | --- |
| merges, each vote first alone | 8 to 15 | 20 | 0 |
| merges that overlap | 4 to 8 | 6 to 9 | 0 |
| valid batches, each vote first alone | 8 to 16 | 20 | 0 |
| valid batches that overlap | 1 to 3 | 17 to 21 | 0 to 6, as evidence of equivocation |

Nearly all merges are refused by turn or ration, before their votes are looked at; only batches meet the unseen-vote rule a million times.

**The last row found a way to stall a node.** Each overlapping batch left a lead to follow, with no ration and before any check, so its seals need
not even be valid. The list grew without bound and was searched for each new one: the test had not ended after eight minutes. With 32 open
leads for each peer and duty, which the figures above have, it takes seconds. Forwards and checks had been bounded all along, so no promise showed it.

The same row then caught a change to repair. Once a node cut its sums at once for any batch that overlapped, a harvester could make it ask, and
answer with subsets: up to 66 checks with nothing unseen. Narrowing what counts as an answer did not help (84). Heeding no more than eight such batches from a peer gave the figures above again.

## Thousands of strangers, and a forgery in every check

`cargo bench -p sealcast-operator --bench siege` runs five real nodes and a builder, with 2,048 votes in each 2 s slot. Each row is ten slots, and
the range is over three runs. Strangers forge votes if they get in. Four clients post forged singles without pause, and the
node found 3.6 to 3.9 of them for each joint check.

| siege of one node | identities tried | linked | its last vote, worst slot | its CPU a slot, median | misses at any node |
| --- | --- | --- | --- | --- | --- |
| none | 0 | 0 | 99 to 104 ms | 25 to 28 ms | 0 |
| strangers | 19,980 | 160 | 95 to 106 ms | 242 to 353 ms | 0 |
| forgeries | 0 | 0 | 90 to 101 ms | 960 to 1,032 ms | 0 |
| both | 19,980 | 160 | 79 to 113 ms | 1,159 to 1,355 ms | 0 |

Honest votes were not delayed. But the network is small, the node had spare cores, and its builder linked before the siege. A node held to
0.2 core would not afford these forgeries; off loopback they need its token. Turning a stranger away costs about 0.15 ms.

**The API's connections.** Strangers could hold all 512, or the 64 streams kept for voters, and either locked out a remote signer. A limit for each
address would not stop many addresses. Now a newcomer replaces the oldest connection of the address that has the most, and one that has shown the token is never replaced.

## Fuzzing

Four targets are new: a node's replies to its signer, the chain feed's files, gossipsub's snappy, and a run's folder with its list of faults.
All sixteen ran for a minute, from 1,700 inputs (`run_folder`) to 28 million (`snappy`). One finding: the feed took saved values from its folder without the checks
that a posted one gets, so a damaged file could give one slot another's value.

**Later, `lanes`.** It holds our vector arithmetic against blst, through the same comparisons as the tests. In 15 minutes on three cores with AVX-512 IFMA it ran
5.8 million inputs and found nothing; coverage had stopped growing by the seventh minute. To see that it can fail, three bugs were planted by hand: a decompression that does not compare its
encoding, a subgroup test that reads the wrong lane, and a weight on an idle lane. Its comparison found each within 400 random inputs. Sums and pairings draw their points from a pool
of about 500, so there the fuzzer chooses how points meet, and not their digits. `node_replies` had stopped building, unnoticed, and was mended.

## A second review of changes to tests

By somebody who had made none of them.

| change | as strict as before? |
| --- | --- |
| A life ends no later than the next one got the node's lock (`61d375b`) | Yes. That is still no earlier than it truly ended, and no rule changed |
| The model signer reads its clock again after a step back (`62e211c`) | Yes. No rule changed, and the real signer waits in the same way |
| A builder follows one row for a whole life (`2f5d6f5`) | Stricter |
| An attack under a fast clock keeps its length (`2942649`) | Yes |
| A request excuses only its exact membership (`2f5d6f5`) | Stricter, **but for one case**: a release with other members than were asked for lost its request's time, and so escaped the check against a slow disk. Closed, with a planted test |
| The audit calls some overlaps undecided (`c598327`) | **No.** Its first judge failed such a run, and this one exited 0. Now a run with an undecided case exits 3. The four runs of the final code had none |

## A third review of changes to tests

Of every test changed since the second began, by somebody who had changed none. No test was removed or ignored, and no limit was raised.

| change | as strict as before? |
| --- | --- |
| The audit exits 3 if a case is undecided | Yes. Only a run with nothing broken and nothing undecided exits 0 |
| A membership with other members takes its batcher's request time | Yes. It only adds cases to the check, and the planted test has one on each side of the limit |
| `one_liar_does_not_move_the_estimate`, rewritten | Stricter. As large a lie and the same exact estimate, in 100 drawn orders of asking |
| Property tests have a fixed seed | **No.** One run is as strict, but later runs met no new case. Now `.ci/run` takes its seed from the sources: new cases for each change, and the same ones for a rerun |
| The keys tests take the lock; the range of ports ends at 31,640; one `wait_for` | Yes. The same assertions, and the same 60 s |
| The rivals' tests start at half the slot (`b1465ea`) | **No.** No test flooded a node before the rivals' turn any more, which is when they pile up. The flood now runs from both times, with the same limits |
| The model signer loses a write if the disk fills during its sync | Yes. The checker is unchanged, and the four seeds are now in the tests |
| The tests of the vector code and the loader of test vectors were moved | Yes. The same kinds of input, and more of them |
| The audit lets a warning of shared keys name a key of its own client | Yes. The first form was wrong: the client seals keys into two batches, which are true rivals. Only a key in two valid batches of one slot, posted before the warning, is let through |
| The audit judges a key that is in two signers for each signer | Yes. That is how the promise is worded, and a run without shared keys is judged as before |

The two mends above (`38bfce6`) were read, not run, by somebody who wrote neither, and **both are as strict as what they replaced**. The flood keeps its messages and its exact limits from half the slot, and adds a start at 0.
The seed in `.ci/run` overrides the fixed one with as many cases, and is the same on a rerun; plain `cargo test` still meets no new case.
