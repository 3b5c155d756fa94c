# 578. Two nodes could not be each other's fallback

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** Each listed its own beacon node and then the other node. When one beacon node failed, its node cast no vote.

**Cause.** [Bug 558](558-follows-itself.md) refused every circle in the settings, and not the requests that would go round it.

**Fix.** There are two dangers, and each has its rule. A request names all nodes that it has come through, and is passed on to none of them. And a node refuses those that it follows or would rather follow, so two with no beacon node cannot call themselves well on each other's word.

**Test.** `test_578_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** While one follows the other, it is no fallback for that one, which logs a warning. Among several nodes that all list each other, a vote is posted along every path.
