# 401. A merger whose frames had been lost never sent its own votes again

**Who found it.** A tester of the core, on real processes.

**How it showed.** All that one node sent was dropped until 0.7 of a slot, while it heard the others. Of 8 votes that it had confirmed, 2 to 6 were at no other node by the end, in 7 of 7 slots, and all others denied them (measured).
A cut in both directions was mended in time.

**Cause.** A merger shows its own votes to itself, so it took them for delivered. It lacked nothing, so it asked nobody, and the others had passed it over as silent.

**Fix.** Rule 5. In each round from the deadline on, a merger offers the live mergers of its column those of its own votes that no peer has shown.

**Test.** `after_the_deadline_a_merger_offers_its_own_votes_until_a_peer_has_shown_them`. The tester's script now loses none in 22 slots, with heals from 0.6 to 0.8.

**Cost.** None while peers show a merger's votes. Otherwise one offer to each merger of the column in each round.

**Attacked,** by a tester who did not write the fix, on real processes (measured). All that one node sent was dropped until 0.4 to 0.8 of the slot, with singles and batches. No confirmed vote was lacking or denied in 16 of 16 slots.
