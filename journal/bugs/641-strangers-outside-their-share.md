# 641. Strangers with many addresses can cause work outside their share, and keep honest guests out

**Open.** `SECURITY.md` had these as weak spots, and a model that read the promises found that they break one.
What a few addresses could do is mended: [642](642-strangers-kept-the-api-busy.md), [643](643-floods-filled-the-kernels-queues.md) and [644](644-false-credentials-used-up-the-checks.md). These are left.

| how it shows | cause | test |
| --- | --- | --- |
| The first false credentials from over 1,000 subnets delay a new member, by a second for each 100 more | Until its first check, a forger looks like a member | `known_issue_641_false_credentials_from_many_subnets_do_not_hold_up_a_member` |
| A flood of datagrams or connections from many subnets, or from forged addresses, is read or accepted on the threads that take votes | The kernel's filter takes 128 sources, and only those that each send much | `known_issue_641_a_flood_from_many_addresses_is_not_read` |

**False credentials have no fix.** Before its check, a forged credential from a new subnet differs from a true one only in whether a pairing holds. A joint check says nothing of a set in which most are false.
So among n forgers a member is found after n/2 checks on average, whatever the order, and the promises fix what strangers may cost. Any rate of checks is too low for some n. Members that were checked before are not held up.

**Floods were narrowed.** One machine with a /48 counted as 65,536 hosts, each of which stayed small. The filter now shuts out subnets too (`a_subnet_is_shut_out_whose_hosts_each_stay_small`), and with them a newcomer that shares one with eight flooders.
Wider blocks would stop the test's flood, but let a forger shut out whole countries. Against forged addresses no filter can work: only the tag tells such a datagram from a peer's, and that takes reading it.

**What was tried.** We [let only known addresses in](../../experiments/wider-bounds/README.md) during a flood from many. Under 10 Mbit/s from 1,000 subnets, which a node bears, the filter closed, and kept an honest newcomer out too.
With 1,000 peers or more the kernel refused so long a list, and the flood was read as before (measured, with the real filter on a socket). So it shuts out every new member of a small network, and does nothing for a large one.

A stranger that shares an address with a signer is spared with it. Its connections are accepted, and once that address has shown the token, its handshakes are outside the share.

## Mended: idle strangers kept out another's votes

A place went to whoever called first, for as long as it called, and nothing was taken from a stranger without one. But a place is needed only for being sent to.
Now a caller that has proved its key and address is heard for 8 s at a time, within the strangers' share, and the core is given only the votes of its frames. With `max_guests = 0` nothing is taken, as before.
Tests: `idle_strangers_do_not_keep_out_a_newcomers_vote`, which was an expected failure, and on real nodes `a_stranger_delivers_its_votes_though_an_idle_one_has_the_only_place`.

A model that attacked this found that such a stranger lost a twentieth of 400 singles. It got no receipts, so it repeated all of them twice and gave up.
Now its first counted vote earns it one of as many places again (`a_counted_vote_earns_one_of_as_many_places_again`).

It costs a full node up to 32 key agreements a second, and up to twice as many strangers in the same share. Over 32 new identities a second can still crowd a stranger out, and a hostile validator can take one earned place with each vote.
We did not let newcomers evict others, since anyone could then unseat a builder that has a place.
