# 1251. A signer went on in whichever etcd cluster it met

**Fixed, but for a clone with the same id.** The author of the shared record had written it down as not covered.

**How it showed.** With two clusters live, a signer that was pointed at the wrong one was barred as after a start, and then decided alone. The two signers voted differently.

**Cause.** The cluster's id was compared only in memory, and a new one was taken for a restore.

**Fix.** The first cluster that most members agree on is noted in `.sealcast-store-cluster`, in the data folder and with the keystores. A member of another is not used, by the signer or by `keys` commands, until the operator removes those files. The note ends when the keys move out.
The guide promises that signers go on by themselves when the store is replaced. So another cluster is taken if it has most of the old one's peer addresses and answers at most of the same client addresses. The old one can then have no majority.

**Tests.** `another_cluster_is_refused_until_the_operator_takes_it`, and `a_new_cluster_in_the_very_place_of_the_old_needs_no_operator`.

**Cost.** A move to new machines needs one more step.

**What is left.** etcd derives the id from the peer addresses and the token, so two clusters that share both look alike (`known_issue_1251_...`). A signer with a new data folder, and keystores that were copied before the first contact, has no note to go by.
