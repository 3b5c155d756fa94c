# The promises, once the worst bugs were fixed

A model that wrote none of the code put real processes under load, with kills, pauses, cuts, lost disks and upgrades from `a812170d`, and checked the clients' record with a checker of its own. The Q numbers are those of the project's list of 200 promises. All is measured, on 1 to 20 roster nodes.

**At `38868352`,** in 21 runs, 50 promises held, 58 held in part, 10 broke and 82 were not played. That found bugs 591, 592, 593 and 629, which are mended.

**At `a474dd72`** nine of those runs were played again, on the same seeds. One commit of fixes came later.

| verdict | promises |
| --- | --- |
| held | Q1, Q2-Q3, Q5, Q7, Q8, Q10, Q12, Q18, Q20, Q22, Q24, Q26, Q30, Q31, Q32, Q33, Q34, Q62, Q68, Q69, Q72, Q73, Q74, Q75, Q76, Q78, Q83, Q89, Q90, Q91, Q92, Q93, Q94, Q95, Q96, Q97, Q98, Q99, Q100, Q101, Q127, Q128, Q129, Q130, Q131, Q132, Q133, Q177, Q192, Q194, Q198, Q199 |
| not played | Q4, Q9, Q11, Q14, Q25, Q28, Q35-Q40, Q42-Q56, Q58-Q61, Q70-Q71, Q77, Q79-Q82, Q86-Q88, Q102-Q104, Q107-Q126, Q134-Q138, Q146-Q147, Q149-Q155, Q159, Q161-Q168, Q170-Q172, Q175, Q178-Q181, Q184-Q187, Q189, Q191, Q196-Q197, Q200 |
| held in part | Q6, Q13, Q15, Q16, Q17, Q19, Q27, Q29, Q41, Q57, Q63, Q64, Q65, Q66, Q67, Q105, Q106, Q139, Q140, Q141, Q142, Q143, Q144, Q145, Q148, Q156, Q157, Q158, Q160, Q169, Q173, Q174, Q176, Q182, Q188, Q190 |
| **broke** | Q21, Q23, Q193, Q195 |
| broke, as limit 4 admits | Q84, Q85, Q183 |

"Held" covers only the clauses that the checker has. These broke:

- **Q21.** A node that was paused again and again, for under 500 ms each time, once served an unwitnessed slot without its owed votes, where a 503 was due. Votes that [miss on stalling machines](../docs/known-issues.md#with-no-fault) are a known issue.
- **Q23.** A running slot was still `witnessed` a quarter of a slot into a cut, and lacked 2 of 192 votes. That is [limit 5](../docs/limits.md#aggregates). Twice a steady node said `false`, which is the safe side.
- **Q84, Q85 and Q183.** Votes were denied whose only node was out of reach and not their operator, as [limit 4](../docs/limits.md#watching-for-a-key-that-votes-elsewhere) says.
- **Q193 and Q195.** Only in the two runs with nodes of `a812170d`, whose replies to a chain lack the new fields `missing_epochs` and `unsaved_epochs`.

Power cuts, short CPU, thin links and a beacon chain were not played.
