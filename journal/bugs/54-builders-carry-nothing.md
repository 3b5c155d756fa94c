# 54. Builders that are cut off together, or are the only bridge, carry nothing

**Open.** Figures are of `2a7fa1c`.

**How it shows.** A client posts a vote to a builder, which is then cut off from the roster together with a second builder. The two reach each other, so the vote is owed to the second, and it never comes.
And where builders are the only link between two sides of the roster, no vote crosses. On real nodes that was 7 and 9 misses in two runs of the first kind, and 144 and 96 in two of the second, all for good (measured).

**Cause.** A builder knows only the roster's addresses, so it cannot call another builder. It sends on only what its own clients gave it, and nobody asks it for the rest.

**Left to try.**
- Roster nodes tell each builder a few others' keys and addresses, but only addresses that have passed the challenge. One that hears no roster node calls those, and sends them its singles and batches. This exposes builders to floods.
- A roster node whose holdings stay apart from a builder's asks it, and the builder answers with singles and batches, which it fetches with their proofs from the other side. It must not push them, since the forwarding promise forbids pushing a finer cut.

**Tests,** which are expected to fail: `known_issue_54_builders_that_are_cut_off_together_share_their_votes` and `known_issue_54_votes_cross_a_builder`, in `lab/sim/src/known_issues.rs`.
For the first, a scenario can now have operators post to builders (`votes.doubled_to_builders`). Votes that exist only inside a merge have [no fix](no-fix.md).
