# 338. A node said `missed` of its own validator, which it knew to vote late elsewhere

Nobody is awaited any more. `votes/{slot}` now learns of such a vote by [asking the other nodes](../asking-who-voted.md); the page and the metrics do not.

**Found by** a tester of the fixes of bugs 180 and 316, on real processes.

**How it showed.** A validator's client sent its vote to another node than its operator's, at 0.985 of every slot. The operator's `liveness` gave a 503, but its `votes` said `missed` and "check that its signer runs", in all 225 answers (measured).

**Cause.** For its own validators a node asked only whether they were in doubt for another fork, and not whether they were awaited, or in a message that it could not count.

**Fix.** Those are `unknown` too. A validator whose last late vote came to this very node is still called `missed`, since that is where its next would come.

**Test.** `an_own_validator_that_is_awaited_at_another_node_is_not_said_to_have_missed_its_duty`. The tester's script now says `unknown` in all 72 answers (measured, one run).

**Cost.** For two epochs after a late vote at another node, such a validator's missed duty is `unknown`. It still counts in the metric of missed duties.

**Attacked,** by a tester who did not write the fix, on real processes (measured). Keys voted at 0.985 of each slot at another node. From their second vote on, none of 640 answers said `missed`, `not_seen` or "not live". An idle key kept its plain "no" in 90 of 90.
