# The last check

The latest runs are [at the end](#with-version-3-of-the-frames): three of five failed.

By a second auditor, who wrote neither the node nor the changes reviewed here. It follows the last fixes of [the audit](audit.md).
**All three runs failed: two on late votes, and one on a fault in the audit itself.**

## Runs

Measured at `f8ca7c2`, once each, side by side and partly beside other audits. The load was 6 to 42 on 32 cores.

| `audit/run` | seed | result | `delivered_by_two_thirds` |
| --- | --- | --- | --- |
| `--shared-keys` | 806218256 | **FAIL**: `late_votes_spread`, 19 of 4,432, all in slot 7 | 4,504 held, none broken or undecided |
| `--flood` | 507255705 | **FAIL**: `late_votes_spread`, 3 of 4,424, all in slot 45 | 4,484 held, none broken or undecided |
| `--beacon` | 149744628, fresh | **FAIL**: nothing broke, but two clauses did not catch their planted violation | 326 held, none broken or undecided |

Every other clause held, including all on counting and signing.

In the third run the plant changed nothing. It gave a vote its source's root as another head, and after missed blocks that was its head already.
It now gives a root that no block has (`other_head` in `audit/beside/judge.py`). The same record, judged again, passes with every plant caught.
No clause changed and nothing was run again. That line is reviewed at the end of this page.

| finding | recurs? |
| --- | --- |
| late votes do not cross a bridged split (F11) | **yes**, on both seeds, in the same slots as before. They are still missing at the end |
| a vote that only non-mergers hold comes at the last moment (F12) | not seen, but the last commit has no fix for it |
| checks rise during a replay (F13) | not seen in 8 replays; the last commit has no fix for it |
| overlapping batches, one at the builder, are never mended (F14) | no, on the seed that found it |
| no totals in the slot that a clock leapt into (F15) | no, on the seed that found it |

These two seeds are the ones that the fixes were made for. One commit earlier, other seeds missed *timely* votes, most of them across a bridged split.
Those seeds were not run here, and nothing was fixed for that. So this does not show that the delivery promise holds across a bridge.

## Changes to tests, reviewed by reading

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `audit/intruders.py`: a hello 80 ms before the stranger sends | Yes. By `datagrams.md`, a restarted node drops a stranger's payloads until it is called | Yes. The judge and the time of sending are the same, and the hostile frames now reach such a node too |
| `audit/guest.py`: one Probe at a time | Only by today's page. It was right when it failed, and the page was then changed to fit the node | For each Probe, yes: a missing Ack still fails. But nothing in the audit now tries "only the latest is answered" |
| `answer.rs`, and the stuck answer in `server.rs`: the asker holds 20 or 21 seats that we lack, not 1 | Yes, since rule 8 says "nearly all" | Yes. The assertions are the same, and the old input has its own. The bound, a sixteenth, is neither on the page nor tested at its edge |
| `walk.rs`: a sum is counted at once, 40 ms before the deadline | Yes. It wanted a timer, and nothing waits that late | Stricter: it checks the sum itself |
| `server.rs`: a builder gets a sum before one-third slot | By `protocol.md`, yes: rule 7 makes no exception for builders. By the delivery promise, **no** | As exact, but **it asserts the opposite, and a safeguard is gone**. A builder cannot pass a sum on, so it may hold owed votes that nobody else gets if their holders die. [open](open.md) lists this |
| `budget.rs`, `cells.rs`, `queue.rs` | No; signatures changed | Yes, except that `can_pay` asks for anything left, not for 1,000 bytes. The last answer may now overdraw, and this test does not bound that |
| `hostile.rs` | Only additions | The clock-leap test accepts any request, not only a Follow |

## Once more, after the last fix

By a third auditor, who wrote none of the code. One plain `audit/run` at `f7ddcaa`, fresh seed 803196248, at raised priority, load 3 to 17 on 32 cores. No rerun.
The release binary was supplied, not built by the auditor. `--shared-keys`, `--flood` and `--beacon` were not run.

**FAIL: `delivered_by_two_thirds`, 2 of 4,480.** Every other clause held, none was undecided, and every plant was caught.

- Both are node 7 in slot 70. At two-thirds slot it lacked 504 owed votes of committee 0 and 521 of committee 2. They came only in the slot's last 0.4 s.
- Its clock had been one slot (4 s) ahead for 0.3 s, and was right again 0.37 s before slot 70 began. In slot 69, nodes 0 and 5 and both separate signers
  had also restarted with clocks 4 s ahead, on old or empty disks. No fault began in slot 70.
- It resembles F15, a slot that a clock leapt into, but the cause is not established. **It is not fixed.**
- `late_votes_spread` held (4,416), with one bridged split. That does not clear F11: its seeds were not run.

**The plant of `11c5a91`: the old one was wrong, and the new one is as strict.** In the record of seed 149744628 the chosen vote's head is its source's root, so the old plant changed nothing.
On that record, `all_verifies` and `nothing_slashable` find no violation without a plant or with the old one, and one each with the new. It still alters only the head, and no clause changed.

## Again, after the clock fix

By a fourth auditor, who wrote none of the code. One plain `audit/run` at `9856963`, the same seed 803196248, at raised priority, load 1 to 18 on 32 cores. No rerun.
The release binary was supplied, not built by the auditor. `--shared-keys`, `--flood` and `--beacon` were not run.

**FAIL: `late_votes_spread`, 4 of 4,416.** Every other clause tried held, none was undecided, and every plant was caught.

- Nodes 0, 1, 7 and 9 each lacked the same 3 late votes of committee 2 in slot 45 (1168, 2831, 2861), when the slot ended and still at the end of the run.
- A bridged split began at 0.13 of slot 45. The fault before it was the builder's, in slot 42. Wrong clocks began only in slot 63.
- It resembles F11, but the cause is not established. **It is not fixed.** The clause held on this seed in the run above.
- The clock case did not recur: `delivered_by_two_thirds` held, 0 broken of 4,480. That is one run, on the seed that the fix was made for.

## With version 3 of the frames

By a fifth auditor, who wrote none of the code. Five runs side by side, each once on a fresh seed, at raised priority, load 3 to 6 on 32 cores (measured).
The binary was supplied, not built by the auditor, when the core's branch stood at `928011d`. The audit was at `27da9e3`.

| `audit/run` | seed | result | `delivered_by_two_thirds` |
| --- | --- | --- | --- |
| plain | 968086230 | **FAIL**: `late_votes_spread`, 14 of 4,440, in slot 33 | 4,512 held |
| `--shared-keys` | 958737195 | **FAIL**: `late_votes_spread`, 12 of 4,412, in slot 15 | 4,484 held |
| `--flood` | 621254673 | **FAIL**: `late_votes_spread`, 19 of 4,392, in slot 54; `signers_vote`, 1 of 956 | 4,467 held, **1 undecided** |
| `--beacon` | 241956496 | PASS | 340 held |
| `--stops`, new | 531427236 | PASS | 422 held |

Every other clause held, including all on counting, forwarding and conflicting signatures, and every plant was caught. **None of the three findings is fixed.**

- **Late votes do not cross a bridged split (F11), in all three runs that had one.** Each miss is in the slot where that split began, at 0.38, 0.30 and 0.50 of it.
  A node lacked one to four votes of a committee, and still did at the end.
- **The undecided case is at a bridge too.** In slot 55 the split healed at 2,454 ms. Node 10 had 377 votes for one value of committee 0 at 2,563 ms, and 427 at 2,670 ms, 3 ms after the deadline.
  So owed votes came only after the healing, and this is no evidence that they cross a bridge in time.
- **Node 3 sat out slot 34 with all its keys.** Its process began 758 ms before that slot, on an empty disk, but its signer only 476 ms before. By `operator.md` the last 500 ms count as the next slot, and the
  audit allows 200 ms more for starting. That is safe, and agrees with the page if a start means the signer's and not its process's. The clause is unchanged, and the failure stands.

**The orderly stop held.** In 56 restarts, 191 second duties were refused, 318 duties after a start on the disk of an earlier stop were sat out, and all 81 votes that were due after a planned restart came.
[The list](../audit/promises.md#the-orderly-stop---stops) has the attacks, with slow and fast clocks. Before the runs, one episode was tried for 15 s on three nodes and an earlier binary, to test the harness. No signing clause broke there.

**Changes to the audit.** Late answers count as answers, and the hostile peers send them too. Its digests set bit 14, as they cover all that is served. Checks are held to the ceiling. No clause is looser.
Not judged: the answer quota, digests of owed seats only, owed votes that a peer marks as late, and the ceiling on datagrams, bytes and memory.

| change to tests, reviewed by reading only the tests | is it as strict? |
| --- | --- |
| `9d76577`, a starved CPU | Stricter. The three old cases keep their verdicts. New ones refuse the excuse for a brief starvation, try both sides of 250 ms, and check the report's count |
| `1cda363`, `Rig::lose_power` | The same: both callers take the same steps and random draws, in the same order, with the same seeds and assertions |
| `be25c5e`, a test of clocks marked as long | Its body is the same. A plain `cargo test` now skips it, and CI's long step runs it |
