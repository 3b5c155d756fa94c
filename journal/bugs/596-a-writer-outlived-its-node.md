# 596. An embedded node's `stop()` returned before it had given up its folder

**Found by** a model that read the code while it tested the connectors.

**How it showed.** By reading: the thread that writes `recent` could still write, and kept its lock on a builder's folder. A stop by SIGTERM could also lose what that thread had not written yet.

**Cause.** The thread lived for as long as any `Handle`, and nothing waited for it.

**Fix.** A stop has it write its backlog and end, and waits for that.

**Test.** `a_stop_ends_the_writer_with_all_written_though_the_nodes_handle_lives_on`.

**Cost.** On a slow disk a stop takes up to a second longer. It does not wait beyond that.
