# 947. Five leads that were tried on real processes

Models that read the node, or tested its network, had left these. None showed a broken promise.

| lead | what was done | result (measured) |
| --- | --- | --- |
| Names are written once, so a full disk loses them | A cut-off node took another operator's vote on a full disk. It got room, was killed, and came back | All four nodes gave 503, and the one that was asked why said that a peer had had the vote. A failed write stays in the backlog |
| An early answer is kept | A peer's clock was 0.4 s ahead as it was asked. It was put back by 1.6 s, and a vote was posted there | The next asking gave 503 at all nodes, 3 times of 3. Answers go stale, and are asked for again |
| Honest nodes are shunned after late network files | Three of twelve nodes got a change of roster three slots late | Nobody was shunned, and no vote was missed afterwards. The first report had 24 nodes, and stays untraced. A shunned node is only asked last |
| A steady builder now and then says `witnessed: false` | Four roster nodes, a member and a builder ran 36 slots | None did. One builder of an audit run did once, with three times more load than cores. That errs on the safe side |
| A member whose address changes just after one third has only its own votes | Its address changed at 0.30 to 0.40 of each slot, with round trips of 300 ms | 5 times of 16, all from 0.36 on. We infer that its totals went to the old address, and a new link takes two round trips |

The last is not owed: the fault begins in that slot and closes the member's links, so it is not connected from one third on.
