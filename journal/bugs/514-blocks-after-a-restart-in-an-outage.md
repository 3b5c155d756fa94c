# 514. A remote signer refused all blocks after a restart while the beacon node was down

**Who found it.** A model that tested signers beside a beacon chain, on real processes.

**How it showed.** The client had a fallback. After the node's restart each block got `not_yet`, and after the signer's a 400 about its fork, until the beacon node was back (both measured).

**Cause.** Each lost what the other still knew. Only the node carried the chain's time forward, and the signer read a node's forks only while that had a chain.

**Fix.** The signer carries a node's last bounds forward while that gives none, as the node would have. It reads the forks of any node that has had them from a beacon node.

**Test.** `test_514_` in `interop/test_restarted_signers.py`.

**Cost.** None. If both restart, blocks still wait for a beacon node.
