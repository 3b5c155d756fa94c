# 663. A booted node cannot start on its keeper's network file

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** A home staker replaced `network.toml` with the keeper's, which names `larchmont.keys`. The running node took it, and the next start exited with 2.

**Cause.** Booting names the key table after the local network file. A reload ignores the table's name, and a start did not.

**Fix.** If the named table is missing, `Network::load` takes the `.keys` file beside the network file that has the right digest. So signers and commands find it too.

**Test.** `a_booted_node_starts_on_the_file_of_a_keeper_who_has_another_name_for_the_key_table`.

**Cost.** The folder's tables are opened whenever such a file is read. One in another folder must still be named in the file.
