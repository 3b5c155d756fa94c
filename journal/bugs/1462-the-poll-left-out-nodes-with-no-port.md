# 1462. The poll behind `witnessed` leaves out nodes with no inbound port

**Open. Found by** a model that tested the fix of [1330](1330-half-of-a-split-was-witnessed.md) on real processes.

**How it shows** (measured, on a crowded machine). It errs both ways.

- **A wrong `true`.** 48 nodes were split 25 to 23 at 0.7 of a slot. If 32 had no inbound port and the 23 were of those, up to five of the 25 said `witnessed` and lacked a confirmed vote, in 5 splits of 6. Release `a1767648` did so in 6 of 6. With ports for all, none did.
- **A needless `false`,** which is new with the poll. Of 30 nodes, 24 had no port, and three of the other six were killed. Nodes with a port then said `true` in 17 and 13 of 24 readings, and the others in 177 and 181 of 192. That release said so in all.

**Cause.** `Closing::poll` asks only nodes with a port, and demands of them the share that the whole roster needs. So each stands for several nodes that may have fared otherwise.
Those with no port are left to the comparison's sample, which is of the peers that the core has dealt with, and has no margin for chance.

**The fix that we would make.** None has been tried.

1. Draw the poll from all nodes that are counted on, and drop `has_port` from `Closing::poll`. The sample is then fair, and its bounds hold as they are.
2. Put a question to a node with no port over its return path, or else through a relay with a signed answer, as [inquiries](../../docs/inquiries.md) do. Relay from the first try, since a comparison lasts only a second.
3. Check that a relay's allowance of questions and the ceiling of frames bear that where few nodes have a port, and that older nodes relay and answer such a question.

**Why no smaller change will do** (by reading). A node with no port hears only those that it calls, so two of them never meet.
If it counted as in reach only by a direct answer, a healthy roster with over a third of such nodes would leave them all without a quorum. A wider margin among those with a port does not help either: in the first case all of them answer.

**Tests,** both expected to fail: `known_issue_1462_no_quorum_is_found_when_those_cut_off_have_no_inbound_port` and `known_issue_1462_a_quorum_is_found_when_a_few_nodes_with_a_port_are_dead`. Each first passes the same fault on a roster where all have a port.
