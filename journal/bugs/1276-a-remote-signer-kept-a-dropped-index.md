# 1276. A remote signer kept the duties and indices of a replaced epoch

**Fixed.** Found by a model that tested clients and connectors, on real processes.

**How it showed.** A deposit was dropped, the node restarted, and the true deposits gave the key another index. It never cast a valid vote again (measured). It was known that a replaced running epoch cost a remote signer the rest of it.

**Cause.** The signer read each epoch's duties once, and each key's index for good.

**Fix.** A node gives its signers a hash of the seed and the changes with each head, as it gives the deciding block beside a beacon chain. They read their duties again if that differs. Stock clients get it as `dependent_root` once the node has been corrected.
The signer also compares the key of each duty with its own, and looks up those that have none. A key whose index has changed leaves every plan at the same moment, since a plan signs by index what the record has allowed by key.

**Test.** The two `a_remote_signer_` tests in `own_chain/replaced/midway.rs` of the operator.

**Cost.** One more request in each epoch, and another if some keys have no duty.
