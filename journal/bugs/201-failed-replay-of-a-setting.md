# 201. A failed replay left a beacon node with an old fee recipient

**Found by** a tester who attacked the fix of [bug 153](153-two-settings-under-way.md), which made replays common.

**How it showed.** An older post was replayed, and the replay of the newer one got a 503. The beacon node stayed on the old address, in 2 of 2 runs (measured).

**Cause.** A replay to a usable node counted as arrived, whatever its answer.

**Fix.** A setting that the node has not read stays missed, and is tried again at the next look. The other posts are replayed meanwhile.

**Test.** `test_201_a_setting_whose_replay_fails_is_replayed_again` in `interop/`. The tester's script ends on the new address in 2 of 2 runs (measured).

**Cost.** A setting that always gets a server's error is sent at each look for an epoch, and so are the later ones.

Nobody has yet tried to break this fix.
