# 46. A vote whose last holder was a follower went no further

**How it showed.** A merger sent its total to a follower and died, with the vote's source. The other nodes never got the vote: 12 misses in a small simulated network, and 116 of 1,448 on real processes. It needs no cut.

**Cause.** Nobody asked the follower. A merger took an asker's word for what it holds only in trouble, and two dead nodes are no trouble. An untroubled follower answered no request, and gave out only what it had at first hand.

**Fix.** Rules 8 and 10. From the first round on, a merger asks for whatever a request shows that it lacks. Every roster node answers, and gives a merger any piece.
A node that two mergers have left in doubt also asks the peer whose digest differed. Both wait until the column has brought nothing for two rounds.

**What failed.** At first they did not wait. In an overloaded slot a follower's coarse sum was then counted ahead of the column's, and kept those out: the shape of seed 156 failed on 6 fresh seeds of 12, for 3.
And the simulated case turned out to have another cause, which is [bug 62](62-gatherers-that-die.md).

**Test.** `a_vote_whose_last_holder_is_a_follower_reaches_everyone`.

**Cost.** Nothing in a healthy slot. Under attack, more is asked and answered. [What the fixes cost](../figures-of-0.1.0.md#what-the-fixes-cost) has the figures of all fixes together, in healthy slots and under faults.

**Attacked.** A second reader killed or restarted up to nine tenths of the nodes of 1,500 networks, at a random moment before one-third slot. Every node that had stayed up held, by the deadline, all that any survivor had at one-third slot.
Three restarted nodes did not, in committees of one or two, and they are not owed that slot. The fuzzer's attackers, who make false requests and answer with crossing sums, cost no vote in 6,000 fresh fair networks.
