# 1250. A majority was counted by the addresses in the settings

**Fixed.** Found by two models, one that tested the operator's tools and one that read public reports of other signers.

**How it showed.** `--shared-record m1,m1,m3` was taken, and so was one member of three. One follower's death then stopped all votes. Worse, one member passed for a majority, which is what gave the double votes of [bug 1166](1166-one-members-word-was-enough.md).

**Cause.** The signer never asked the store who its members are.

**Fix.** Each connection first reads its member's id and etcd's own list, and again every second. A member counts at one address only. A majority is of etcd's voting members, or of the listed addresses if those are more: `--force-new-cluster` makes a member forget the others.
A repeated address, or a list that can give no majority, ends the start with exit code 2. A list that only lacks a member is warned of, in the log and by `doctor`.
I did not have the signer connect to the members that it finds in etcd's list. Their advertised addresses are often not the ones that a signer can reach.

**Tests.** `a_member_counts_once_and_a_majority_is_of_all_that_etcd_has`, and `a_contact_ends_when_its_connections_are_no_majority_of_a_store_that_has_grown`.

**Cost.** A signer that lists one member stops once a second is added, so list the new ones first, or add them as learners. Two small requests a second for each member.
