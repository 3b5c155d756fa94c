# 627. Votes for a head that few nodes know missed the others that know it

**Fixed, but for [a known issue](../../docs/known-issues.md).** Found by a model that checked a record of clients' requests.

**How it showed.** With no fault, the chain told four roster nodes of 48, and three builders, of a second head. Six singles for it got a 200. At the deadline 24 of 42 readings lacked some, and 13 still did at the slot's end (measured).
It was wider than that: with half of 96 nodes knowing the head, a sixth of their deadlines missed (simulated).

**Cause.** A merger cannot check a vote for a value that it does not know, so it kept it and passed nothing on. A node that knew the value learnt of the votes only if a random digest went to one that held them.

**Fix.** Rule 12. Such a merger says who holds the votes, to all whom it would have sent them. Whoever knows the value asks there. No unchecked vote travels, and a referral is an extension, which older nodes pass over.

**Tests.** Six in `crates/protocol/tests/safety/forks.rs`, of which five fail without the rule, and one floods nodes with false referrals.

**Gain and cost** (simulated: 96 whole cores, 0.3% loss, four seeds). A block reaches some nodes at one-third slot, and the others evenly over a time. The scorecard cannot show this, since its nodes know every head.

| first to know | the others know within | misses | kB a node |
| --- | --- | --- | --- |
| a half | 0.3 s | 0 → 0 | 17.5 → 18.1 |
| a half | never | 123 → 0 | 43 → 50 |
| a quarter | 3 s | 60 → 0 | 33 → 41 |
| a tenth | 3 s | 107 → 1 | 24 → 31 |
| a tenth | never | 104 → 0 | 19 → 24 |
| a thirtieth | 3 s | 104 → 0 | 19 → 23 |

The one miss was not traced. Where all nodes know every head, the rule sends nothing.

**What failed.** At first a follower followed every merger that it was referred to, and one hostile merger made a node send 118 kB in place of 8. Now only its own supplier can move it, four times at most, and that is 28 kB.
A merger that waited a round for the block made a builder's late votes miss.

**Beside a beacon chain** it was tried on 24 real nodes in rows of four, of which four had a block that the others got only later. None of 48 readings at the deadline lacked a vote, and 2 of 24 did at `a812170d` (measured).

**Strangers.** Anyone could make up a stranger's votes, and each referral goes to every node, so there is none for them. The guest looks for a node that knows the head instead, and that node carries its votes.
The test is `a_strangers_votes_on_a_small_fork_arrive_in_time`, which was an expected failure. It tries 256 nodes at most, so it finds a head that one node in 100 knows 92 times in 100 (calculated).
Guests cannot exchange votes for a head that no roster node knows.

**Attacked** by a model that had not written it, on 47 real nodes with 1% loss, of which 15% knew the other heads. Of 846 readings at the deadline, 107 lacked a vote before the fix, and 1 and 4 in two runs with it (measured).
In two slots whose block came at half the slot, all nodes lacked late votes at the end, and `liveness` denied a vote that a member had taken at 0.8 slot. The older core shows both too, and the run's proxy may have been overloaded. [With a faster one, neither repeats](813-takeovers-in-a-late-slot.md).
A model that attacked this found that the guest dropped the acknowledgement of the node that it had found, so only one vote came in time. That is mended: `a_stranger_gives_all_its_singles_to_the_node_that_it_has_found`.
