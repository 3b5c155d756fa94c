# 1255. On etcd 3.4.16, the leader's death barred both signers

**Fixed, by refusing that version in a cluster.** Found by a model that tested the signer.

**How it showed.** In 8 of 8 kills of the leader, two to four slots of votes were lost and both signers were barred (measured).

**Cause.** Before 3.4.20, a new leader drops reads until its first commit, and a follower's then hang for 5.5 s. Meanwhile the restarted member answered ten times, and a rule ended the contact for that.

**Fix.** Nothing on our side can spare those reads. So a member before 3.4.20 is not used unless it is the only one, and a start that finds too many exits with 2 and names the version.
The rule is gone too, since on any etcd it turned a stall of 2 s into a bar. It was needed only where half of the members stayed trusted, and now that ends the contact at once.

**Tests.** `versions_are_compared_by_their_numbers`, and `a_late_reply_to_an_earlier_request_does_not_make_a_new_connection_trusted`, whose end pinned the old rule. CI has no early etcd, so the refusal was tried by hand on 3.4.16.

**Cost.** If most members vanish without closing their connections, the bar begins after the 15 s that the guide states, and not after about 2.
