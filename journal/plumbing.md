# Plumbing that was written twice, or by hand

A model's review named code outside the core that repeats an idea, or that a library might replace. The hope was that each change would shorten the code. None did. Lines are counted, tests and comments included.

| done | gain | lines |
| --- | --- | --- |
| `chain::disk::Draft` writes keystores, histories, network files, key tables and identities | Four versions became one. The identity file was not written atomically before | +13 |
| `chain::Monotonic`, in the signer and the beacon feed | A monotonic time cannot be given for a Unix time. Only types changed, so the horizon computes what it did. No mix-up came to light | +93 |
| `chain::ranking` orders beacon nodes, and a remote signer's nodes | One pure order. Two of a signer's nodes with the same worst fault now go by their place, and not by their second fault | +35 |

Unix time stays a `Duration`, since `Spec` and every user of it take one. What earns a source its standing is still each failover's own: a node judges by block roots and a lead of 16 slots, and a remote signer by the ages that its nodes report and a lead of 8.
One threshold would change when either fails over, and nothing shows which is better.

These were judged by reading, and not built:

| not done | why |
| --- | --- |
| one resolver | The two share only "each lookup has a thread". The rest of `net`'s paces 2,500 names with no runtime, and the rest of `https`'s answers a waiting request within 100 ms. [Both policies were needed](bugs/21-silent-name-servers.md) |
| `hickory-resolver` | It speaks DNS itself, so names that only the system knows, as through its name service modules, would stop working. It also needs an async runtime in `net` |
| `tracing-appender` 0.2.6 for standard error | Its thread drops write errors uncounted. So a full disk would lose lines in silence, and a line cut short would spoil the next |
| `redb` for recent slots | The present format must stay readable, so its code would stay too |
| `Draft` for the signing record and boot downloads | The database writes the first, and the second must outlive a failure, to be resumed |
