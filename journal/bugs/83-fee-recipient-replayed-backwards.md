# 83. A beacon node that came back was left with the old fee recipient

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** A client changed its fee recipient while the first beacon node was down, slow, or just cut off, and got a 200. That node ended with the old one, so its next block would have paid the old address.

**Cause.** What a node had missed was replayed newest first, which suits only aggregates. And a post was kept only for a node that was already known to be unusable, not for one at which it then failed.

**Fix.** Each post is noted for each node, and is missed unless a usable node has read it. Fee recipients and registrations are replayed first, oldest first, one at a time, and never while their own tries still run.
When one has been sent, all later ones that had arrived before it are sent again, so neither a retry nor a replay has the last word.

**Tests.** The two `test_83_` stories in `interop/`, and `a_node_ends_up_with_the_latest_setting`, which plays 1,296 orders of failures and replays. The tester's three cases end with the new address.
Each fails if its part of the fix is taken out: the order of replays, the keeping of a post that failed, and the sending again of later ones.

**Cost.** A node that was slow gets those posts twice, and has the old setting for the moment between two of them. As before, a post is kept for an epoch, and is given up if a usable node fails its replay, unless it is a setting ([bug 201](201-failed-replay-of-a-setting.md)).

**Attacked.** 42 of a tester's 43 rounds of random faults ended with the right address (measured). The other is [bug 153](153-two-settings-under-way.md).
