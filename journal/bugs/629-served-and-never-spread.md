# 629. Votes that a restarted merger served were never spread

**Found by** a model that checked a record of clients' requests under faults, on real processes.

**How it showed.** A member's votes reached one merger. The member died, and the merger restarted early in the slot. It served them from its disk, and no other node ever got them.

**Cause.** The core got back only its own clients' votes. Served sums cannot go in, since they are neither singles nor sealed batches.

**Fix.** A node writes down the originals that peers push to it in a slot. Its next life gives them to the core once it has caught up, from one-third slot on, so those that had spread add nothing. They are not counted as its own.

**Tests.** `a_batch_that_only_one_merger_got_from_a_node_that_is_gone_spreads_after_that_mergers_restart` and `hundreds_of_singles_that_only_one_merger_got_spread_after_its_restart`.
Our first form wrote each by itself, and so only a slot's first 128. The second test then got 128 of 300 votes.

**Cost.** One write for each turn that counted any, with no sync, off the network thread: about 340 bytes a single. A client's sync of the same file takes those along.
Peers must not fill the disk, so it stops at about 32,000 singles a slot, which is over twice all of a slot's votes on Ethereum. Sums from other mergers are only served; their senders push them to the whole column.

**What it broke.** The core takes them for a client's. So if two shared a key, a merger with no signer logged "RISK OF SLASHING" (found by a later tester).
The node now leaves out keys whose votes it only carries on (`keys_whose_votes_are_only_carried_on_raise_no_alarm`).
