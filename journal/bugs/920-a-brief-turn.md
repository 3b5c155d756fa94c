# 920. Votes of a turn that was undone at once were never signed again

**Fixed.** Suspected by a model that attacked the fix of [848](848-votes-before-a-turn.md), and then shown on real processes.

**How it showed.** The only beacon node had another schedule of forks just while the signer voted. No valid vote of that slot ever reached it (measured).

**Cause.** The signer compared the schedule with its copy twice a slot, and so missed a turn and a turn back in between.

**Fix.** The schedule counts its editions, and says whether any since a given one gave an epoch another version. A remote signer keeps its place in that count while it has no node.

**Test.** `test_920_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** A brief turn in which nothing was signed also has the last epoch's votes repeated.

**Also mended.** A fork that was scheduled during a signer's life counted as a turn when it began, so valid votes were repeated. `test_gloas.py` showed that, once aggregates were repeated too.
