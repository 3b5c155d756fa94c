# One set of rules for the waves and the repair

**The problem.** At `96033d9` the core was quick on a tidy day and collapsed otherwise. In the simulator at full size, one slot of `overlap` had 101,628 misses, one of `censor` 86,291, and a realistic day 4,049.
Its repair had cuts, leads and three kinds of suspect sum, each with timers that were set from a trace. Between one-third slot and the deadline, nodes spent their CPU on votes that nobody was owed.

All figures here are **simulated**, most from one run. The rules have the numbers that they had then, and [the results](../docs/performance.md) are of the last code.

## What was chosen

- **An original never cuts across a valid sum,** so whoever holds originals can answer anyone. Repair is therefore one request, "here is what I hold", and one way to get finer: ask those who saw the originals first (rules 8 and 11).
- **One merger's sums at a time** (rule 10). Two honest totals can cross, so a follower that takes both is worse off than with either.
- **Votes that are not owed wait at their source** (rule 2), so that owed ones have the wire and the CPU. That needs agreement on when one-third slot is, hence the median clock of rule 1.

## Options tried

| question | tried | result |
| --- | --- | --- |
| how to fetch pieces | for each stuck seat, every 30 ms, in three stages | chatter |
| | a whole row's, or all, as soon as anything is stuck | 9,555 answers in one traced duty; mergers saturate |
| | **for each stuck seat, at growing intervals; all of them only before `T`, under the alarm** | `overlap`: 691, 443 and 273 misses in three slots. `censor`: 20,303, 1,615 and 391 |
| who gives pieces | anyone who holds them | one single was served 76 times |
| | **whoever had them at first hand** | |
| a cell that is ready just before `T`, but incomplete | send it | a second wave: p99 331 ms |
| | **wait for `T`** | 303 ms |
| digests during the timers' wave | heed them | false doubts: 975 frames on a day |
| | **only probe** | 768, in that slot and seed |
| a thin total that another has overtaken | drop it | owed votes were lost |
| | **try it at the last call** | |
| far mergers, in trouble | probe, then ask | the probe takes as long as the request |
| | **ask two** | with the other changes to rules 10 and 12, a half split's first slot went from 46,805 misses to none |
| 1,000 singles a row, on a fifth of a core | both twins check all, and repair runs meanwhile | the last cell left at 2,790 ms, after the deadline |
| | no pieces or foreign copies until the column is quiet; each twin checks its half first | 2,660 ms |
| | and a source is patient whenever large sums pour in | worse: 3,690 ms |
| | **and a source is patient while it holds under two thirds** | no miss |
| the alarm's threshold | a tenth of the subtrees | see below |
| | two fifths | a day has up to 24 of 78 suspect, with homes by index 31, and a censor 23 to 73 (20 nodes sampled in each slot) |
| | | but a day's slot with a fault still spoilt the next: 5,168 misses with seed 9201 |
| | **two fifths, and remembered only from three quarters less eight** | 829. A censor's second slot has 1,615 misses, for 768 at a third |
| sums for a builder before `T` | none, since it cannot pass them on | a light network always waits for `T` |
| | **as for any follower, but never ahead of the cell** | no more failures in the tests' seeds. A builder can still be the only one left with a vote, if the whole column dies |
| a stuck vote | ask for it in every round | 4 failures in 1,000 fresh networks for 5, which is noise. Left out |

## Wrong guesses

- **That one slot shows a scenario.** To save time we ran one scored slot. The alarm is remembered, and an alarmed node's copies make others suspicious, so at a threshold of a tenth it fed itself:
  2 s slots went from 14 misses in the first slot to 29,840 in the ninth, and a day from 889 frames to 2,129 in its warm-up. Only whole runs showed it.
- **That one seed shows a day.** The seed that we tuned on takes 768 frames. Others take 1,200 to 1,400, and switching off five later changes did not bring that down.
- **That the core's own work is small.** Under `overlap` most of the CPU went on scanning pieces in a tree, and on a union of all requests that was made anew for each call.
- **That a median of acks is safe from a fifth.** It was of the latest acks, asked for or not ([attacks](attacking-the-core.md)).
- **That a total may leave before its own cell.** The audit killed both twins between the two, and only their followers held the vote.
- **That only the embedded signer splits.** A client's single came through the API, added nothing, and was shelved unchecked, so two overlapping batches were never mended. The audit found that with no fault at all.
- **That a vote which is asked for late is not owed.** A restarted signer releases again what it had released in time (seed 51781).

## What the tests' seeds are worth

Seeds 534, 945, 3191 and 4972 miss by one node or a few milliseconds under most small changes, and pass under others. Of eight variants of the last three changes, two passed them all, and all eight failed 4 or 5 of 1,000 fresh networks.
We kept one of those two. So those seeds show that the core is at its limit there, and not that it has room. The rate on fresh seeds is the figure to trust.

## Not done

No rule has been taken out to see whether it still earns its place. There are more special cases than fourteen rules suggest, most of them in `turns.rs`, `duty.rs` and `walk.rs`.
