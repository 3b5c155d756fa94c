# 502. A change of keys cost a remote signer's other keys their votes

**Who found it.** A model that tested the signer, on real processes.

**How it showed.** While keys were imported one by one, the others cast no vote in 8 slots of 8. One import just as the head came had all votes of that slot refused (both measured).

**Cause.** A new key must not take an old report of the chain for the present. So each change of keys threw away the last report, and every answer that was under way, head and source included.

**Fix.** Reports are always kept, with the moment of their question. A key's horizon takes one from before it came as a floor only. A `DELETE` of a key that the signer lacks is no change.

In the same code, what the peers had told a node stayed for good once that node died. If they had been ahead, the signer stayed barred. That word now yields once half of the peers, and at least two, have answered another node since.

**Tests.** `a_change_of_keys_drops_no_head_or_source_and_has_the_nodes_asked_again`, `a_report_from_before_a_key_came_serves_only_the_other_keys` and `the_last_word_of_a_node_that_has_gone_yields_only_to_what_enough_peers_have_said_since`.

**Cost.** None.
