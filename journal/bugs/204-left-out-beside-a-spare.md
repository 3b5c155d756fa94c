# 204. With a spare node, votes that every node held were called `left_out`

**Found by** a tester of the operator's tools, with no fault. It is a neighbour of [bug 97](97-false-left-out.md).

**How it showed.** Signers sent each vote to two roster nodes. In 6 or 7 of 42 slots a merger raised the alert on votes left out, although all 8 nodes held them (measured, on one core).

**Cause.** The spare's copy was quicker, and a peer's sum with those votes came while the node was checking its own copy, or had counted it and not yet sent it. The sum was then never accepted, and the carrier did not yet expect a receipt.

**Fix.** A roster peer's votes count as its receipt when they arrive, and not only once they are accepted. And a client's votes leave as soon as they are checked, before the driver gives the core another frame. That half has no test of its own.

**Test.** `a_peers_sum_that_comes_while_our_own_copy_is_being_checked_is_a_receipt`. The tester's script now has no such vote (2 of 2 runs, measured).

**Cost.** A receipt may rest on a sum that is never checked, as it could before. A node with clients packs its frames a little less full. Such a slot still costs that node more copies of its votes.

**Attacked.** A tester ran the first script on one core, and no vote was called `left_out` in 42 slots (measured). No new case was tried.
