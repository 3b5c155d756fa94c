# 340. A signer apart with one node voted by a time that it had read before the head

**Found by** a tester of the fix of [bug 280](280-a-right-spare-is-not-counted.md), on real processes.

**How it showed.** Eight keys voted, and were started again on an empty disk, with the machine's clock and their first beacon node's 5 s slow. That beacon node took 2.5 s over the value. Meanwhile a spare with a right clock answered the node.
All eight **voted again** in that slot, 1.9 s later (4 of 4, measured). An embedded signer did not, nor one with two nodes.

**Cause.** A signer with one node asked it the time only just before it asked for the head. The node holds that second question open until it has a value, and what it learnt of the time meanwhile never reached the signer.

**Fix.** Every node is asked the time eight times a slot, also a lone one. And a head that took over 100 ms is not voted for until its node has told the time again.

**Test.** `a_signer_apart_asks_the_time_again_after_a_head_that_it_had_to_wait_for`. In the tester's case no key votes again (measured).

**Attacked** by a second reader, by reading. Two questions to one node can now be under way, and a slow answer to the earlier replaced the later one's, so that the bar could fall again. It can now only raise the bound
(`a_slow_answer_on_the_time_does_not_lower_that_to_a_later_question`).

**Cost.** Eight small requests a slot to a lone node. A vote whose head had to be waited for leaves one round trip to the node later. Beside a beacon chain that is most votes.

**Attacked.** By a tester who did not write the fix, on real processes beside made-up beacon nodes (measured). The first case held with a spare that is sound or only refuses (one run each). A client's vote at a signer apart was still signed twice, within the eighth of a slot before its next question about the time. See bug [313](313-a-clients-vote-by-an-old-time.md).

**Attacked again.** The mend for slow answers was only read, and was in the binary of bug 313's runs; nothing was found. No run made two answers cross.
