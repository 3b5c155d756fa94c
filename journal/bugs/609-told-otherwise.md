# 609. A node could not tell that its chain gave another node other keys or stakes

**Found by** a model that read the code; it was listed as open.

**How it shows.** Two nodes that get different `stakes` for an epoch weigh quorums differently, and neither says so. With different keys in a deposit, each would ban the other as a forger (by reading).

**Cause.** Packets carry a fingerprint of the network file, and frames a hash of who has which seat. So an edited genesis, or another seed, exit or home, is noticed. Keys and stakes from the feed are in neither.

**Fix.** Frames begin with [an extension](../../docs/frames.md#what-the-chain-has-said) that has a hash each of keys, stakes and roster. Any difference is logged and shown by `doctor`. With other keys, the peer's frames are dropped without blame.
Other stakes or nodes cut nobody off, since their votes still verify and no node can tell who is right. Adding them to an existing hash would have cut upgraded nodes off from the others.

**Test.** `nodes_notice_that_their_chain_has_told_them_other_stakes_nodes_or_keys_and_ban_nobody`.

**Cost.** 15 bytes a frame under an external feed. A node of the last release passes over them, and so neither notices nor is noticed.
