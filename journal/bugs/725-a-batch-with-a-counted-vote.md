# 725. A batch was lost if one of its votes had been counted

**Fixed, but for a stranger's batch.** Found by a model that played attacks in 12 s slots, where only what can never arrive still misses. It is a part of [bug 61](61-attackers-honest-validators.md). Figures are simulated.

**How it showed.** A vote was spread as a single. A valid batch with that vote and others was then given, once, to a node that is no merger of its home. No node ever counted the others.

**Cause.** That node held the single only inside a sum, so the batch did not fit. It asked the home's mergers for the piece only after a fault, and only before the deadline.

**Fix.** Rule 8. It asks from the first round on, fault or none, if the batch came from a roster node, a named guest, a member or its own client.

**Test.** `a_batch_that_is_given_once_arrives_though_one_of_its_votes_is_counted`.

**Gain.** Of 43 random networks that had failed, 29 broke `delivered_from_attackers` without this rule and 22 with it. Five of six cases of the attack `frame` pass.

**Cost.** Up to seven requests for a batch that does not fit, within the round's allowance.

**What is left.** The batch has not been checked when the node asks, so a stranger could use up its allowance: `known_issue_61_a_strangers_batch_arrives_though_one_of_its_votes_is_counted`.
