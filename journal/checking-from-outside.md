# Checking the promises from outside

## The problem
A checker that shares the node's shuffle, signing roots or BLS library repeats the node's mistakes. It must also keep
up with three very different loads: a simulator that hands over millions of events a slot, one machine with
gigabytes of records, and 1,000 one-core hosts that may hand in 48 MiB between them. The crate was written from the
promises and the record format alone, without reading the code that it judges.

All times below were measured in the dev profile on a 32-core machine that was busy with other work, so CPU time
is the figure to trust.

## Two steps
Counting, forwarding, lateness and signing can be judged from one node's records. Delivery and the settle time need
every node. So each node's slot is boiled down to a summary, in parallel or on its own host, and a second step reads
only summaries. The simulator, one machine and many hosts run the same two steps.

| what | cost |
| --- | --- |
| first step, 500 simulated nodes with 80,000 validators | 2 ms of CPU a node and slot (measured) |
| second step, the same run | 4 to 12 ms a slot (measured) |
| `box-128` on processes, 7 slots, 1.3 GB of records, every signature | 3.1 s, 57 core-seconds (measured) |
| one Larchmont host on one core, with no peers and so few records | 4.6 s, a 16 kB summary (measured) |

## Verifying every signature without pairings
The plan was joint pairing checks with arkworks, and sampling on small hosts. Those hosts would first need 400,000
public keys in the second library's form, and then two pairings for each batch.

Neither is needed. A BLS signature is unique, and a devnet's secret keys are public. A claim is true exactly if its
96 bytes equal (the sum of the members' secrets) times (the message's point). With prefix sums over the seats, the
sum costs one subtraction a run, and with a table for each value the product is a few dozen additions. Equal bytes
imply the right subgroup and encoding. So nothing is sampled, and there are no random weights to get wrong. One
served aggregate in every eighth node-slot is also verified by pairing, to tie this to the textbook equation.

The price: the checker can judge only networks of interop keys. The pairing path was never built for all records,
so the saving is reasoned, not measured.

## Fitting a host into 48 kB
That is about 30 bytes a node and duty. A set of seats has a hole for every absent, late or dissenting validator,
some 150 runs at Larchmont, so plain sets are ten times too large (calculated). Digests do not work either: what is
owed is known only once all hosts are heard, and a node rightly holds *more* than that.

So summaries number votes by their place in the seeded plan (timely first, then by value and seat). "Everything due"
is one run and "what it lacks" is usually empty. A dead signer would still leave a hole in all 64 committees, so its
ballot is named once. The plan is only a dictionary: an owed vote that is not in it fails the run.

A host that is still too large gives up detail in the harsher direction. Bytes for a host of 2.5 nodes and 7 slots,
simulated with 500 nodes while a tenth lose power, a tenth pause, and the network splits in half:

| detail kept | bytes | misses found | settle p99 |
| --- | --- | --- | --- |
| all | 141,710 | 45 | 979 ms |
| 64 runs of arrival times a duty | 78,165 | | |
| 12 runs | 43,283 | | |
| times only | 12,860 | 45 | 2,356 ms, an upper bound |

That last p99 was a real fault of the first version: when the split healed, the other side's votes set the time of
the last arrival. Summaries now keep one time on each side of the deadline, which a test pins; the run was not
repeated. The sizes were not measured with 2,500 nodes.

## Excuses, and how they could have been too kind
- **Overlaps.** "No connected node can split either sum" is a question of linear algebra. Subtracting contained
  pieces is not enough: with {1,2} held, {2,3} and {1,4} together give {3,4}. The checker pools all sums that the
  connected group had, removes the votes whose signer is in the group, and looks for a combination by elimination.
  If the search is too long, the vote stays owed.
- **Open links** may be asked for in the slot where a fault begins. A node with no recorded link would then be
  connected to nobody and owed nothing, so missing records would have passed. Such a node counts as connected.
- **A node that is down** is owed nothing, so a node that died by itself would have improved the run. It fails it.
- **A request in an earlier life** lets a signer reproduce a signature after a restart, since it may have been
  recorded unseen. At first a *refused* request did too, which could have hidden a barred signature.

## Wrong guesses
- That a builder's row is known beforehand. It follows whichever row it reaches, and the first runs raised false
  alarms. It must now take unasked merges from one row's mergers for a whole life.
- That a signer starts when its process does. It starts some hundreds of milliseconds later, or after a pause, and
  right refusals counted as "never settled".
