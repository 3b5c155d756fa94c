# 26. Two hangs

## A keystore that never opened

**How it showed.** A keystore with scrypt's `n` of 2, `p` of 2^20 and a salt of 1 MiB was within the limits, and would have hashed 4 TiB (calculated). Keystores are opened one at
a time, so no later import got a reply.

**Cause and fix.** Only `n * r * p` was bounded, but scrypt also hashes the salt `4 * r * p` times. The salt may now have 1 KiB, and `r * p` may be 4,096. The standard has 32 bytes and 8.

**Test.** `a_keystore_opens_only_whole_and_with_its_password` has a case for each bound. The first reproduction now gets an error at once, and the next import succeeds.

## A post of votes before the first committees

**How it showed.** A beacon node could not list committees yet. A client's post of votes was handed over at once, and had no answer five slots later. Some clients skip
every slot that begins while they wait.

**Cause and fix.** No vote of the list could be read, and the API still asked the core about the empty rest. The core answers nobody until its first slot is prepared.
It is now asked only if there is a message, so the client is told `too_early` at once, and the beacon node has the votes all the same. That costs nothing.

**Test.** `test_26_a_post_of_votes_is_answered_before_any_committees_are_read`, in `interop/test_faulty_beacon_nodes.py`.

**Attacked.** (The keystore.) A second reader reran the first reproduction, which holds. The existing test only gained cases.

**Attacked (the post of votes).** A second reader read the change and ran its story on busy cores. A list with any readable vote still waits for the core, but a vote can be
read only once its slot is prepared. Nothing was found.
