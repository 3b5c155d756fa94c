# 164. A node that was stopping said that it was healthy

**Who found it.** A tester of clients and beacon nodes suspected it, and the test below showed it.

**How it showed.** After SIGTERM a node refuses votes, and waits up to a third of a slot or 5 s for its peers to confirm those that it has. Meanwhile `node/health` was 200 and `is_syncing` false, so clients stayed with it.

**Cause.** Only the routes that take votes looked at whether it was stopping.

**Fix.** It is now a trouble like any other: `health` is 503, `is_syncing` is true, and the page and `doctor` say why.

**Test.** `a_node_that_is_stopping_does_not_say_that_it_is_well`.

**Cost.** None.
