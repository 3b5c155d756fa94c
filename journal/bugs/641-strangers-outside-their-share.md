# 641. Strangers can cause work outside their share, and keep honest guests out

**Open. No fix has been tried.** `SECURITY.md` had these as weak spots, and a model that read the promises found that they break one.

| how it shows | cause | test |
| --- | --- | --- |
| Idle strangers take every place, and one with a vote is refused | A place goes to whoever calls first, and is kept for as long as it calls | `known_issue_641_idle_strangers_leave_a_place_for_one_with_a_vote` |
| False credentials from 1,500 subnets keep a new member out | All subnets share 100 checks a second | `known_issue_641_false_credentials_from_many_subnets_do_not_hold_up_a_member` |
| A flood of datagrams or connections delays votes | They are read, accepted and shaken hands with on the threads that take votes | none |
| Readers without the token delay votes | A reading of the running slot shares the votes' queue, and loopback has no shares | none |

The last two were only read. So was this: `Admission::may_check` spends a subnet's quota even when the common one then refuses.
