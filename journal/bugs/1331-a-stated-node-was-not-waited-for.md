# 1331. A key was called idle although its stated node had lost its disk

**Found by** a model that checked a record of clients' requests under faults.

**How it showed.** A node stated itself as its keys' home. They voted behind a cut, and it came back with an empty disk. Other nodes said `is_live: false`, though its neighbour served those votes.

**Cause.** Only the registry and its moves gave a key's operators. And an answer named only the votes that had entered through its sender.

**Fix.** Each roster node that a true statement names, has named or will must answer as a former operator does. A node that had no quorum in a slot names all whose votes it counted there.

**Test.** `a_node_that_a_true_statement_names_must_have_run_all_epoch`.

**Cost.** A watch waits for a stated node as for a recorded one. After a split, answers about that epoch are longer.
