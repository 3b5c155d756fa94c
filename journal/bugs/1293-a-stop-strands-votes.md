# 1293. A clean stop dropped the votes that were waiting to be handed over

**Fixed.** Found by a model that tested the connectors, on real processes.

**How it showed.** With `--no-hand-over`, nine singles got a 200, and the node got SIGTERM at half the slot. None reached the beacon node.

**Cause.** A stop emptied the backlogs of posts, and never looked at the votes that were waiting for the next block. Nor did a signer hand over its batched votes.

**Fix.** A node that stops hands over all that wait, the running slot's too. A signer first gives its node, as singles, every vote that the chain may lack.

**Cost.** A signer's stop takes up to 3 s more. Its batched votes of the running slot become public as singles, with which anyone can make a sum that cuts across the batch. A vote that is cast during those moments is still left to the next start.

**Tests.** The three `test_1293_` in `interop/test_left_over.py`.
