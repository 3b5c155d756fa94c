# 1286. An index goes to another key only after a restart of the node

**Open.** Found while [corrections](../replacing-epochs.md) were built.

**How it shows.** After a `DELETE` of a deposit or a node, a change that gives its number to another gets a 409. The node counts no vote of that epoch or later ones until it is restarted.

**Cause.** The ledger, the links, the sums of keys and the validator sets all go by that number. One that kept an old key would give a false aggregate or root, so the node refuses.

**What is mended.** Remote signers [need no restart](1276-a-remote-signer-kept-a-dropped-index.md). Nothing was tried for the node.

**Test.** `known_issue_1286_` of the crate `chain` is expected to fail.
