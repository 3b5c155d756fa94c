# 58. A region is cut off just as its cells leave

Figures are simulated, for 2,500 nodes, one run each.

**How it showed.** A small, far region is cut off 93 ms before one-third slot, when its cells have reached only a few of each column's mergers. Those votes are then owed to everyone on the large side.
With round trips of 340 ms and some clocks 70 ms off, the core of `2a7fa1c` had 10,648 misses in that slot. In two committees, over 2,300 nodes never got the cell. The first, milder case had 5.

**Cause.** It was not traced hop by hop. A cell is sent once, by a merger that is then gone, so the few that have it must be found by the other mergers' repair. We infer that this is
[bug 46](46-follower-is-last-holder.md) among mergers: one that is not troubled did not take up what an asker held.

**Fix.** It has none of its own. With the fixes of bugs 46 to 56, both cases have no miss, and neither have five more on fresh seeds, with the cut from 133 to 21 ms before one-third slot, round trips of up to 350 ms, and clocks up to 200 ms off.
That is few runs, and at `2a7fa1c` a cut 80 ms earlier caused no miss either. So a fuller sweep of the cut through the last 300 ms is still worth doing. In some of these runs a few nodes lack a late vote, which is [bug 55](55-late-votes.md).

**Test.** `a_region_that_is_cut_off_as_its_cells_leave_is_heard`, in `lab/sim/src/tests.rs`, runs the case of 10,648.
