# Four smaller things that were confirmed, and not done

**Found** by a model that tested the operator's tools on real processes. The last was its lead.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A `POST` with `slashingProtection` was `imported`, and the keys voted below that history | Unknown fields were ignored | With no history, one is refused by name | a row of the refusals in `keymanager.rs` |
| `confirm-time` on a remote signer's folder said that the node had the time | It took any folder | It refuses one that has a record, and on which no node has run | `the_time_is_confirmed_only_on_a_nodes_folder` |
| Two `keys new` at once began a folder with two passwords | The password was checked only before | Whoever found the folder empty looks again after its first keystore, and takes that back. Both may be refused | `two_commands_at_once_do_not_begin_a_folder_with_two_passwords` |
| History that only the record had was not copied to the keys, if the first try failed | There was one try | It warns and tries again | `a_copy_of_the_history_that_failed_at_the_start_is_made_later` |

**Cost.** After `import-history` into a new folder, `confirm-time` needs the node to have started once.

[Bug 531](531-two-commands-confirmed-too-much.md) has a folder that a node once used.
