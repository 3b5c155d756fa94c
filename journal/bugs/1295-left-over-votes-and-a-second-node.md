# 1295. A remote signer's left-over votes never went to its second node

**Fixed.** Found by a model that tested the connectors, on real processes.

**How it showed.** The first node's beacon node answered 503 to posts of votes. 23 of 32 batched votes reached no beacon node, though the second node's was well.

**Cause.** Any reply of the first node passed for a success, since late votes always fail there. That node then no longer listed them as lacking while it offered them in vain.

**Fix.** Left-over votes go to every node. If the first node says that it is still offering them, the others are asked what they lack, so one that was away gets them later.

**Cost.** Each node's beacon node gets the left-over votes.

**Test.** `test_1295_` in `interop/test_left_over.py`.
