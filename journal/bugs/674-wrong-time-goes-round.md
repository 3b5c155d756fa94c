# 674. Two nodes that are each other's fallback keep a wrong time across restarts

**Fixed.** Found by a model that attacked the fixes of bugs 575 to 670, on real processes.

**How it showed.** One's beacon node was an hour ahead for a slot. After a restart of each in turn, both still gave that slot, and the signer signed nothing (measured).

**Cause.** A Sealcast node gives the present slot as its head's, and a node keeps the highest head for good. Each teaches it back to the other, now that [bug 578](578-each-others-fallback.md) lets them.

**Fix.** What a node has only from a Sealcast fallback that it does not follow still binds its own signers, and is told to no other node.

**Test.** `test_674_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** The node whose beacon node was wrong must be restarted first, as with a fallback one way.

**Not chosen.** Ignoring that slot would lower a signer's floor where both machines' clocks are slow.

**What that left.** If the other node had followed the wrong one even for a slot, it told that slot back after the restart (measured).

**Second fix.** The highest head is kept for each place in the list, and an asker is not told what came from its own. A restarted node has a new id, so a source whose head is ahead of the clocks is asked who it is now, before the answer. Any other node is told as before, even once the source has gone.
The second `test_674_` failed without this, and the third guards the floor.

**Its cost.** While such a head is kept, another node's question costs one small request, and up to an eighth of a slot if the source hangs. The restarted node knows as much of the time as it would with no such fallback.

**Three in a ring.** A model that tested clients found that with three nodes that each name the other two, one round of restarts can leave the wrong time at one of them, which learns it again from the third.
By reading, another restart of that node ends it. A third node's word may be the only thing that holds a signer's floor up, so this is the open part of [bug 32](32-spare-whose-clock-is-ahead.md). `test_known_issue_674_` plays the step that fails, and is expected to.
