# 405. A merger called its own vote left out, though every node held it

**The wrong answer is mended:** such a vote is now [called `unconfirmed`](../api-answers.md#guesses). So is the needless alert.

**Who found it.** A tester of the core, on real processes.

**How it showed.** With one merger to a row, a client sent a batch to that merger and then to a spare node. The merger said `left_out` and raised its alert in 3 of 20 slots, with no fault and no lost vote (measured).

**Cause.** A merger asks for no sum of its own votes. With no twin, only a digest that happened to match gave it a receipt.

**Fix.** Rule 5. After the deadline it offers such votes to its column ([bug 401](401-a-merger-that-nobody-heard.md)), and a merger that holds them now offers them back, which is a receipt.

**Test.** `after_the_deadline_a_merger_says_twice_at_most_that_it_holds_what_another_offers`.

**Cost.** Up to two small items for each merger and duty, and none while no offer is made after the deadline.

**Attacked** after the last mend, by a tester who did not write it (measured). The first case now has no `left_out` in 20 slots. But with four nodes, two rows and one merger to a row, singles that a client also sent to a second node were still called `left_out` though every node held them: 26 of 1,728, against 29 before the fix, and 0 of 864 when sent once. Among whole cores, the first node then gets no receipt that shows them (simulated). The other merger offered nothing back that it had carried itself. It does now, and `singles_that_are_sent_to_two_nodes_are_shown_to_the_first` passes on twelve seeds. That was not measured again on real processes.
