# 641. Strangers with many addresses can cause work outside their share, and keep honest guests out

**Open.** `SECURITY.md` had these as weak spots, and a model that read the promises found that they break one.
What a few addresses could do is mended: [642](642-strangers-kept-the-api-busy.md), [643](643-floods-filled-the-kernels-queues.md) and [644](644-false-credentials-used-up-the-checks.md). These are left.

| how it shows | cause | test |
| --- | --- | --- |
| Idle strangers take every place, and one with a vote is refused | A place goes to whoever calls first, and is kept for as long as it calls. No fix was tried | `known_issue_641_idle_strangers_leave_a_place_for_one_with_a_vote` |
| The first false credentials from over 1,000 subnets delay a new member, by a second for each 100 more | Until its first check, a forger looks like a member | `known_issue_641_false_credentials_from_many_subnets_do_not_hold_up_a_member` |
| A flood of datagrams or connections from many addresses, or from forged ones, is read or accepted on the threads that take votes | The kernel's filter takes 128 sources, and only those that each send much | `known_issue_641_a_flood_from_many_addresses_is_not_read` |

**Why not let only known addresses in during a flood?** A flood of 10 Mbit/s, which a node bears, would then keep out every new member, and every signer after the node's restart. That was reasoned, and not built.

A stranger that shares an address with a signer is spared with it. Its connections are accepted, and once that address has shown the token, its handshakes are outside the share.
