# 862. A vote was dropped and denied if its client gave up while the node stood still

**Found by** a model that attacked the latest fixes, on real processes.

**How it showed.** A key's operator was paused for 0.8 s, and its client hung up 0.5 s after a whole, valid post. The vote was never counted, and other nodes called the key idle, 5 times of 5.

**Cause.** The server read the request together with the connection's end, and dropped its handler unrun.

**Fix.** A post of singles or batches from a client that may write runs in a task of its own.

**Test.** `a_vote_counts_though_its_client_gives_up_while_the_node_stands_still`.

**Cost.** One task a post. It keeps its room among the writers' bodies until it ends, which bounds them.

**Not chosen.** With half-closed connections allowed, a reader that hangs up would keep its place in each line.

**Not a bug.** A post that meets the end of a kept connection's idle time gets a reset, and a pause of the node widens that moment. HTTP has this race at any time-out. The node has read nothing and confirmed nothing, and a client sends it again.
