# 820. A late copy of an owed vote kept it from a merger's followers

**Fixed.** Found by a model that traced the scorecard's misses. Figures are simulated, on 800 nodes.

**How it showed.** On seed 81270101, `fifth-crash/ample` had 37 misses and `half-split/ample` 40. All were of one source, and at followers of one merger, although the column had those votes 120 ms after one-third slot.

**Cause.** That source's client also posted its votes to the merger, 56 ms after one-third slot. The merger took them for late, and held them back for the first late wave, which trouble puts off to the deadline.
The column's cell brought them as owed, but every total still left them out. At a merger of their home, whose twin is down, no cell had them either. In 2 s slots the usual wave is late enough to do the same.

**Fix.** Rule 2. A held vote leaves at once when a roster peer sends it too, and as owed if the peer sent it so. A hostile peer can thus hasten late votes, as it could already have them repaired.

| misses | before | after |
| --- | --- | --- |
| `fifth-crash/ample`, seed 81270101 | 37 | 0 |
| `half-split/ample`, the same | 40 | 0 |
| `day-2s/ample`, four seeds from that on | 27, 4, 3 and 5 in two slots | none in the first slot |

Those runs also have the fixes of bugs 821 to 823. [Fresh seeds](../cost-of-the-fixes.md) are with the costs.

**Test.** `a_late_copy_at_a_merger_does_not_hold_up_an_owed_vote`. Without the rule, 89 and 3 nodes lack the vote in its two cases.

**What failed.** We had blamed the 2 s misses on [bug 723](723-a-sum-that-one-follower-had.md)'s probe. Probing only after the deadline gave 9, 2, 3 and 9, and lost four late votes.

**What is left.** Seed 81270105 has about 15,000 misses in 2 s slots, before and after. Nearly all are of one large source. That is not traced further.

**A lead that is sound.** A roster peer's copy releases a held vote before its signature is checked. A liar gains only that our vote leaves sooner, as every vote does beside a beacon chain. Its word could already make a vote owed.
