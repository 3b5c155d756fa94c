# 1353. One missing or changed password voided the whole key cache

**How it showed.** Found by a model that tested the signer. With a folder of passwords, one keystore was removed by hand with its password. The next start opened every keystore, which for 1,000 takes minutes with no vote.

**Cause.** The cache had one copy, under all the passwords joined.

**Fix.** With more than 16 such keys, they are also laid out in a grid of 8 by 8, and each row and column is a spare copy under its own keys' passwords. The spares are opened only if the whole copy fails. Earlier releases pass over them.

| turned down | why |
| --- | --- |
| One stretched secret that any few passwords open, with each key under that and its own password | Whoever knows those few could guess the others with no stretching |
| Only parts, and no whole copy | Every start would cost a keystore for each part, and a locked part would lose all its keys |

**Test.** `a_password_that_is_gone_or_changed_costs_the_cache_only_its_own_key`.

**Cost** (calculated). Adding or deleting a key stretches three passwords where it was one, up to four at once, and a change of many keys up to 17. So does the first start with this release. The file is three times as large.

**What is left.** A key is lost to the cache if both its row and its column are locked. Of 1,000 keys, that is about 16 for one password, 110 for three and half for ten (calculated). A `DELETE` loses none.
