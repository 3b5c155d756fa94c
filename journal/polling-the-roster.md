# How does a node know that two thirds of the roster are in reach?

**The problem.** [Bug 1330](bugs/1330-half-of-a-split-was-witnessed.md): the comparison asked 16 peers that the node had dealt with, and took their share for the roster's.
The figures below are calculated, and only the last design was built.

| design | questions a slot, at 2,500 nodes | a half of the roster passes | why not |
| --- | --- | --- | --- |
| ask all | 2,499 | never | five times all that a node sends in a slot |
| 16 at random, two thirds must answer | 16 | 1 in 10 | no margin |
| 16 at random, all must answer | 16 | 1 in 65,000 | with 5% down, over half of the healthy nodes say `false` |
| a fresh sample in each slot | 20 | 1 in a million | a guest would call 20 new nodes in each slot, and each would check its credential |
| **a lasting order, and more only if in doubt** | 20, and 128 in doubt | about 1 in a million | chosen |

**The rule** is Chernoff's bound on any first part of the order, with the silent counted as gone. So it can pass as soon as the answers are in, and never waits for a dead node.
Nodes that are known to be silent, or whose votes did not come where such nodes are down as a rule, are not asked and count as gone. The share that the rest must show rises to match.

**The old sample stays.** It finds the last votes, which only mergers have, and it alone reaches nodes with no inbound port. The poll takes those to be like the nodes that have one.

**What it gives up.** If over a quarter of the roster is down and had no duty in the slot, 128 answers cannot show two thirds with that margin, and a large roster says `false`.
