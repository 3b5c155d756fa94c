# 731. A remote signer whose nodes all ran the previous release signed ahead of their peers

**Who found it.** It was left open by [bug 500](500-a-clock-that-was-ahead-signed-twice.md). The model that mended it first showed it on real processes, with nodes of `a812170d`.

**How it showed.** A machine ran 12 s fast, and came back with the right time and an empty disk. Its signer voted twice in five slots, and signed a second block (measured).

**Cause.** Such a node tells one time, which over half of its peers have reached. The signer took that for its floor alone, since as a ceiling it can be one slow peer's.

**Fix.** While no node gives a limit, keystores keep to the earliest of those times. Where a refusal and a risk of slashing conflict, we refuse.

**Test.** `nodes_that_give_no_limit_hold_keystores_to_the_earliest_of_their_times_until_another_gives_one`.

**Cost.** If half of such a node's answering peers were slow when it started, its remote signer is as late, or silent with the reason `ahead_of_peers`. That node does not ask again, so this lasts until it is restarted or upgraded (`known_issue_731_...`). It says the same of slow peers as of a fast machine, so no rule of the signer's serves both.

**What failed.** We first took the latest. A model that attacked that got a double vote: a right fallback's only peer was the fast machine itself.

**What was not taken.** That node also says how far ahead its clock seems by its packets' stamps. But it gives 0 both for a tie and for the first slots after a start or a leap, in which the signer would vote.
