# 1311. A merger that restarted did not tell its followers

**Open, with a fix that is not merged.** Found by a model that tested the core. Both mergers of a committee restarted after their first totals, and up to 14 of 22 nodes lost its late votes.

**Cause.** A restart forgets who follows. The node said so only where requests stand for several slots, and followers acted only on requests that stood.

**The fix** is [`experiments/restarts/tell-followers.patch`](../../experiments/restarts/tell-followers.patch). A node that starts within a slot always tells its row. On that word a follower asks again in every committee that the node supplies, if its request stood or had been acknowledged.

**Test.** `known_issue_1311_followers_get_late_totals_from_mergers_that_have_restarted`. All 8 seeds lose votes, and with the patch none does (simulated).

**Why it waits.** With it, the saved random seed 156 has 4 misses, in the slot after half of the nodes have restarted. That shape misses on 8 of 18 other seeds without the fixes of bugs 1310 to 1319, and on 10 with them and the patch.
The slot before it ends with a fifth of the votes, and nodes learn their expected turnout from that. We suspect this, and did not try it.

**Cost.** One frame to each node of the row after a start. Followers in other rows are not told, and still rely on digests.

**What failed.** At first followers asked again on any such word. When a whole network starts, all hear it before their first request has been answered, and so all asked twice.
