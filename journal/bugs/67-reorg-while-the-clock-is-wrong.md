# 67. A reorg under a wrong clock left the true slot on its old committees

**How it showed.** A second reader found it while attacking [bug 63](63-vote-given-before-its-value.md), and showed it on a real node. The node had prepared a slot, its clock leapt four slots ahead,
and a reorg changed the epoch's committees. When the clock came back, the node ran that slot with the old ones. It could count no vote of the chain's committees in it, nor in the next if that was prepared too.

**Cause.** A reorg had the running slot and the next drawn again, once, and those were the slots that the wrong clock showed. A slot that is already prepared was never looked at again.

**Fix.** Whenever the clock enters another slot, the node also compares that slot's committees and the next one's with the chain's, and draws them again if they differ. As before, a slot that has counted a vote keeps its own.

**Test.** `a_slot_gets_the_committees_of_a_reorg_that_came_while_the_clock_was_elsewhere`, which fails at its last step without the fix.

**Cost.** Two comparisons a slot, of pointers unless there has been a reorg.

**Attacked.** In a tester's 6 runs the new committees were read after the leap, and no votes conflicted (measured). But the signer kept its old plan: [bug 154](154-old-plan-after-a-leap.md).
