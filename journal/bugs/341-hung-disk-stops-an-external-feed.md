# 341. On an external chain, a disk that hung or failed stopped a node from counting votes

**Found by** two testers apart from each other, of the operator's tools and of clients, on real processes.

**How it showed.** The disk of a node with no keys was frozen. No post of the chain was answered from then on. Three slots later the node took no vote from its signer, with health still 200, and then it counted nothing until the thaw (measured).

**Cause.** Each post waited for the file of recent seeds and values, which is only a convenience, on one of the ten threads that votes and duties need too. After ten posts none was left.
By reading, a disk that only fails also kept a node from every epoch after the next change of the registry, since a change took effect only once it was saved.

**Fix.** One thread at most writes the feed's files, and a post waits 250 ms at most for that file. A change takes effect at once, and is saved as soon as the disk allows. It is still acknowledged, and counted in `changes`, only once it is synced. If that takes 5 s, the post gets a 503.

**Tests.** `a_node_follows_its_chain_and_counts_votes_while_its_disk_hangs` on real nodes, and `a_change_takes_effect_while_the_disk_fails_and_is_acknowledged_only_after_that`. In both testers' scripts all votes now arrive (measured).

**Cost.** A change that got a 503 may be in effect. On a slow disk a restart may find older seeds and values than the last post gave, and the chain must then send them again. Changes wait in memory while the disk fails.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). With the disk frozen for 14 slots every vote was counted, with a patient and an impatient chain client. Two changes that came during a freeze took effect, and were neither acknowledged nor counted. They were saved at the thaw, and after a kill showed as a gap that the chain filled. A disk that fails without hanging was only read.
