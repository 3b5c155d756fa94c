# 313. A signer apart signed for a client by a time that its node had since corrected

**Fixed,** at a cost that is still open: see the end.

**Who found it.** A tester who attacked the fix of [340](340-time-read-before-the-head.md), on real processes.

**How it showed.** As in that bug, keys were started again on an empty disk, with the machine's clock and their first beacon node's 5 s slow. A spare told the node the true time. 0.6 s later the signer gave a validator client a **second vote** for the slot (4 of 4, measured).

**Cause.** The time was asked again only after a slow head. A client's vote or block needs no head, so it went by an answer that was up to an eighth of a slot old.

**Fix.** Before a client's vote or block, all nodes are asked the time, unless that was done in the last 100 ms. It waits a quarter of a slot at most for the first answer, and 100 ms more for the others.

**Test.** The `test_313_` story in `interop/` fails without the fix. In the tester's case the vote is now refused (measured).

**Cost.** One round trip to the nodes before a client's vote or block, and ten requests a second to each while clients ask. A spare node that hangs adds 100 ms to every 100 ms of signing. If all hang, it adds a quarter of a slot to every 100 ms.

**Not covered.** What a node has learnt in the last 100 ms or so, or does not answer in that time. The signer then goes by the last answers that it has.

**Attacked.** A tester found that a lone node which hung was waited for again after every 100 ms of signing. Of 400 requests of a client, 160 were answered by two-thirds slot, where all had been (measured).
We then left nodes that all hang alone for a slot. The same case had 344 of 400 in time, and the rest just after.

**Attacked again.** At `0b66e304` that mend brought the bug back for the rest of that slot, since a node that is back is asked only eight times a slot. A tester paused the only node for 4 s while a client asked, and ran the first case after it.
The client got a **second vote** in 3 of 3 runs, and in none of 3 before the mend. Without the pause, or the request during it, the vote was refused (all measured).

**So that mend is undone,** and a client is slowed while all nodes hang. `known_issue_313_a_lone_node_that_hangs_is_not_waited_for_again_and_again` shows it. Left to try: leave them alone only until any of them has answered again. No test holds the case with the pause, so run it against any new mend.
