# 1060. A vote at a node that had just been cut off was denied by the nodes that had not compared with it

**Found by** a model that attacked the fix of [bug 940](940-denied-behind-a-cut.md) on real processes.

**How it showed.** On a roster of 64, a node was cut off at 0.93 of a slot and confirmed another operator's vote. One to six of ten nodes called the key idle, in 12 of 12 cuts (measured). None did for cuts at 0.6 to 0.85.

**Cause.** An asker waited for the nodes that it had heard itself, which are a sample. Others named one lost node each, and only one that the core had found silent before the slot ended.

**Fix.** A silent node is now waited for, unless there is evidence that it has long been down. Only a roster of over 100 takes such evidence. Each answer lists all nodes that its sender has lately heard, and a node is
excused if over two thirds of the roster have given a list and none has it. A comparison's question now counts as being heard too, so each node that witnesses a slot is on 16 lists or more, though nobody has sampled it.
An asker that has just started knows as much as any other. Beside a third of earlier releases, which give no list, it waits for every node.

| option | why not, or what it costs |
| --- | --- |
| Wait for every node of any roster | If each is down for an hour a month, 64 nodes lack one for 9% of the time, 100 for 13%, and 2,500 for 97% (calculated). Chosen up to 100, where an owner can name the dead |
| List only the peers that left the last comparison unanswered | A node that merges nothing may be in nobody's sample, and an answer may leave before that comparison has timed out. An empty list would also look like an earlier release's |
| The asker keeps calling the nodes that it has found silent, and excuses them 3 slots later | No change to the wire. But each asker's first epochs would fail on any large network, and the calls need relays for nodes behind NAT |
| **List all that were lately heard** | Chosen. About two bytes for each scattered peer, in answers only (calculated) |

Only the last was built. The list is sent only to a question that asks for it, so earlier releases get the answer that they got before.

**Cost.** A healthy slot sends nothing more. An inquiry on a large roster now needs an answer from every running node, where two thirds and the operators used to do.
A stranger that finds no place at one roster node therefore cannot tell. With a tenth of all datagrams lost, one node in 4,000 is silent for a whole round, and a later round asks it again.

**Tests.** `a_large_roster_waits_for_each_node_that_has_just_fallen_silent_and_for_none_that_is_long_down_or_slow` on 100 processes, and those of `inquiry/tests/silent.rs`.
