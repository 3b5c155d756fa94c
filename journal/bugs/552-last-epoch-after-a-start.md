# 552. After a restart, the last epoch's quorums and certificates were gone

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** A node restarted early in an epoch. `certificates` gave 503 for slots that it had announced, and `Last-Event-ID` skipped them (measured).

**Cause.** The previous epoch was read only if it was held and in doubt.

**Fix.** It is read whenever it is lacking, after the running epoch or at most a slot later.

**Test.** `test_552_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** 11 MB more to read at a start on mainnet (calculated). A beacon node that will not tell of that epoch is asked twice a slot until it is two epochs old.
