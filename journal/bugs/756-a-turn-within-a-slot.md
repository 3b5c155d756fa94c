# 756. A turn of the schedule of forks within a slot made a false aggregate, and banned honest peers

**Fixed, but for [a known issue](../../docs/known-issues.md).** Found by a model that attacked the fixes of bugs 562 and 676, on real processes. Those had made such turns more common.

**How it showed.** The signer voted under one fork, and a spare's block then brought the other. The node added a client's votes to the first, and served and published a sum that verified under neither. In other runs it banned its peers for true votes, or was banned for a batch with seals of the other fork (measured).

**Cause.** A slot's links had the fork from when it was prepared. The checks read the schedule as it was at each moment.

**Fix.** A slot keeps the fork that it was first prepared under, for links, checks and own votes. While the chain's differs, it is treated as one whose committees a reorg has changed: its aggregates are offered for no block, and votes go to the beacon nodes as singles.

**Test.** `test_756_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Sealcast does not spread votes under the new fork in that slot. They are handed over, and [their client is told so](1278-a-valid-vote-was-called-false.md).

**Why the running slot cannot be mended.** A duty and value have one aggregate, which never loses a vote, and a value does not name its fork. So once a vote under the old fork is counted, one under the new can neither join that aggregate nor replace it.
Peers that have not turned would also ban the node for it. `test_known_issue_756_` is expected to fail.

**The next slot** used to keep its fork too, once it was prepared. It now follows a turn, with its links, until half a second before it begins, unless a client has announced a batch for it: by then a peer may be sending, or seals have been checked.
Batches that were sealed before the turn go as singles. `test_756_a_slot_that_is_prepared_and_has_not_begun_follows_a_turn` failed without this.
That story then failed twice, since one node followed in time and the other did not. A new schedule could wait 200 ms for the event stream to open again, and the calendar looked only every 250 ms. It is now taken at once, and the calendar looks every 20 ms.
