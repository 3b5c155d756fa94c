# 944. Of a batch whose committees a node lacked, only the batcher was named

**Found by** a model that attacked the fix of [bug 863](863-an-epoch-slept-through.md).

**How it showed.** An operator slept through an epoch, and then refused a batch of three keys as late. Other nodes called two of them idle.

**Cause.** A batch names its members by their places in a committee, and the node was never told that epoch's.

**Fix.** Such a batch stands for all keys that have its batcher's operator. If that has none, it stands for those with none that this node has named before.

**Test.** `a_vote_whose_client_gives_up_before_its_slot_is_prepared_is_not_denied`, which used to look only at the batcher.

**Cost.** That operator's idle keys are `unknown` in the batch's epoch, and in the one in which it came.

**What failed.** At first it stood for all keys with no operator. Under `--homes index` one node whose feed was stuck then held up every watch, as a model that attacked the fix found (`a_batch_of_keys_with_no_operator_at_a_node_whose_chain_is_down_holds_up_no_other`).

**Other operators' keys, and guests.** To name every key would do the same, and off the roster a node's word is not taken at all. So any node also proves such a batch by its bits, which the roster's nodes can read
(`a_batch_at_a_stranger_whose_chain_is_down_is_not_denied`, `no_member_is_denied_of_a_batch_that_spans_operators_at_a_node_whose_chain_is_down`). [Bug 1061](1061-refused-votes-were-proved-too-slowly.md) has how.
The names stay, since earlier releases take no proof from a roster node.
