# 641. Strangers with many addresses can cause work outside their share, and keep honest guests out

**Open.** `SECURITY.md` had these as weak spots, and a model that read the promises found that they break one.
What a few addresses could do is mended: [642](642-strangers-kept-the-api-busy.md), [643](643-floods-filled-the-kernels-queues.md) and [644](644-false-credentials-used-up-the-checks.md). These are left.

| how it shows | cause | test |
| --- | --- | --- |
| The first false credentials from over 1,000 subnets delay a new member, by a second for each 100 more | Until its first check, a forger looks like a member | `known_issue_641_false_credentials_from_many_subnets_do_not_hold_up_a_member` |
| A flood of datagrams or connections from many addresses, or from forged ones, is read or accepted on the threads that take votes | The kernel's filter takes 128 sources, and only those that each send much | `known_issue_641_a_flood_from_many_addresses_is_not_read` |

**Why not let only known addresses in during a flood?** A flood of 10 Mbit/s, which a node bears, would then keep out every new member, and every signer after the node's restart. That was reasoned, and not built.

A stranger that shares an address with a signer is spared with it. Its connections are accepted, and once that address has shown the token, its handshakes are outside the share.

## Mended: idle strangers kept out another's votes

A place went to whoever called first, for as long as it called, and nothing was taken from a stranger without one. But a place is needed only for being sent to.
Now a caller that has proved its key and address is heard for 8 s at a time, within the strangers' share, and the core is given only the votes of its frames. With `max_guests = 0` nothing is taken, as before.
Tests: `idle_strangers_do_not_keep_out_a_newcomers_vote`, which was an expected failure, and on real nodes `a_stranger_delivers_its_votes_though_an_idle_one_has_the_only_place`.

It costs a full node up to 32 key agreements a second. Such a stranger gets no receipt and no total, and over 32 new identities a second can still crowd it out.
We did not let newcomers evict others, since anyone could then unseat a builder that has a place.
