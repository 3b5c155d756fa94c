# 1166. A signer that reached only one member signed against the others

**Fixed.** One of [the runs of random faults](../checking-the-shared-record.md) had a double block, and double votes and seals of over 25 keys (measured). The same faults had passed in 1,000 before.

**How it showed.** A signer was cut off from two members, and began a contact through the third, which was the leader. That one was paused, and the other two were restored. They elected a leader in the very term of the old one, and took the other signers' writes.
When the third woke, they answered its heartbeats too. So it confirmed the lone signer's writes for slots that were decided already.

**Cause.** The argument that a restore ends most of a signer's connections held only for a signer that had most. A contact could begin on one connection and sign by its word, and that one could vouch for new ones. A cut that drops packets hid the others' end for 15 s in the same way.

**Fix.** A record is believed only once most members have shown that very one, each on a trusted connection. A contact begins only then, and a new connection is trusted only on the word of most. So two decisions that are signed have been in one process together, or one signer's bar began after the other's decision.

| other option | why not |
| --- | --- |
| Demand most connections only to begin a contact | They can be cut in silence afterwards |
| Ask the others while the write is on its way | That shows that they were alive, and not that they have this write. A member that is paused in between can still confirm it later |
| Call it a broken etcd, as with one member on an old disk | The guide said that a signer with no majority signs nothing, and that a restore is safe |

**Tests.** `a_write_is_believed_only_once_most_members_have_shown_that_very_one`, and `one_member_of_three_is_not_believed_though_it_takes_writes`.

**Cost.** One more read, at another member, after each write. A signer that reaches only one member of three now signs nothing, though etcd would serve it.
