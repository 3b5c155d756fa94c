# 674. Two nodes that are each other's fallback keep a wrong time across restarts

**Fixed.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it showed.** One's beacon node was an hour ahead for a slot. After a restart of each in turn, both still gave that slot, and the signer signed nothing (measured).

**Cause.** A Sealcast node gives the present slot as its head's, and a node keeps the highest head for good. Each teaches it back to the other, now that [bug 578](578-each-others-fallback.md) lets them.

**Fix.** What a node has only from a Sealcast fallback that it does not follow still binds its own signers, and is told to no other node.

**Test.** `test_674_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** The node whose beacon node was wrong must be restarted first, as with a fallback one way.

**Not chosen.** Ignoring that slot would lower a signer's floor where both machines' clocks are slow.

**What is left.** If the other node has followed the wrong one even for a slot, it tells that slot back after the restart. Stop both, and then start both. No fix was tried, and a story that was written for it did not show it.
