# 15. Commands confirmed what was not so

| how it showed | cause | fix |
| --- | --- | --- |
| An edit through a symbolic link was confirmed, and the real file lacked it | The new file was renamed over the link | The path is resolved first, for the lock too. The file also keeps its permissions, and a link to nothing counts as a file that exists |
| After two wrong `--before-start` edits, `.previous` was not the file that the nodes ran on | Each edit replaced the copy | No copy is replaced. Later ones are numbered, each is synced, and the command names it |
| `doctor` said "can be used" of a file that no node starts on | Only the node read the `[protocol]` table | `doctor`, `network show` and the edits read it as the node does. `doctor` also checks the ranges of the node's settings |
| `add-node` took a peer id that holds no Ed25519 key | Any libp2p id was parsed | It is refused. A file that has one still loads, so that the node can be removed |
| `keys import` said "is there already" of a damaged keystore | It trusted the public key that the file states | It opens the one that is there. If that fails, it renames it to `.unopened`, says so, and puts the imported one in its place |

A damaged keystore cannot be told from one with another password, so it is never deleted. If none of the folder's first three keystores opens, the import is refused, since the
password is then most likely wrong.

**Tests.** The last four in `crates/operator/tests/it/network_file.rs`, from `an_edit_through_a_link_reaches_the_file_and_keeps_its_permissions` on, and
`an_import_restores_keystores_that_are_damaged`. That file's made-up peer ids held no key, and now do. The first reproductions pass.

**Cost.** One copy of the network file for each `--before-start` edit, which a large roster avoids with a later `--genesis-time`. An import opens each keystore that it finds
there already, at up to a second each.

**Attacked.** A second reader found that keeping the permissions had caused a new bug. After root edited a file of the node's user with mode 600, it was root's with mode 600, and
the node could not read it. The file now keeps its owner and group too, and where it cannot, it also gets a new file's usual permissions (`a_file_that_root_replaces_keeps_its_owners`, which
shows it only when run as root). The other four rows were read, and nothing was found. The new peer ids of the tests are needed, and no assertion changed with them.