- That a cut file spoils all later slots. A new life begins new files.

## Changes to tests, checked by somebody who did not make them

| change | as strict as before? | what was done |
| --- | --- | --- |
| The checker learns a builder's row from the first merge that it takes (`5cc5c75`) | **No.** It learnt the row anew for each duty, so a builder could take each committee's or slot's merges from another row | The row is now learnt once in a life. Planted: `a_builder_follows_one_row_in_all_the_slots_of_a_life` |
| Signers record a request for a membership before they sync it, and the simulator's does so for seals too | **Nearly.** A request is recorded only where the signer may sign anew, and a barred life's own request excuses nothing. But a request for members 5 to 7 excused a later life's membership of 5 and 6, which no record could have held | A request now excuses only its exact members. Planted: `a_membership_that_an_earlier_life_was_asked_for_excuses_no_other` |
| An attacker with a fast clock waits until its window has really begun (`ef68740`) | **Within the window, yes,** and no rule changed. The old test was wrong, since it judged an attacker as honest. But the end did not move with the start, so such an attack was shorter by the skew | The end moves too, so it lasts as long as before |
| The test of three hosts claims free ports (`000ca60`) | Yes: the same assertions, timing and workload | |
| The [audit](audit.md)'s changes A and C | Yes. A changes no judgment, and C allows a refusal only where a reading bears it out | |
| The audit's change B, which excused a batch and a single that overlap | **No.** It excused by the outcome, without showing that no connected node could split either sum | Its author now reports each such case as undecided. Those are counted and shown, but do not fail the run |

The reviewer wrote the first three cures, and [another has checked those](hardening.md). Both planted tests fail on the checker as it was.
One excuse remains, and cannot be closed from outside: what an earlier life was asked for and did not
refuse may be released again, and nobody can tell whether it came from the record. It is the same statement, so it cannot conflict.

## Review of changed tests, second round

Somebody who made none of them read the changes to existing tests and clauses from `457e566` to `69f565c`. No existing seed, limit or
scenario file changed. The workload of the attack scenarios did. The reviewer made the three cures below, and nobody else has checked those.

