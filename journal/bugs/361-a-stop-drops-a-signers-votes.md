# 361. An orderly stop of a signer apart threw away votes that it had signed

**Found by** a tester of clients, from the code, and then shown on real processes.

**How it showed.** A signer with 3,000 keys got a SIGTERM 30 to 50 ms into a slot. It logged all 3,000 as sent and exited with 0. In 2 of 3 stops the node had none of them (measured).

**Cause.** The stop ended the links to the nodes at once. It then waited for the signer's step in hand, whose votes nobody was left to post.

**Fix.** The signer's thread ends first. The links go on until some node has taken all that was signed, the slot ends or no node is connected. That is for a quarter of a slot or 5 s at most, and the log says if it gives up within the slot.

**Tests.** `a_signer_that_is_told_to_stop_first_hands_its_votes_to_a_node`. `a_node_that_hangs_does_not_keep_a_signer_from_stopping_in_order` holds the limit. The node now has all 3,000 in 3 of 3 stops (measured).

**Cost.** Those stops took 0.3 s (measured). One with nothing under way takes no longer than it did. A batch that a node wants split during that wait is not split.

**Attacked.** A tester stopped a signer with 1,000 or 4,000 keys 36 times in a slot's first 70 ms, with a spare that was down or hung, with `--fail-over`, or behind a front that held replies. The node had every vote that was logged as sent, and the longest stop took 0.56 s; an older binary lost all 4,000 in 4 of 6 stops.
