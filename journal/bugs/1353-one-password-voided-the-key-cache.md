# 1353. One missing or changed password voids the whole key cache

**Open.** A fix was built and undone.

**How it showed.** Found by a model that tested the signer. With a folder of passwords, one keystore was removed by hand with its password. The next start opened every keystore, which for 1,000 takes minutes with no vote. A `DELETE` does not do that.

**Cause.** The cache has one copy, under all the passwords joined.

**What failed.** Over 16 such keys were also laid out in a grid of 8 by 8, and each row and column was a spare copy under its own keys' passwords. One password then cost only a 64th of the keys.
But each copy stretches a password, and starts and requests waited for that. Another model found it, with 40 keys on one core (measured):

| | `a1767648` | with spares | undone |
| --- | --- | --- | --- |
| the first start after the upgrade, which signs nothing meanwhile | 1.1 s | 17.4 s | 1.0 s |
| `DELETE` of one key | 1.0 s | 3.3 s | 1.0 s |
| `DELETE` of 12 | 1.1 s | 13.2 s | 1.1 s |

Every such signer paid that, to help the few whose passwords are changed by hand. So the cache is again as in `a1767648`. No release wrote spares.

| turned down | why |
| --- | --- |
| Write the spares on a thread, after the start or request | Not tried. It takes CPU and memory from a signer that is voting, and must never write back a key that was deleted meanwhile. A start that needs the spares would still stretch up to 16 passwords, even where none of them opens |
| One stretched secret that any few passwords open, with each key under that and its own password | Whoever knows those few could guess the others with no stretching |
| Only parts, and no whole copy | Every start would cost a keystore for each part, and a locked part would lose all its keys |

**Tests.** `known_issue_1353_a_password_that_is_gone_costs_the_cache_only_its_own_key` is expected to fail. `many_keys_with_their_own_passwords_are_cached_in_one_copy` guards against the spares' cost.
