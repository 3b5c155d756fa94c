# 201. A failed replay left a beacon node with an old fee recipient

**Found by** a tester who attacked the fix of [bug 153](153-two-settings-under-way.md), which made replays common.

**How it showed.** An older post was replayed, and the replay of the newer one got a 503. The beacon node stayed on the old address, in 2 of 2 runs (measured).

**Cause.** A replay to a usable node counted as arrived, whatever its answer.

**Fix.** A setting that the node has not read stays missed, and is tried again at the next look. The other posts are replayed meanwhile.

**Test.** `test_201_a_setting_whose_replay_fails_is_replayed_again` in `interop/`. The tester's script ends on the new address in 2 of 2 runs (measured).

**Cost.** A setting that always gets a server's error is sent at each look for an epoch, and so are the later ones.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). Five fee recipients were posted, while the first always got a 500, or hung, or while 60% of all posts failed. Each time the beacon node ended on the last, and no vote was lost. One post that always fails turned 5 posts into 61, which is the known cost.
