# 26. Two hangs

## A keystore that never opened

**How it showed.** A keystore with scrypt's `n` of 2, `p` of 2^20 and a salt of 1 MiB was within the limits, and would have hashed 4 TiB (calculated). Keystores are opened one at
a time, so no later import got a reply.

**Cause and fix.** Only `n * r * p` was bounded, but scrypt also hashes the salt `4 * r * p` times. The salt may now have 1 KiB, and `r * p` may be 4,096. The standard has 32 bytes and 8.

**Test.** `a_keystore_opens_only_whole_and_with_its_password` has a case for each bound. The first reproduction now gets an error at once, and the next import succeeds.
