# A clock that leaps ahead and comes back

**The problem.** In [the audit](audit.md) (finding 8) a node's clock was an hour ahead for 0.3 s, late in slot 69. Slot 70 was prepared, so the node ended it, and then
answered `slot_over` all through the real slot 70. Promise 3 owes it that slot, since its clock was right. The test `clock_leap` showed the same on a real node: 0 votes of 48.

Reading the code showed a worse case. The calendar and the core each kept a high-water mark. On a chain whose committees are known far ahead, such as the development chain,
the node prepares the slot in which it lands, and then waited the whole hour for the one after.

The new test then found a third, in one run of two: a signer apart believed the slot that such a node reported, and barred itself for the hour. On the development chain it now ignores
a report that is two slots ahead of its own clock.

**The rule.** A slot has ended for good only if the core saw a moment inside it, or counted a vote for it (votes are taken up to 500 ms early). Any other has served nothing but an
empty list, and is run when it comes.

| part | what it does |
| --- | --- |
| core | keeps the ended slots as [runs](../crates/protocol/src/ended.rs), in place of the mark |
| calendar | has no memory. It prepares the first slot, from the clock's, that has no view |
| driver | keeps a prepared slot for two slot lengths by the monotonic clock. When the clock comes back, it gives the core again those that ended empty, before any other input |
| history | replaces an empty result, and no other. It drops slots in the order of their ending, so that future ones cannot crowd out real ones |

**What is still lost.** The clock is wrong during slot S only.

| the wrong clock | lost | why |
| --- | --- | --- |
| passes the end of S | the rest of S | its aggregates were served as final. The node is below the minimum in S anyway |
| leaps over S + 1 | nothing | |
| lands in S + 1 or a later slot, and comes back before that one's end | nothing | the slot was open all along. Some of its timers may have fired early |
| lands in a later slot that the node can prepare, and stays until past its end | that slot, when it truly comes | the node cannot tell this from a right clock that is then set back, and what it served as final must not change |
| leaps over S + 1 in the last 500 ms of S, when a vote for S + 1 has come early | S + 1 | that vote was served as final, and may have been forwarded |

A signer whose own clock leapt in the first 8 slots of its life sits out the rest of those ([restart-horizon](restart-horizon.md)). Its node still counts everyone else's votes.

**Options that we dropped.**

- *Reopen every slot that ended empty.* It would mend the fourth line. But a step back of 200 ms, which the promise allows, could then turn a final empty answer into a full one.
- *Answer 404 for a slot that was leapt over.* A paused node would answer 200 while it has the view and 404 afterwards, although slots are kept for 64.
- *Let the calendar prepare the slot again.* It sleeps up to 250 ms, so it can miss a short leap altogether, and after a return just before the slot the node's own signer would find no slot to vote in.

**Our wrong guess** was that reopening must break the promise of final aggregates, and we loosened the audit for it (change J). That excuse is now gone.
