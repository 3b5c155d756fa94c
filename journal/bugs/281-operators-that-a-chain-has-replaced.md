# 281. When an external chain moved a key, its former operator was forgotten

**Found by** a tester of the fix of [bug 203](203-operator-of-genesis.md).

**How it showed.** The chain moved eight validators to another node, while they still ran at the first, whose row was then cut off. `liveness` said false of them, a watch passed their keys, and they **signed in two places** (2 of 2, measured).

**Cause.** A node went by every operator that the network file names, but took only one from the feed: that of the epoch in question.

**Fix.** The external feed keeps the operators on both sides of every move that it has been told of, even for a coming epoch, and reads them back from its saved changes at a start. Nothing is denied while one of them is out of reach. A feed that embeds the node gives them by `moved_among`.
The tester's script then showed that the new operator's own `votes` still said `missed`, as it did after an edit of the file. It now says `unknown` too.

**Tests.** `a_moved_validator_may_be_running_at_any_operator_that_it_has_had_or_is_to_have` fails without the first part, and `the_larger_side_says_nothing_of_a_validator_that_an_edit_has_moved_to_a_row_that_it_has_lost` without the second. The tester's case now holds (measured).

**Cost.** As for bug 203, a moved key's watch waits while a former operator's row is out of reach. The feed holds one small set for each validator that has moved.

**Attacked.** A tester had an external chain move four validators twice while they went on running at their first node, and then cut that node's row off. Three nodes, the later operators among them, said that they did not know in all four slots of the cut,
and still denied a validator that was truly absent. So it was when the last move was to no operator, and when the new operator had been killed, with its disk or without (measured, one run each). No watch was run.
