# 38. False words on lag, `doctor`, `in_block` and a reshuffled slot

| how it showed | cause and fix |
| --- | --- |
| `sync_distance` was 0 while the beacon node said 9, so a client that ranks by it kept off its spare. | It was the feed's own lag only. The followed node's last word now counts too. `head_slot` is unchanged, since a signer apart takes it for the present. |
| `doctor` said that no vote was lost, while every hand-over was refused and no block could be read. | Both were only logged. Such a vote is now `left_out`, as `not_handed_over`, until a block holds it. `/sealcast/v1/node` has `cannot_read_blocks`, and `doctor` warns of it. |
| After a deep reorg a vote was `in_block`, though the block held other validators' votes. | Its bits were read by the previous epoch's old committees. That epoch is now read again whenever the running one changes, and blocks wait until it has been. Votes of still older epochs stay unsettled. |
| A signer apart published an invalid aggregate of a slot that was reshuffled after its votes. | It read `aggregates/{slot}`, which is not filtered. It now adds `?for_blocks=true`, which is. |

**Tests.** The `test_38_` stories of `interop/test_faulty_beacon_nodes.py`, one for each row. All four first reproductions pass.

**Cost.** The API has one more reason, one more field and one more parameter. An older node ignores the parameter, so a signer apart is only mended together with its node.

**Attacked.** A second reader read the four changes and found no fault in them. The story of the lag could pass or fail by chance, since a node that has not yet heard its beacon node
reports a lag of its own. It now waits for that first, and asks the same of one reply.
