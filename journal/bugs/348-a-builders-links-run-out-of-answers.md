# 348. Singles that cross a builder used up their link's answers

**Mended.** A tester found it on real nodes while attacking [bug 347](347-a-builder-drowns-as-a-false-go-between.md). Figures are simulated, unless they say otherwise.

**How it showed.** Two of 14 nodes reached the rest only through a builder, and ended 11 of 16 slots without some singles (measured).

**Cause.** Promise 2 allows a link one answer less than the committee has seats. A builder may send no merge, so each single takes one. Nor could it push the rest, since it had them only as cuts of its total.
- Whoever asked again while answers were on their way was sent them again, and the last singles then had no answer left.
- A node with no seat in a committee of singles needs one answer more than there are.
- What a merger pushed to the builder in place of answers was not carried.

**Fix.** On a link to or from a builder, a request does not have an original repeated that left within a round trip and a slack. A builder carries every wanted piece of one vote, however it came by it.
The last single of a sum is then what its own subtraction leaves, which is no answer and may be pushed. And what a merger pushes counts as the answer that it stands for, within the request's quota.

**Figures,** with [bug 349](349-a-whole-column-behind-a-builder.md)'s fix. The tester's script lost votes in 5 of 8 slots, and now in none of 16 (measured). Of 300 fresh splits of 4 to 40 nodes that only builders bridge, 73 broke delivery and 20 do; 58 lost owed votes for good and 6 do.
With a second cut as well, those figures are 100 and 28, and 80 and 5, of 350.

**Tests,** in `safety/builders.rs`, one for each cause: `two_nodes_behind_a_builder_get_every_single`, `a_node_behind_a_builder_gets_a_committee_in_which_it_has_no_seat` and `a_builder_carries_the_singles_for_which_a_merger_had_no_answers_left`.

**Cost.** An original that really was lost may wait for one more request, about 240 ms at round trips of 120 ms. Three of the 300 splits fail that did not, all with lost frames.

**What failed.** At first a push needed no quota, and builders then took more answers than their requests allow.

**What was left,** until sums [took detours](800-no-merge-crossed-a-builder.md), and is still so for nodes of `a812170d`. A builder gathers only from those who ask it for cover, which sources as a rule do not.
- In a network of one row, if one twin is behind the builder, the other may have spent answers on totals and not have enough left: `a_merger_of_the_only_row_gets_every_single_through_a_builder`.
- All six splits that still lose votes have lost frames. In the one that was traced to its end, a merger had got a source's singles as a sum. Repeats also still use up answers.
- In one split with a second cut, no merger ever asked the builder for cover. Probably it had named only that other cut.

**Attacked,** by a tester who did not write the fix, on real processes (measured). Two of 8, two of 14 and four of 8 nodes reached the rest only through a builder, with singles for two values. There was no miss, denial or ban in 30 slots. Lost frames and hostile peers were not tried.
