# Stated homes

**Problem.** Ethereum does not record who runs a validator, so homes go by index, and a vote's first hop crosses the world. A large operator's votes also scatter over many rows, in small batches.
A prototype that only assumed that operators had stated a home took the settle p99 of `larchmont-day-index` from 730 to 524 ms (simulated, on the old core).

**Result.** With all operators stating, the settle p99 falls by about a third, and bytes and CPU by over a fifth. **With 70% the median gains and the tail hardly does, and with 55% the tail is worse than with none.**
[The guide](../docs/guides/homes.md) has the commands and the format.

## What it gains

Simulated: `larchmont-day-index` with 800 nodes, 128,000 validators and 4,000 at most for an operator. One warm-up slot and five scored, the last with a late block. Each cell has seeds 48211 and 73019, or only the second. No run had a miss or lost a late vote.
The core is that of `d01aac6f` to `13d634f6`, before the plan for splits.

| operators stating | settle p50, ms | settle p99 | wait p50 | frames | kB | CPU, ms | busiest node's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 441; 444 | 569; 572 | 692; 657 | 618; 603 | 192; 189 | 371; 365 | 1,819; 1,692 |
| 40% | 438 | 565 | 651 | 565 | 177 | 340 | 1,673 |
| 55% | 335 | **698** | 550 | **730** | 218 | 375 | 1,749 |
| 70% | 325; 318 | 558; 530 | 557; 571 | 645; 697 | 192; 204 | 341; 353 | 1,642; 1,533 |
| 70%, with the timetable of far sources | 432; 437 | 534; 522 | 668; 676 | 524; 565 | 167; 174 | 317; 322 | 1,541; 1,487 |
| all | **292; 292** | **395; 385** | 534; 545 | **497; 511** | 147; 150 | 282; 283 | **552; 583** |

Once over half of the validators have a known operator, the core closes its cells as if all sources were near. That rule was there already, for chains that record operators. It gains 110 ms at the median,
and the far sources' votes then presumably come after the close and need repair; that was not traced. At 70% it is a trade: the median for a quarter more frames. At 55% it also costs the tail.

**The wrong guess was that the gain grows evenly with uptake.** The rule was left as it is, since one seed does not say where to move it. Two thirds is the next thing to try, or a close for each row by its own share of far sources.
An operator whose statement carries the network over the half brings on this cost for all.

## Crowding

By index, nobody can choose a row. With statements, a hostile fifth could put eight shares of the votes on one row's mergers, as singles. So no statement takes a row past twice its share, and the rest go on to other rows.
Earlier statements are served first. Serving the smallest first was rejected, since an attacker can state one validator at a time.

Simulated: 2,500 nodes, seed 59307, one warm-up slot and one scored. Half of the operators with up to 400 validators send singles, which is about 22% of the votes (calculated). A scratch patch had them all state row 0, before anybody else.

| homes | misses | settle p50; p99, ms | frames | kB | busiest: frames; kB; CPU, ms |
| --- | --- | --- | --- | --- | --- |
| by index | **5** | 1,201; 1,395 | 2,070 | 741 | 8,716; 3,862; 4,432 |
| all state their own | 0 | 310; 401 | 656 | 225 | 1,202; 529; 785 |
| they crowd, with no limit | 0 | 402; 584 | 1,054 | 395 | 5,832; 2,018; 1,374 |
| they crowd, **with the limit** | 0 | 393; 547 | 980 | 331 | 2,257; 1,038; 937 |

The limit halves the busiest node's bytes and more than halves its frames. Crowding still costs everyone half as many frames again, which is far less than homes by index do. The five misses by index were not traced.
The limit counts registered validators. On mainnet, where many have exited, it is looser by that proportion.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| what is stated | a node, or a region | a row's number: rows are dealt anew when the roster changes |
| naming a node | needs that node's signature too | the validators' word alone: repair would ask an honest node for votes that it never had, and that node would report them as missed |
| signatures | one for all, by the sum of the secrets. Every registered key has a proof of possession | one for each key: 480 kB for 5,000 (calculated) |
| replay | each validator goes by the highest sequence number, wherever it stands in the log | the log's last: the publisher could play an old one again |
| who can ask the signer | whoever can write to its data folder, as for a vouch | its nodes, as for a credential: a node could then expose its operator. Opening the keystores in the command: 430 s for 1,000 without the cache (measured, in [keys](keys.md)) |
| where they are kept | in the roster, with their signatures, so that file, feed, boot and restart all carry them | in the registry's operators: those decide the draw of mergers and whom a doppelganger check waits for, and a voluntary claim should move neither |
| a false one in a file | is passed over, by all alike | refusing the file: one bad line would stop every later change |
| a validator that the epoch's registry lacks | voids its statement in that epoch | checking with keys that a node happens to have: two nodes could then differ |

The signer needed no new rule. Its record already binds seals and memberships whatever the homes are, and a test now changes the homes at each step of a slot.

## Costs

Measured with `benches/homes.rs` in the profile `edit`, on two cores with IFMA of a busy machine.

| `keys state-home`, five runs | ms | bytes of its line |
| --- | --- | --- |
| 10 keys | 60 to 211 | 408 |
| 5,000 keys, no two of them neighbours | 35 to 233 | 53,634 |

Nearly all of that is waiting for the signer's next look at its folder, which comes every 250 ms.

| statements, for 400,000 validators | kB | `network admit`, ms | start to first prepared slot: with none | with no verdicts kept | with verdicts, three runs |
| --- | --- | --- | --- | --- | --- |
| 2,500 | 460 | 677 | 127 | 622 | 135 to 149 |
| 10,000 | 1,840 | 3,138 | 136 | 1,687 | 167 to 174 |

So the verdicts are kept on disk. Without them, a node with one slower core would need more than the 2 s that a restart has (calculated). That is still so after a lost disk.

## Checked

On real processes, no vote was lost at an undisturbed node while homes were stated, changed and withdrawn: with a member and a remote signer, beside a stand-in beacon node, and with 1,200 validators while two of four nodes were killed, paused or wiped, or one was told late.
`small-faults` with 70% stating and rows of four passed on real processes, on seed 88213. The tests were seen to fail when signatures, consent, sequence numbers or the snapshot's statements were ignored, and when nodes ignored all statements.
A script that followed the guide's format with another BLS library made the same signature.

Not tried: a real beacon node, a chain of one's own on real processes, attackers other than crowders for more than one slot, and a change of homes under the checker, whose homes are fixed for a run.
