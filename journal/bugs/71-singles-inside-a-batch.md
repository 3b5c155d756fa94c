# 71. Singles that lie inside a node's own batch never leave it

**Open.** A tester of other fixes found it, on real processes. It is older than those.

**How it shows.** Two batches overlap, and different nodes accept them. The client of the second then sends singles of the seats that only that batch has, to the same node, and gets a 200. With no fault, most nodes end the slot without them:
in 11 of 16 slots (measured). They arrive if they go to any other node, or if the client also sends the shared seats apart when it is asked to, as our signer does.

**Cause.** It is not traced. By reading, a client's single that only cuts a held piece is shelved unchecked, unless its seat is sought. Only the shared seats are ever sought.

**Left to try.** When a seat of a client's batch is sought, check the shelved singles inside that batch too, and give them as answers. They cannot be pushed, since their voters have been forwarded. No attempt has been made yet.

**Test.** None yet. The same story among whole cores, with 18 choices of node and time, delivered the singles, so the cause may lie in the node's API. On real processes it takes nine nodes in rows of three:
batch {0, 1, 2} to its operator's node at 0.1 of the slot, {2, 3, 4} to another at 0.28, and the singles of 3 and 4 to that one at 0.31.
