# 163. `headers/head` gave a wrong slot or parent after a restart or a reorg

**Mended** by [removing the endpoint](../api-answers.md#guesses), and `finality_checkpoints` with it. The test is `a_node_that_sees_no_blocks_gives_the_heads_root_and_makes_up_no_header_or_finality`. What follows is the earlier fix, whose code and tests are gone.

**Who found it.** A tester of clients suspected it, and it was confirmed by reading.

**How it showed.** On an external chain, a node that started during empty slots gave the first slot that it knew as the block's. After a reorg it gave the orphan as the parent, and an old head that came back was given the later slot.
Beside a beacon chain the request is relayed, and the development chain has no reorgs.

**Cause.** The node sees no blocks. It took the last change of head for the block's slot, and the head before that for its parent.

**Fix.** The slot is the first that had any value for the block. If the slot before that is not known, the reply is a 503. The parent is zero, like all else that the node does not know, if that slot had rival heads or another target.

**Tests.** `a_head_whose_coming_was_not_seen_is_given_no_slot` and `a_reorg_that_the_values_show_gives_the_head_no_false_slot_or_parent`.

**Cost.** After a gap in what the node was told, a 503 until the next block. `blocks/head/root` still answers.
