# 345. A node that its chain had never fed said that it was catching up, for ever

**Found by** a tester of clients, on real processes.

**How it showed.** On an external chain, a signer's first node was up and that node's chain client was not. Its health was 206 for the whole run, so the signer waited for it in every slot before it asked its second node.
With 40,000 keys the votes then came after one-third slot in 9 of 10 slots, and so were not owed (measured).

**Cause.** A silent chain was reported only once a first slot had been prepared, which takes the chain's word.

**Fix.** It is reported once the node has run for four slots, whatever it has been told.

**Test.** `a_node_that_its_chain_has_never_fed_says_that_nobody_can_vote_there`. In the tester's script the votes are now in time (measured).

**Cost.** A node that needs over four slots to get its first committees, as it may beside a large beacon chain, answers 503 and not 206 meanwhile.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). The first case was rerun with 4,000 keys: the unfed node said 503, and every vote was in time. The rest was only read.
