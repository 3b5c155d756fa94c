# 627. Votes for a head that few nodes know miss the others that know it

**Open.** Found by a model that checked a record of clients' requests.

**How it shows.** With no fault, the chain told four roster nodes of 48, and three builders, of a second head. Six singles for it got a 200. At the deadline 24 of 42 readings lacked some, and 13 still did at the slot's end (measured).

**Cause.** A merger cannot check a vote for a value that it does not know, so it keeps it and passes nothing on. A node that knows the value learns of the votes only if a random digest goes to one that holds them.

**To try.** A merger that keeps such a vote could tell its column and followers who holds it, so that those who know the value ask there.

**Test.** `known_issue_627_votes_for_a_head_that_few_know_reach_all_who_know_it`.
