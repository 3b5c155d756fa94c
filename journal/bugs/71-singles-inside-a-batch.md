# 71. Singles that lie inside a node's own batch never left it

**Found by** a tester of other fixes, on real processes. It was older than those.

**How it showed.** Two batches overlap, and different nodes accept them. The client of the second then sends singles of the seats that only that batch has, to the same node, and gets a 200. With no fault, most nodes ended the slot without them:
in 11 of 16 slots (measured). Among whole cores it shows once the client ignores requests to split, and the singles come after one-third slot.

**Cause.** Such a single adds nothing at that node, so it is shelved unchecked. The mergers did ask for it. But outside its home's row, a shelved original is checked only once the home's mergers have failed to give its piece, and that
wait never began for seats which the node was seeking already, as it is those of a batch that is in a sum's way. After the deadline a client's single was not even shelved.

**Fix.** What our own client has sent is checked as soon as a peer asks for its piece, since no merger may have it. After the deadline it is kept too, and is checked if it lies in a batch, or once another sum cuts across its piece.
It leaves as an answer, so no forward is added.

**Test.** `singles_inside_a_batch_that_overlaps_another_reach_everyone` tries every pair of nine nodes at eight times; 24 of its first 486 cases failed. Another has 597 singles, which is more than a sender's room on the shelf. The tester's script, with late singles added, now has all five votes at all nodes in 12 of 12 slots (measured).

**Cost.** A client's repeat may cost one check, if a peer asks for its piece. A duty's shelf has room for one for each seat where batches may overlap, and else for 256.

**Attacked.** A new tester reran the first script, which passed in 5 of 5 slots. Singles inside drawn overlapping batches all arrived in 36 slots with no cut, and in 21 bridged splits of small networks. In a large one they may not cross a [bridge](49-bridges.md) (all measured).

**Drawn batches among whole cores.** A search for that case also found misses with no fault. Figures are simulated.
When one seat of a batch was asked for, all the client's singles in it came off the shelf. Those that nobody had asked for yet were not checked, and the shelf took them for repeats and did not have them back.
Now they stay until they are asked for, which costs nothing. Of 200 slots on 12 nodes in six rows, 3 missed and none does: `a_clients_single_stays_on_the_shelf_until_it_is_asked_for`.
And in a large network with no trouble, a merger that was asked for part of a batch did not ask its source, so the node that held the rival never got the singles. Now it asks the sources of batches that it knows to have rivals.
In twelve rows, 8 of 60 slots missed on 24 nodes and 6 of 10 on 48, and none does: `singles_inside_overlapping_batches_reach_everyone_in_a_large_network`. It costs a request and its answer for each such batch, and only where keys are proven to be shared.

**Attacked after the last mend.** A tester posted two or three drawn overlapping batches in each of four subtrees, each followed by its singles. On 24 real nodes in twelve rows, every single was everywhere in time in 12 of 12 slots, and so it was in 49 bridged splits (measured). Between builders that are cut off it was not, which is [bug 77](77-two-cut-off-builders.md).
