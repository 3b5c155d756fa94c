# 509. A node of the previous release took away a dead node's limit on the time

**Who found it.** A model that attacked the fix of [bug 500](500-a-clock-that-was-ahead-signed-twice.md), by reading.

**How it showed.** A remote signer had one new node and one of the previous release. The new one died. When the other's machine and the signer then leapt 8 s ahead, it voted in six slots that had not come (measured).

**Cause.** The older node gives no limit. That was kept as a limit at the end of time, and a dead node's limit yielded to any other.

**Fix.** It yields only to a real one. Beside a node that gives none, it rises to the time which that node's peers have reached, so one that was too low still silences nobody.

**Test.** `a_node_that_gives_no_limit_lifts_that_of_one_that_has_gone_only_to_its_peers_time`.

**Cost.** None.
