# 907. Keys that had missed a vote lost their next one in a crash

**Who found it.** Two models, which tested the cluster and the signer on real processes.

**How it showed.** No head came in an epoch's last slot. The signer voted in the next, was killed, and was back at once. The keys that had missed their vote sat out the new epoch too.

**Cause.** As in [bug 834](834-a-barred-duty-cost-the-next.md), the [note](39-restart-within-a-slot.md) left out each key with an open duty, since a client may still ask for that.

**Fix.** Only a duty of the running epoch counts as open. The note binds the keys that it names, so this is as safe.

**Test.** `a_duty_that_was_missed_in_the_last_epoch_is_given_up_...`.

**Cost.** Once the signer has voted in an epoch, a client gets no new vote for the one before.
