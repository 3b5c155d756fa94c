# 380. On a full disk, `keys vouch` said that no signer answers, though the vouch was in force

**Who found it.** A tester of the operator's tools, on real processes (2 of 2, measured). Whoever then finds that the disk was old has no reason to restart the signer.

**Cause.** The signer takes the request, vouches, and then writes its answer. The command took no answer for no vouch.

**Fix.** If the request is gone, the command says that the vouch may be in force until the signer stops. That holds for a signer that is only slow, too.

**Test.** `a_vouch_that_was_taken_and_not_answered_is_not_said_to_have_failed` fails without the fix. The tester's case gets that message (measured).

**Cost.** None.

**Hardly attacked.** A tester who did not write the fix ran the first case. The command says that the vouch may be in force, and the log shows that it is (2 of 2, measured). No other case was tried.
