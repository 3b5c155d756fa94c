# 734. The check of a node's own large batches held up their votes

**Who found it.** A model that looked for the cause of the [later settling](../cost-of-the-fixes.md) of `box-160-day`, by reading. The fix of [bug 503](503-own-signatures-were-not-verified.md) had brought it.

**Cause.** A batch of over nine is not announced, so its seals and membership were verified between the vote's release and its sending. That is two pairings a batch, or 26 ms of CPU for 64, at the largest operators and just when cores are short.

**Fix.** The signer drafts those memberships at the slot's start, and the node now verifies them then. What is left on the votes' way is one check of their sum, and the memberships of batches from which somebody turns out to be absent.

**Test.** `the_host_can_verify_large_batches_memberships_before_their_votes_are_due`.

**Cost.** A batch with an absent member is verified twice. If the head comes at the slot's very start, its votes still wait for the check.
