# 49. Votes do not cross a bridge, or a one-way cut

**Mended at every size, but for a few splits in 100, and open for two bridges in a row, and in part for overlapping batches.** The review of `2a7fa1c` found it. Figures are simulated, unless they say otherwise.

**How it showed.** Two sides of a split reach each other only through a few nodes. The promise calls them connected, but each side got the other's votes late or never.
Of 400 small networks with one to three such nodes, 259 missed. On 14 real nodes, up to 309 timely votes came late (measured).

**Cause.** No rule made a bridge act. It reaches everyone, so it is not troubled and serves nobody. A merger in doubt asked only other mergers. And the two sides' totals overlap in part, so one cannot simply be added to the other.

**Fix.** Rule 17, in `bridge.rs` and `linking.rs`. A troubled node says whom it cannot reach. One that reaches both gathers each side's first-hand votes, and gives its totals to those who are cut off.
The simpler rule, to ask whoever differs, came with [bug 46](46-follower-is-last-holder.md) and left 34 of 100 such networks failing. With rule 17, about 1 in 100 does.

**Tests.** `votes_cross_a_bridge` and `late_votes_cross_a_bridge` in the simulator, `safety/bridges.rs` among whole cores, and `tests/bridge.rs` at one node.

**Cost.** Two more items and two more kinds of request, in version 4 of the frames. A healthy slot has 8 more probes. A slot in which half of 128 nodes crash has their complaints and the probes that test them. See [the figures](../figures-of-0.1.0.md#what-the-fixes-cost).

**What failed.** At first a busy merger looked like a split. In the shape of seed 156, which overloads its mergers, everyone then became a go-between and 4 of 8 seeds missed. So only a node that has lost a quarter of those it tried complains, and under load a peer's silence must have lasted.

**Attacked.** A second reader found these, each of which is mended and has a test.
- One roster node could have batches split in a healthy network. Now only a node's own trouble lets a request do that.
- One lost frame lost a lone node's votes, since each side agrees with itself and so never asked again.
- Eight false go-betweens crowded out the true one, one node's names kept the true ones from being probed, and complaints of a dead node drowned a true one.
- A fifth that flooded the new requests made a healthy network of 128 miss 439 times, because their cuts and answers were free. That is now the attack `bridge`, and causes no miss.

A tester then ran drawn splits on 3 to 24 real nodes, with no miss in 162 slots (measured). But where one cut followed another, 16 of 27 slots missed. A node that was still a go-between from the last slot named only that slot's nodes,
so no merger saw a reason to follow it. It now names this slot's too. That took 17 failures in 24 seeds to none, and is `votes_cross_a_bridge_that_was_one_for_another_split_a_slot_before`.
The tester's script then had no miss in 7 cuts (measured). The promise check's `bridges` and `one-way` runs pass.

One roster node can still make others say that they are go-betweens. That costs frames, and nobody follows one unless it has itself lost a peer.

**Large networks.** With twelve rows or more nobody was a go-between, since a lone one at 2,500 nodes would have had to check 5,000 cells and send megabytes a wave. Now it deals with one merger in each region of each side, in totals,
and the column spreads those. Of 24 drawn networks of 96 to 160 nodes in rows of six, 14 missed before and 1 does now. With one bridge between two halves, 900 nodes had 7,174 misses in two slots and have none, and 2,500 have none (one seed each).
A tenth of 900 nodes at first still had 8,202: the go-between was busy, a head gave it up, and nobody tried it again. It is now probed in each round, and there is no miss.
The tests are `votes_cross_a_bridge_in_a_large_network`, and two in `tests/bridge.rs`. A healthy slot of a large network pays eight probes, without which the first slot of a split missed at round trips of 200 ms. In a split each node sends 8 complaints, and 4 a round. Where 150 of 900 nodes reached both sides, a node sent 80 kB for 74, and none missed either way.

**Tiny committees.** A tester of the core found that in a committee of two or three, most slots ended with a vote missing beyond the bridge (measured). The one link had had all the answers that promise 2 allows. The bridge could not push the vote
instead, since it had left in a cell, or was held only as a merge. So a committee of up to eight now has no cells, and in a split its answers are originals. Of 500 drawn splits with committees of 2 to 8 and half the votes late,
26 failed before and 4 do now. The test is `votes_of_tiny_committees_cross_a_bridge`. It costs such a committee's mergers the check of each batch's seals, and a tenth more bytes in a split.

**Two bridges in a row.** One go-between followed the next, which then gathered only its first-hand votes, and not those that it had itself gathered. It now gets those too. The shape of `49-two-bridges.toml` missed on 16 of 32 seeds, and on 1 since.
The test is `votes_cross_two_bridges_in_a_row`.

That figure was lucky: on 120 seeds it missed on 15, and on 8 of those for good. Where a piece of one go-between lay across what the next wanted, it sent nothing, since its totals go only to those that follow it. It now sends them there too.
That leaves no vote lost for good in those 120, and 7 late, all in the split's first slot, which has round trips of 334 ms. The test is `no_vote_is_lost_for_good_behind_two_bridges_in_a_row`.
A tester of the mends before that found no miss in 49 drawn splits on 9 to 24 real nodes, with overlapping batches and late votes, 12 of them with two bridges (measured, links with no delay).

**What is left.** Of 100 drawn small networks with two bridges in a row, 7 miss, as many as before that mend. In four the votes come late, and the others are not traced. `known_issue_49_votes_cross_two_bridges_in_a_row`. A long line has [no fix](no-fix.md).

**Attacked again.** The script that showed the tiny committees now has every vote at every node in 8 of 8 slots. On 12 and 24 real nodes in twelve rows, 24 split slots lost no owed vote. With overlapping batches as well, 9 of 21 splits missed (all measured):
only sums cross a large network's bridge, so a node that holds a rival batch never gets the singles that would cut it.

**Overlapping batches.** A search over drawn batches, singles and splits among whole cores shows the same. Only the node that a client sent them to has the singles, and a request for pieces ended at whoever was asked. Some misses were [bug 71](71-singles-inside-a-batch.md)'s.
Now, where a large network needs a go-between, such a request goes back the way that the sum came, or to the go-between if that way is cut. The go-between also asks the column, and the pieces are handed on.
In twelve rows, 68 of 200 splits of 12 nodes missed and 5 do; 40 of 60 with 24 nodes, and 6 do; 9 of 10 with 48 nodes, and 4 do. Asking only the givers left twice as many or more on 12 and 24 nodes.
The test is `singles_inside_overlapping_batches_cross_nearly_every_bridge_of_a_large_network`. In six splits of 120 nodes with no overlap, a node sent 26.7 kB for 26.1, and the go-between 57 for 52.
Since mergers also ask the sources of rival batches (bug 71), 1, 3 and 2 miss. Those have not been traced, nor have the 19 of 200 such splits that miss in six rows, where this rule does not act: `known_issue_49_singles_inside_overlapping_batches_cross_every_bridge`.

**Attacked after the last mend.** A tester read the mend, and ran 12 drawn splits with two bridges in a row on 8 and 10 real nodes, with batches, late votes and round trips of 40 and 120 ms. None of their 24 slots missed (measured). The older build was not run there, so that does not show that the new rule was needed.

**Two bridges, tried again.** In a traced miss of `49-two-far-bridges`, the link between the two takes 180 ms each way. They learn what they are about 800 ms after the cut, and then a Between, a request and its answer must cross in turn.
We had a troubled go-between ask the node that others miss, without waiting for its Between. That case then missed on 14 of 60 seeds for 18, and `49-two-bridges` on 3 of 200 either way. So we did not keep it.
