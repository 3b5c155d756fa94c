# The independent audit: every run

The project's own checker was written beside the node, and shares its authors' blind spots. So [`audit/`](../audit/README.md)
was written by someone who read only the documents and `--help`. [Its list](../audit/promises.md) has each promise, and how it is
judged or why it is not. All figures here are measured, on one shared 32-core machine.

**The present core [fails this audit](#the-final-check-at-ef9b25c): at ef9b25c six runs of seven missed votes that were owed, some with no fault at all.** No vote was miscounted, and no signer signed a conflict.
All before [the rewritten core](#5-january-2027-the-rewritten-core) is of an earlier one, whose [last runs](#wrong-clocks-a-stranger-and-a-hijacked-merger) left finding 10 open.

**At 6c3cf64, [two runs](#4-january-2027-the-final-code-at-6c3cf64) broke no clause and left none undecided.** One had the seed of a run that had failed [at 9b6d9d6](#4-january-2027-the-new-repair-at-9b6d9d6),
where three others passed: a builder never got 13 late votes (finding 4, **fixed for builders, open for roster nodes**). Before that, up to 8127e6e, the audit found two faults in the node. The second took two fixes, and showed in only one of the ten
full runs between them, so a few passes are modest evidence. One further case cannot be decided from outside.

The network is small (13 nodes, 3,468 validators), links have no added delay,
and only one roster node is ever hostile, for two slots. So this says nothing of speed, of full size, or of attacks by mergers.

## Runs

Runs from 5 on used the release build, and the others the optimised development build. A *short* run has fewer faults, and some clauses
have no cases in it, so it cannot pass. A *pair* is one node and duty.

| run | node's commit | seed | load | result |
| --- | --- | --- | --- | --- |
| short, 2 faults | ef68740 | 480027102 | 49-60 | not judged: the audit's own root of a value was wrong, and the nodes refused all its votes |
| short, 5 faults | ef68740 | 459076414 | 62-90 | **fail**: finding 1, twice |
| short, 2 faults | 3c6ea8b | 361013987 | 23-33 | **fail**: finding 1, once; finding 2, 5 pairs |
| 1 | 3c6ea8b | 550353839 | 23-54 | **fail**: finding 1, 8 times; finding 2, 3 pairs; finding 3, 1 pair at two-thirds slot and 3 at the end; the audit's own fault A, 4 times. No guest on the wire yet |
| 2 | cfed5a1 | 94882054 | 51-113 | **fail**: finding 2, 1 pair; 6 refusals with the new `nothing_new`, which the audit did not yet know (C) |
| 3 | 65355e2 | 138938011 | 72-107 | **fail**: finding 2, 2 pairs |
| 4 | 565bbad | 412468226 | 91-130 | pass; the first with the fix for finding 2 |
| 1 again | c598327 | 550353839 | 32-175 | pass |
| 2 again | c598327 | 94882054 | 31-175 | pass |
| 3 again | c598327 | 138938011 | 31-175 | pass |
| short again | c598327 | 361013987 | 166-171 | nothing broken; two clauses had no cases |
| 5 | a48012f | 403569746 | 5-34 | pass |
| 6 | a48012f | 435115825 | 5-34 | pass |
| 7 | a48012f | 921917716 | 5-34 | pass |
| 8 | 6673029 | 235036572 | 3-21 | pass |
| 9 | 6673029 | 4651108 | 3-21 | **fail**: finding 2, 1 pair and 1 vote |
| 10 | 6673029 | 696287243 | 3-21 | pass |
| **9 again** | **8127e6e** | 4651108 | 3-10 | **pass**; the first with the second fix for finding 2 |
| **11** | **8127e6e** | 990207187 | 3-10 | **pass** |
| **12** | **8127e6e** | 13848773 | 3-10 | **pass** |
| **13** | **8127e6e** | 79336713 | 3-10 | **pass** |

Each seed that showed finding 2 was played once more after the fix for it, since a pass on another seed would not have shown that it worked.
A seed repeats the plan but not the timing.

The four runs at 8127e6e had 174 restarts (47 on their own disk, 43 old, 59 empty, 25 damaged), 34 pauses and 32 cuts, under 65,190 posted
singles and batches. In each run, each of the 34 clauses caught its planted violation. The main ones:

| promise | cases judged in those four runs | broken |
| --- | --- | --- |
| counting | 68,938 distinct aggregates verified; 2,655 invalid messages; 5,966 merges pushed by a guest | 0 |
| forwarding | forwards of 6,176 pairs heard on the wire, and answers of 2,840; 16 bursts of repeats | 0 |
| delivery | 12,400 pairs at two-thirds slot; 4,109 posts after the end | 0 |
| late votes | 12,308 pairs at the slot's end | 0 |
| signing | 673,923 votes, 41,669 seals and 1,676 memberships, by validator and slot; 81 requests repeated across a kill; 27 slots on a failing disk | 0 |

## Findings

**1. A 200 for a vote that was not counted.** An equivocator's vote for a second value got a 200, which the API described as
"verified and counted", and was in no aggregate of that node. Fixed in the node: it is now a 400 with `nothing_new`.

**2. Late votes were not always spread round a fault.** In run 1, slot 36, node 6 took a batch at 2.49 s and a one-way cut began at 3.08 s.
Node 9, on the same side and directly linked, never got it. In run 2, slot 51, two of a row's four nodes lost power at 2.03 s, and node 9
never got three late votes that the other nine did. In run 3, slot 4, the builder took late votes and never gave them to the one node on its
side. Since then a late vote that no cell shows counts as trouble, and its source swaps digests, and those seeds pass.

That did not close the builder's case. In run 9 the builder and node 5 were cut off together from slot 15, and stayed linked. In slot 16 the
builder took validator 1114's single at 2.43 s. Node 5 never got it, nor did anyone else, although the cut healed at 3.72 s.
Fixed in 8127e6e: a builder with nobody left stands in and offers its votes, and a node on an island heeds a new guest's offers.

**3. One overlap can cost many votes. Open.** In run 1, slot 12, three nodes were cut off at 0.68 s, but still heard the others. A batch of three
had entered at node 7, and one member's single elsewhere. Nodes 8 and 9 counted the batch, and the builder a sum with the single. The builder never
got 2 votes, and nodes 8 and 9 never got 107. The promise excuses this if no connected node could split either sum. That is likely here, but does not
show from outside. It did not recur, and nothing was changed for it. If it is excused, it shows how large the excuse is: one doubled key
on the far side of a cut can cost a whole sum.

## Changes to the audit after a failure

No limit, timing, workload or seed was changed to pass. Each of these was reviewed by someone who did not write it.

**A.** The tap noted a node's reply only after passing it on, so a signer killed in between made an accepted post look unanswered.
It now notes it first. The reviewer found it as strict.

**B.** The judge knew the excuse for overlaps only for two batches, and called finding 3 a miss. The first change excused that case. The reviewer
found this **wider than the promise**: it went by the outcome, and did not show that nobody could split. As the reviewer proposed, such a lack is now printed
and counted as *undecided*, never as held; at first it did not fail a run ([it does now](hardening.md)). Judged so, run 1 has four undecided cases and every later full run none.

**C.** After the fix for finding 1, `valid_is_accepted` allows `nothing_new`, but only where the node's next reading counts every
member under the other value. The reviewer found it as strict.

## 4 January 2027: the new repair, at 9b6d9d6

Repair, the signature arithmetic and the signer's batching had all changed. A second auditor, who read neither the node nor its checker, ran the release build
on a processor with AVX-512 IFMA. The seeds were fresh, the runs went side by side, and none was repeated.

| run | how | seed | load | result |
| --- | --- | --- | --- | --- |
| 14 | as before | 464236995 | 3-8 | pass |
| 15 | as before | 220854127 | 3-8 | pass |
| 16 | `SEALCAST_BLST_ONLY=1` | 289629853 | 3-8 | pass |
| 17 | `--shared-keys`, which is new | 860141251 | 3-11 | **fail**: finding 4, 2 pairs and 13 votes; the audit's own fault D, 54 times |

No run had an undecided case, and in each every clause caught its planted violation. Runs 14 to 16 had 130 restarts (39 on their own disk, 36 old, 34 empty, 21 damaged),
31 pauses and 24 cuts, under 49,702 posted singles and batches. Run 17 had 44 restarts, 11 pauses and 8 cuts.

| cases | runs 14 to 16 | broken | run 17 | broken |
| --- | --- | --- | --- | --- |
| distinct aggregates verified | 51,397 | 0 | 17,882 | 0 |
| invalid messages | 2,019 | 0 | 665 | 0 |
| pairs whose forwards were heard; and the shape of their merges (new) | 4,628 | 0 | 1,562 | 0 |
| pairs at two-thirds slot | 9,304 | 0 | 3,128 | 0 |
| pairs at the slot's end | 9,212 | 0 | 3,080 | **2** |
| votes, by validator and slot | 506,556 | 0 | 174,056 | 0 |
| seals | 30,855 | 0 | 13,868 | 0 |
| duties in which a signer owed one whole batch (new) | 891 | 0 | | |
| warnings of shared keys (new) | | | 299 | 0, after D |
| batches that held a key known to be shared (new) | | | 513 | 0 |

By hand: no log of the four runs holds a token or a panic.

**Changes to the list.** It was drawn up afresh from the documents. No run had ever put a key in two signers, so the new batching would have gone untried.
`--shared-keys` does that, and judges signing for each signer. Four clauses are new: `pushed_merges_have_their_shape`, `signers_batch`, `warnings_name_shared_keys` and `shared_keys_are_batched_apart`.
Runs 14 to 16 were judged by the old 34 clauses, and their records then again with the first two added. What is not judged is now a table, with a reason for each line.
The largest gap: **this network is too small to crowd a node, so much of the new repair never runs in it.**

**Finding 4. A builder that loses a committee's mergers late in the slot gets none of its late votes. Fixed for builders only; see the next section.** In run 17, slot 27, nodes 0, 1, 2, 3, 5 and 6 were cut from 4, 7, 9, 10, 11 and the builder at 2.62 s.
Node 8 still reached everyone. The builder followed the row of 2, 5, 8 and 11, and so lost both mergers of committees 0 and 2, but kept its links to 7, 8, 9, 10 and 11.
By 3.61 s all twelve roster nodes held these votes, and the builder ended the slot without them:

| committee | validators, and when they were posted |
| --- | --- |
| 0 | 1119 at 2.24 s; 2287 at 2.79 s; 737 and 2789 at 2.82 s; 37 and 1707 at 2.96 s |
| 2 | 3186 and 3238 at 2.23 s; 2842 and 3455 at 2.35 s; 1761 at 2.68 s; 1656 and 1695 at 2.91 s |

None is a shared key. Our guess, from `protocol.md`: late votes leave their sources at 0.755 of the slot, after the last digest of a node that has seen no trouble, so nothing told the builder to ask.
Delivery by two-thirds slot held, and so did the weaker reading of "spread" in `records.md`. What broke is the audit's stricter reading, as in finding 2, and the builder's guide's "later votes are added until the slot ends".

**D.** `warnings_name_shared_keys` at first allowed only the keys that were put in both signers. But the audit's client seals one of its own keys into two overlapping batches, which is just the proof that the documents describe.
All 54 cases were such keys. The clause now allows a client's key if it was in two different valid batches of one slot before the warning, and the same record was judged again. Someone who did not write it [found it as strict](hardening.md) as the promise.

## 4 January 2027: the final code, at 6c3cf64

Two things had changed in the node: a builder swaps digests once more, at 0.85 of the slot (959d2fe, for finding 4), and a supplier that answers no longer counts as a let-down (6c3cf64).
A third auditor, who read neither the node nor its checker, ran the release build under the unchanged audit. The runs went side by side, and neither was repeated.

| run | how | seed | load | result |
| --- | --- | --- | --- | --- |
| 18 | `--shared-keys` | 860141251, as in run 17 | 1-13 | pass |
| 19 | standard | 205188975, fresh | 1-13 | pass |

Neither had an undecided case, and in each every clause caught its planted violation. Together they had 89 restarts (28 on their own disk, 19 old, 29 empty, 13 damaged),
18 pauses and 16 cuts, under 34,941 posted singles and batches. No log holds a panic.

| cases | run 18 | run 19 | broken |
| --- | --- | --- | --- |
| distinct aggregates verified | 17,979 | 16,902 | 0 |
| invalid messages | 665 | 678 | 0 |
| pairs whose forwards were heard | 1,562 | 1,542 | 0 |
| pairs at two-thirds slot | 3,128 | 3,108 | 0 |
| pairs at the slot's end | 3,080 | 3,060 | 0 |
| votes, by validator and slot | 173,924 | 168,276 | 0 |
| seals | 13,868 | 10,399 | 0 |
| warnings of shared keys | 299 | | 0 |

**Finding 4 is fixed for builders, and open for roster nodes.** Run 18 made the same cut in slot 27, between the same nodes and within a millisecond, and the builder lacked nothing at the slot's end.
That is one run: a seed fixes the plan but not the timing, and we did not confirm that the builder followed the same row.
The extra digest is a builder's only. **A roster node that loses both its mergers after its last routine digest, and senses no other trouble, can still lack late votes.**
No run has shown that case, so these passes say nothing of it. It is listed as [open](open.md).

## Wrong clocks, a stranger and a hijacked merger

A review of 457e566 found four wrong answers, and all nineteen runs above had passed over them: the audit never set a clock, and had no hostile peer worth the name.
A fourth auditor listed the promises again, and added 30 slots after the drawn faults, which are as they were. This one wrote none of the node, but had read parts of it, and wrote the mends for findings 5 and 6.

| added | how |
| --- | --- |
| wrong clocks | libfaketime, 40 times a run. Embedded and separate signers are killed after voting, and start on an empty or old disk at 1970, a slot behind, a slot ahead or an hour ahead. Running nodes get the same steps |
| a hijacked merger | the audit takes a dead merger's identity, and pushes about 80 merges over three connections; then merges out of turn and out of shape |
| a stranger | waits 6 s, offers one seat and answers with some 30 unsealed votes. It also sends a vote under a name that is wrong in its last byte |
| what is owed | also what signers released, and what was sent on a link |

### On 457e566 it now finds all four

`VERSION, NAME_BYTES` in `peer.py` were set to `1, 12` for these. The machine was shared, with a load of 21 to 80.

| wrong answer | full run, seed 457566 | only the new slots, seed 1970, after E below |
| --- | --- | --- |
| a double vote after a start at 1970 | 32 validators of a separate signer | 32 of a separate signer, **736 of embedded ones** |
| a second batcher sealed | 3 | 3 |
| merges taken from one peer for one duty, of 48 allowed | 82 and 77 | over 48 in both tries |
| a stranger's bundle counted | 28 of 29 | 9 of 10 |
| a vote counted under a wrong name | 29 of 29 | 10 of 10 |

Both also broke `votes_given_to_callers_count`, since a vote signed on request never went to the node, and showed finding 5.

### Runs of the mended node

Two short trial runs came first, one on each version. They failed by finding 5 and by the audit's own faults F and G. All runs had a busy machine.

| run | node | seed | load | result |
| --- | --- | --- | --- | --- |
| 20 | the first mends, but without that for finding 5, which a merge had undone | 458826420 | 8-57 | **fail**: finding 7, 22 pairs; finding 5, 25 refusals and 4 pairs undecided; fault I, 3 times |
| 21 | the same, `--shared-keys` | 333272730 | 8-57 | **fail**: finding 5, 13 refusals and 4 pairs undecided; finding 6, 8 batches; finding 8, 44 pairs; faults H and I, 9 and 3 times |
| 22 | with mends for 5, 6 and 7 | 458826420 | 21-85 | **fail**: finding 9, 8 pairs and 2 votes |
| 23 | the same, `--shared-keys` | 333272730 | 21-82 | pass |
| 24 | with the mend for 9: 6bc151d, but for one condition on peers that are over their quota | 458826420 | 61-138 | pass |
| 25 | the same, `--shared-keys` | 226356923, fresh | 61-138 | **fail**: finding 10, 7 pairs and 1 late vote |
| 26 | 997442f, by `audit/run`; 88 restarts, 10 pauses, 8 cuts and 40 wrong clocks. Finding 10 was not mended, and did not occur | 646797412, fresh | 43-132 | pass |
| 27 | 861d557, the last change to the node; 82 restarts, 12 pauses, 8 cuts and 40 wrong clocks | 477168164, fresh | 4-35 | **undecided**: nothing broken, but finding 8 left 2 of 4,518 pairs unjudged |

No run of the mended node showed any of the four wrong answers, or broke a clause of counting, forwarding or signing. A failed seed was played again only after a mend.
Runs 24 and 25 had 173 restarts (44 on their own disk, 54 old, 55 empty, 20 damaged), 21 pauses, 16 cuts and 80 wrong clocks, under 51,608 posted singles and batches.
They judged 9,004 pairs at two-thirds slot and 485,187 votes, with nothing undecided, and each clause caught its planted violation.

**Finding 5. A clock that was far ahead cost two more slots. Fixed.** The feed answered 200 to each epoch, and at once dropped it as old. With its clock right again, the node refused
every vote until new epochs came. Now an epoch is dropped only when the chain has passed it too.

**Finding 6. A separate signer lost a warning of shared keys that came before it knew its validators. Fixed:** it keeps the warning until it seals.

**Finding 7. A builder's votes were lost when their mergers failed. Fixed.** The mend for the stranger's bundle stopped nodes from asking any guest for votes, and a builder had relied on being asked. Now it pushes them.

**Finding 8. A clock that leaps past a prepared slot ends it for good. [Fixed later](clock-leap.md).** A node's clock was an hour ahead for 0.3 s, at 0.78 of slot 69. All through slot 70, with a right clock, it answered `slot_over`, and its own signer's votes were lost.
At first we left it so, believing that to reopen the slot would break the promise that aggregates are final. See J.

**Finding 9. A builder's batch came late when its whole home was dead, and a member's single had gone first.** Two votes reached eight nodes only after the deadline.
Overlaps are now cut on both sides (6bc151d). That seed has passed once since; the cause was not traced further.

**Finding 10. A vote whose last holder is a builder goes no further. Open.** In run 25, slot 3, node 9 took a late single at 0.44 of the slot, and the builder had it by 0.5. Node 9 was killed at 0.65, and no other node ever got it.
Nobody asks a builder any more, and it pushes only its own clients' votes. What broke is the audit's stricter reading of "spread". But by the same reasoning a timely vote could be missed, which no run has shown.

### Changes to the audit after a failure

No limit, timing or seed was changed. Somebody else has [reviewed them](checking-from-outside.md#review-of-changed-tests-second-round), and tightened H and J. Runs 20 and 21 were judged again after H to J, and still fail.

| | what was wrong | the change |
| --- | --- | --- |
| E | a restarted *embedded* signer was never offered the other head first, although the list said so. That hid its double vote | it is now. Stricter |
| F | a feed that was to come late was withheld from before the kill | it is withheld from the kill on |
| G | `packed_forms_agree` compared a reply with one from a later life of the node | it compares within one life |
| H | `signers_vote` wanted votes in the first slot that a signer hears of, in which `chain-team.md` says that it never signs. Since the mend that holds for slot 0, and after a start with a slow clock | a signer may sit out that one slot, if it does so wholly. `signers_batch` then begins a slot later. Looser, as far as that guide goes |
| I | `votes_given_to_callers_count` judged a node whose clock had been wrong earlier in the slot | it is excused there, as in the other clauses |
| J | finding 8 was judged a miss | the node counts as below the minimum in that one slot. Looser, and a reading of the promise |

## 5 January 2027: finding 8 is mended, and owed

[The mend](clock-leap.md) came with the end of change J: a slot that a clock leapt over is now owed like any other, in every clause. That is stricter, and nothing else was loosened.
These runs were made by the one who wrote the mend, on the first core, and none adds or removes a key.

| run | node | seed | load | result |
| --- | --- | --- | --- | --- |
| 28 | the mend, before it reached the separate signer | 477168164, as in run 27 | 24-72 | **fail**: no clause was broken or undecided, but one planted violation was not caught (K). The same record passes after K |
| 29 | 7e8228f, with the whole mend and the signer's [new handling of keys](keys.md) | 477168164 | 32-77 | pass |
| 30 | 234eb24 | 688617443, fresh | 28-93 | pass |

Runs 28 and 29 each judged 4,520 pairs at two-thirds slot, and left none undecided.

**K.** To plant a violation of `only_valid_votes_count`, the audit spoils the seal of the first accepted batch. In run 28 a node had asked for all four members of that batch as singles, so their votes
were rightly counted, and there was no violation to catch. It now spoils the first batch none of whose members was sent again. The clause is unchanged. Nobody else has reviewed this yet.

## 5 January 2027: the rewritten core

A fifth auditor, who read none of the node or its checker, listed the promises again and carried the audit's peers over from `protocol.md` alone. No clause was loosened.
New are three clauses on the wire's replies, `--beacon` (a beacon chain with late blocks, reorgs and a failover; exports from lost disks) and `--flood`. All seeds were fresh, and no run was repeated.
A first start of run 31 named a binary that had not been built, and started no node. Runs overlapped in pairs, on a shared machine.

| run | node | how | seed | load | result |
| --- | --- | --- | --- | --- | --- |
| 31 | ca3b932 | standard | 355093819 | 8-35 | **fail**: finding 11, 7 pairs; 12, 5 pairs undecided; 13, once. Judged again with the wire's clauses: finding 16, 18 times |
| 32 | ca3b932 | `--beacon` | 643920585 | 8-24 | pass: 3,861 votes, 28 restarts on lost disks, 42 exports. `export-history` refused the 14 empty disks |
| 33 | ca3b932 | `--shared-keys` | 806218256 | 12-30 | **fail**: finding 14, 38 misses; 11, 19 pairs; 13, once; 16, 7 times; the audit's own fault L, 9 pairs |
| 34 | ca3b932 | `--flood` | 507255705 | 12-30 | **fail**: finding 15, 2 misses; 12, 3 pairs undecided; 11, 1 pair; 16, 44 times. The flood stayed within its bounds |

No clause of counting or signing broke in any of them.

**Finding 11. Late votes do not cross a split that one node bridges.** In run 31, slot 37, a batch that was posted at 1.9 s never reached four nodes on the far side.

**Finding 12. Repair can take all the time that there is,** even with no delay on the links. In run 31, slot 45, both of a single's mergers were killed, and only their followers held it.
Five nodes lacked it at 2.56 s and had it at 2.67 s, which is the deadline. In run 34 the mergers beyond a bridge were as late.

**Finding 13. Six checks, and nothing accepted,** while counted votes were posted again in a calm slot. From outside it does not show what was checked.

**Finding 14. Two overlapping batches were never mended if one entered at the builder.** It needs no fault. Both sources asked for the shared seat as a single, and got it.
Yet two nodes ended the slot with one batch, and all the rest with the other.

**Finding 15. A clock that was 4 s ahead for 0.3 s cost the next slot.** The node lacked over half of two committees that it only follows, until after the deadline.

**Finding 16. Two probes that come together get one Ack,** where `protocol.md` promised each its own.

**L.** A stranger sent its single to a node that had just restarted, before its next hello had opened the path again. The node rightly dropped it, and the judge called it owed.
The stranger now says hello 80 ms before. The judge is unchanged. Nobody else has reviewed this yet.

**M.** After finding 16, `protocol.md` says that only the latest of several waiting probes is answered. So the audit now sends its second probe once the first has its Ack.
The clause still wants an Ack for every probe. Nobody else has reviewed this yet.

### The final check, at ef9b25c

The release build of `sealcast-operator`. Four runs had fresh seeds, and three the seeds that had failed, since the node had changed. All seven ran side by side, under a load of 6 to 42, and none was repeated.
A *miss* is a pair that lacked an owed vote at two-thirds slot. *Late* counts pairs that lacked, at the slot's end, a vote that came by three-quarters.

| run | how | seed | result | misses, of about 4,500 | late | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 35 | standard | 768252183, fresh | **fail** | 13, and 2 undecided | 31 | 11, 14; the audit's own fault N, once |
| 36 | `--shared-keys` | 586863456, fresh | **fail** | 31, and 1 undecided | 45 | 11, 12, 15, 17 |
| 37 | `--flood` | 560664215, fresh | **fail** | 7 | 0 | 12, 15 |
| 38 | `--beacon` | 588004567, fresh | pass | 0 | not judged | |
| 39 | standard | 355093819, as in 31 | **fail** | 32 | 33 | 11, 14 |
| 40 | `--shared-keys` | 806218256, as in 33 | **fail** | 13 | 23 | 11, 14 |
| 41 | `--flood` | 507255705, as in 34 | **fail** | 2 | 0 | 15 |

Apart from N, every clause of counting, forwarding, signing, batching and the wire held, and so did the flood's bounds. Each clause caught its planted violation.
**Findings 11, 12, 14, 15 and 17 are open.** Finding 13 did not recur, but its cause was never found. Finding 16 was settled by changing the document.

- **14** cost 58 misses, all still missing at the slot's end. In run 35, slot 52, there was no fault. In run 39, slot 5, we did not check where the other batch had entered.
- **15** showed three times, and each time cost one node 400 to 500 votes in each of two committees. In run 35 a node whose clock had been wrong in the slot before got its totals only in the last 0.1 s, which is undecided.
- **12** is now a miss. In run 36, slot 69, a batch that the builder took at 0.98 s reached ten nodes only after the deadline; both its mergers were killed at 1.44 s. In run 37, slot 7, a member of an overlapping batch crossed a bridge too late for five.

**Finding 17. Timely votes do not cross a bridge that is no merger of theirs.** In run 36, slot 22, nodes 3 and 10 reached the rest only through node 11, and had since the slot before.
Node 11 held their votes of committees 0 and 2 by 2.6 s. Nine nodes ended the slot without 140 and 150 of them.

**N.** `packed_forms_agree` takes a reply from after the slot's end as final. In run 35 that node's clock was 4 s slow, so its slot was still running. The reply has as many votes as a reading at the same moment. The clause is unchanged, and counts it as broken.
