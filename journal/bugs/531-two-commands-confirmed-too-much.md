# Two more commands confirmed what they had not done

**Found** by models that tested the operator's tools on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| Two `network new` at once on one name both succeeded, and one's files were lost. So did `network table` | The name was checked only before the keys were read | The table takes its name only if that is free, and the network file is written after it |
| `confirm-time` took a remote signer's folder if a node had once used it, as in the operator's guide. The keys then waited on | It went by the node's old files | A remote signer marks the folder, and a node takes the mark away. A marked folder counts only while a node holds its lock |

The mark alone would refuse a node without keys that shares its signer's folder, as the two systemd units do.

**Tests.** `a_network_file_or_table_that_is_made_while_another_command_reads_its_deposits_is_not_replaced` and `the_time_is_confirmed_on_a_folder_that_a_signer_has_taken_over_only_while_a_node_shares_it`.

**Cost.** Two empty files in the data folder. An embedded node takes no lock, so if it shares a remote signer's folder, the mark must be removed first. The error names it.
