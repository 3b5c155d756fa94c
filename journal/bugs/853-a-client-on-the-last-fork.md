# 853. A client that voted under the last fork was called not live

**Fixed.** Found by a model that attacked the fix of [846](846-a-proof-under-another-fork.md), on real processes.

**How it showed.** A validator client that had missed an upgrade got `bad_signature`. All nodes answered `is_live: false`, and a second signer's watch passed the key (measured).

**Cause.** A vote that does not verify is taken for a forgery, and names nobody.

**Fix.** The first four such votes of a list are tried under the forks near ours. If one verifies, all of them name their keys to watches, as a late vote does.

**Test.** `test_853_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** A few more pairings for such a list, on a chain with forks. A vote does not tell its version, so one under a fork that the node has never had still cannot be told from a forgery.
