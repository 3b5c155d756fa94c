# 62. A source did not notice that its gatherers had died

**Found by** the simulator's random networks.

**How it showed.** Random seed 148336, which had been filed under bug 46. Both mergers acknowledged an early batch, and crashed 7 ms later. They were back by one-third slot, with nothing.
The source was lost 230 ms after one-third slot, and 12 nodes never got its votes.

**Cause.** After a `Got`, a source waits for a sum to show its vote, and that is not overdue until the first round. Until then nothing tells it that it is the vote's only holder again.

**Fix.** Rule 3. Shortly before one-third slot, a source sends one unshown original again for each of up to eight committees. A gatherer that has restarted so gets it again. One that is dead stays silent,
and is replaced while there is time. With many committees this is a sample, which shows a large fault and not a single one.

**Test.** `a_vote_outlives_its_gatherers_and_then_its_source`. The first case's shape failed on 4 fresh seeds of 24 before, and on none of 60 now (simulated).

**Cost.** Up to 16 more originals and their acknowledgements a node and slot, where votes are early: about 0.6 kB of 15 in small random networks (simulated).

**What is left.** If the gatherers die after that moment, or outside the sample, and the source dies before it has noticed, the vote is lost with them. No number of copies prevents that (K80), and the promise owes nothing then, since no holder stays connected. A prototype that sent owed votes to their witnesses at once doubled the bytes, and made a healthy day miss twice (simulated).

**Attacked.** A second reader read the rule for ways to abuse it. It runs once a slot, on the node's own clock, for eight originals at most, so no peer can make it send more. The 1,500 networks of [bug 46](46-follower-is-last-holder.md)'s second reading
lost no vote that a survivor held at one-third slot. The simulated case was not run again.
