# 609. A node cannot tell that its chain gave another node other keys or stakes

**Found by** a model that read the code; it was listed as open.

**How it shows.** Two nodes that get different `stakes` for an epoch weigh quorums differently, and neither says so. With different keys in a deposit, each would ban the other as a forger (by reading).

**Cause.** Packets carry a fingerprint of the network file, and frames a hash of who has which seat. So an edited genesis, or another seed, exit or home, is noticed. Keys and stakes from the feed are in neither.

**Open.** No fix was built. Adding them to either hash would cut upgraded nodes off from the others, so it needs a new version of the wire, or an extension in each frame that the core acts on.

**Test.** `known_issue_609_nodes_notice_that_their_chain_has_told_them_other_stakes`.