| change | verdict |
| --- | --- |
| [Audit](audit.md#changes-to-the-audit-after-a-failure) E | Stricter. It adds to the workload of the drawn faults too, as do the strangers and the sampled votes |
| Audit F, G, I | Sound. F moves the start of a fault that is new in this round. G skipped no reply in the four records tried. I excuses a node only in a slot where its clock was wrong |
| Audit H | **Looser.** Sitting out the first slot heard of is documented, and breaks none of the four promises. But any refusal of the feed earned the excuse. **Now** only one under a slow clock does; runs 23 to 25 need no other |
| Audit J | **Looser than the promise's list of what is not owed:** the node's clock is right all through the excused slot. Against that, the promise ends a slot by the node's clock. **Now** each such slot is reported as undecided. Run 23 has two, so its pass rests on J; runs 24 and 25 have none |
| `durable` [goes by recorded syncs](three-verdicts.md) | Mostly stricter, but **looser in one case.** One synced request let other validators sign the same thing all through a full disk, even if asked during it. **Now** they need a sync of their own. `the_sync_of_one_request_does_not_cover_other_validators_once_the_disk_is_full` fails without the cure |
| A refusal is judged for the life that made it, and by its clock if that is fast | Looser, rightly: the signer must refuse there. Of the old judgments it touches only the settle time, and a vote that got out stays in |
| Attackers wait 50 ms on many hosts | Timing changed, after a failure; the test was wrong. The clause and the window's length are as they were, and on one host nothing moves |
| The excuse `lost_with_disk` | Looser, exactly as far as [the promise](../docs/promises.md#3-delivery) now goes, and counted. A plain crash earns none |
| Other clauses, and the checker's own tests | Stricter. An answer may be repeated on one link only over datagrams, after a new request. Two stories of delivery changed, since a released vote is now owed |
| The simulator's fault tests run with `first_round` and `small` | As strict: the same 300 and 53 seeds, draws, prices and assertions. `small-faults` and `small-attacks` give the same figures just before and after the rework. **But they test the old model:** with the shipped signer and the default prices, 7 of the 53 saved seeds miss votes (404, 945, 3191, 4459, 6354, 6672, 7467) |
| The simulator's tests of determinism, of naive gossip and of time spent | The same assertions, at the new prices and with the shipped signer |
| Saved seeds and the attackers' tests keep to `plain` | As before |
| `small-attacks`, `box-128-attacks`, `larchmont-attacks` and `--sweeps` name no variant | **The workload changed,** though not after a failure. It is wider, but no superset: `aimed` replaces `plain` forging, and every other censor is `subtle`. Left so. With `plain`, `small-attacks` passes simulated, and [so does `box-128-attacks`](planted-bugs.md); we ran neither on processes |
| The signer's rig has a second clock | The same seeds and assertions. In the old tests both clocks move together, so a jump there is time passing; steps of the clock are in `clocks.rs` |
| The fail-over test parts its nodes by address; the vector arithmetic's comparisons moved | As strict |
| Tests lost in the moves | None of 339 by name; one was renamed and widened. Two cases went with `node --strategy`: the refusal of an unknown one, and **`flat` against the consensus specs** |

## Review of changed tests, third round

Somebody who made none of them read the changes to existing tests from `f93f48a` to `b7c6657`. No seed, limit or scenario file changed. The reviewer made the cures
below, and nobody else has checked those.

| change | verdict |
| --- | --- |
| [The real chain](beacon-node.md): a vote need not be in a block if nobody who voted so may aggregate | The old test was wrong, since the chain takes aggregates from nobody else. **But the new was looser than our guide,** which says that a signer with two chosen members covers a second value. **Now** such a value is owed too. Both runs had all 12,281 votes in blocks, so neither tried the exception |
| There, epoch 7 must be final, and not 10 | The old test was wrong: in our first run epoch 11 had no block in its last two slots. **But the new was looser:** finality could stop before the second beacon node is killed. **Now** each epoch up to 10 must be final if its proposers allowed that, and 7 always |
| There, Vero's 7 votes of slot 0 are not owed | Right: Vero starts its services after that slot's tick, and what reaches no node is not owed. But a node that refused them would have passed too. **Now** Vero's log must show that it did not try |
| A port in use exits with 75, and not 2 | Stricter: both ports, and the unit that starts it again. The code changed on purpose |
| `network_file.rs` gives its nodes different ports; `network.rs` gives them ids | As strict. One address for two nodes is now refused, and that has a case. The old case of a repeated identity is kept |
| The live page counts the peers that answer | **Looser in one way:** a row for a peer that does not exist passed. **Now** there may be no other row |
| The audit's J is gone; [K](audit.md#5-january-2027-finding-8-is-mended-and-owed) spoils another batch | Stricter; and sound, since the old plant was no violation and no clause changed |
| The checker lets a request name no value | Needed by the second core. Seats are still held to the request, and a named value to that value; both are planted |
| An added key's neighbours still batch; the trickle waits for honest cells | Stricter, and the same assertions |
| Numbers of guests, signatures of functions, four lanes, the guides' folders, the simulator's variants | The same assertions, or more |
| The simulator sends a slowed node's frames by the end of its slow processor | The model was wrong: it kept the uplink booked at a speed that had ended. **But the mend was kinder than a machine,** since all the work that was left took no time, 15 ms in that case (calculated). It also took the end of the *last* such fault, even one yet to begin. **Now** the rest takes its time at the speed regained. Seed 21268 passes, and of seeds 21000 to 22999 under the second core the same 12 miss votes before and after. The model of TCP keeps the old flaw, which can only be harsher |

Our first cure for finality failed its run, with epoch 8 final and 9 owed, on a machine with a load of 45 at its start. We had forgotten that when an epoch's first block is late, that slot's
votes are for another target; Lodestar had built block 72 after 1.05 s. The test now allows for a late first block. The next run passed with epoch 9 final, but seven such blocks were late,
each asked for within 40 ms, so only epoch 7 was owed. On a busy machine the cure is thus little stricter than what it replaced.

A signer now [sits out the epoch in which it starts](restart-horizon.md#a-duty-that-moves), so the recording for the beacon node's guide was made again, with its fork an epoch later.
The guide still waits for seven hand-overs, and now for one after the fork too.

## What it cannot see
- A sync, except on the lab's own disk. Elsewhere durability is judged by its effects: reproduction after a loss of power, and silence on a full or slow disk.
- A signature check that the trace leaves out, and when a message came that waited in front of the node's core.
  [Taps](not-the-nodes-word.md) have since shown the first, and most of the second.
