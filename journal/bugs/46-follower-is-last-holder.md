# 46. A vote whose last holder was a follower went no further

**How it showed.** A merger sent its total to a follower and died, with the vote's source. The other nodes never got the vote: 12 misses in a small simulated network, and 116 of 1,448 on real processes. It needs no cut.

**Cause.** Nobody asked the follower. A merger took an asker's word for what it holds only in trouble, and two dead nodes are no trouble. An untroubled follower answered no request, and gave out only what it had at first hand.

**Fix.** Rules 8 and 10. From the first round on, a merger asks for whatever a request shows that it lacks. Every roster node answers, and gives a merger any piece.
A node that two mergers have left in doubt also asks the peer whose digest differed.

**Test.** `mended_46_a_follower_passes_on_what_only_it_holds`.

**Cost.** Nothing in a healthy slot. Under attack, more is asked and answered: see [what the fixes cost](../../docs/performance.md).
