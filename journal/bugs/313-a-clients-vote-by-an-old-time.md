# 313. A signer apart signed for a client by a time that its node had since corrected

**Fixed** as far as a signer can tell, at a cost: see the end. A node's [peers](../peers-time.md) now bar these votes before any spare has spoken. The expected failures show what is left without peers, which is [a limit](../../docs/limits.md#clocks).

**Who found it.** A tester who attacked the fix of [340](340-time-read-before-the-head.md), on real processes.

**How it showed.** As in that bug, keys were started again on an empty disk, with the machine's clock and their first beacon node's 5 s slow. A spare told the node the true time. 0.6 s later the signer gave a validator client a **second vote** for the slot (4 of 4, measured).

**Cause.** The time was asked again only after a slow head. A client's vote or block needs no head, so it went by an answer that was up to an eighth of a slot old.

**Fix.** Before a client's vote or block, all nodes are asked the time, unless that was done in the last 100 ms. It waits a quarter of a slot at most for the first answer, and 100 ms more for the others.

**Test.** The `test_313_` story in `interop/` fails without the fix. In the tester's case the vote is now refused (measured).

**Cost.** One round trip to the nodes before a client's vote or block, and ten requests a second to each while clients ask. A spare node that hangs adds 100 ms to every 100 ms of signing. If all hang, it adds a quarter of a slot to every 100 ms.

**Not covered.** What a node has learnt in the last 100 ms or so, or keeps to itself while another answers. That has [no fix](no-fix.md#a-time-that-a-node-has-not-told-yet), and two expected failures show it.

**Attacked.** A tester found that a lone node which hung was waited for again after every 100 ms of signing. Of 400 requests of a client, 160 were answered by two-thirds slot, where all had been (measured).
We then left nodes that all hang alone for a slot. The same case had 344 of 400 in time, and the rest just after.

**Attacked again.** At `0b66e304` that mend brought the bug back for the rest of that slot, since a node that is back is asked only eight times a slot. A tester paused the only node for 4 s while a client asked, and ran the first case after it.
The client got a **second vote** in 3 of 3 runs, and in none of 3 before the mend. Without the pause, or the request during it, the vote was refused (all measured).

**So that mend is undone.** `a_node_that_hung_and_is_back_is_asked_the_time_before_the_next_signature` fails with it.

**A third mend failed too.** It left them alone only until any had answered again, and held in the case with the pause. But with the link to the node cut from 5.6 s to 11.6 s, the client got a **second vote** at 11.0 s
in 3 of 3 runs, and in none of 3 without it (measured). `a_node_that_still_hangs_is_waited_for_since_it_may_come_back_with_the_true_time` fails with it.

**What was kept.** With that link cut until 13 s, the first fix voted twice as well, since it signed once its wait was over (measured). So:

- Nothing new is signed for a client unless some node has answered. A 503 is no answer, for the signer's own vote after a slow head either. That case is now refused (measured).
- A vote that the record has is given with no question, since the time has no say in it. With the only node hung, all of the tester's 400 requests are answered by 0.43 of the slot, where 116 were by two-thirds (measured).

Each has a `test_313_` story that fails without it.

A tester of those saw a client get every block and vote beside a flooded node, thousands of idle connections, a dead beacon node, and a dead or hung first node. Six runs of conflicting requests under pauses, kills and lost records gave no slashable pair in 1,275 votes and 464 blocks (measured). All clocks were right: the cases with a slow one were not run again.
But the tester found that a node which took over a quarter of a slot to answer counted as silent, so that a client lost every block, and so did a pause of the signer itself (measured). We then awaited the first answer for a slot.

**Their cost.** In the slot in which its last node falls silent, a client loses its block, and its votes if the signer has cast none. In later slots it always did. Two expected failures show that, and the waits.

**Attacked** after the last mend, by a tester who did not write it (measured). The first case with its slow clocks, the cut link and a paused node were all refused, and a node that took 0.3 of a slot to answer cost no block. But an answer counts as fresh when it arrives, however long it was under way: with a round trip of 3.4 s in slots of 12 s, or the signer paused for 3.9 s, a client that asked 0.6 s after the node had learnt the time got a **second vote** (5 of 5, and 0 of 3 before the mend). It takes an earlier request whose question is still under way. The gap is older, since the program before the mend votes twice at 2.6 s, but the mend widens its limit from a quarter of a slot to a slot.

**So that mend is undone too.** A slow node costs a client its blocks again, which an expected failure showed. That is now the plain test `a_node_that_takes_over_a_quarter_of_a_slot_is_not_taken_for_silent`. The gap of up to a quarter of a slot has no test of its own beside that of the last 100 ms.
Left to try, for both: let a request share only an answer whose question left at most 100 ms before that request came. [Bug 505](505-a-remote-signer-signed-by-an-older-answer.md) has since done so.
