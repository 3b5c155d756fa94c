# 160. A node listed the network file's forks as the chain's

**Who found it.** A tester of clients and beacon nodes suspected it, and the test below showed it.

**How it showed.** Until a beacon node had answered, `config/fork_schedule` gave a 200 without the forks that were scheduled after the file was made. A client that asks once would sign under a fork that has ended.

**Cause.** The node answers that path itself, from constants that follow the beacon nodes only once one is synced.

**Fix.** Until then it is a 503.

**Test.** The `test_160_` story in `interop/`.

**Cost.** A client that needs the list waits for a synced beacon node, as its votes do.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). A node that started beside a syncing beacon node gave a 503. Before genesis, or beside a synced one, it listed the fork that its file lacked.
