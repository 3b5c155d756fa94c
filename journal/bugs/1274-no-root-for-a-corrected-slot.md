# 1274. A corrected node gave no root for the slots that it had run wrongly

**Fixed.** Found by two models, which tested the connectors and the core, on real processes.

**How it showed.** `validator_sets` answered 503 for just the slots whose roots a client needs to check its peers' certificates (measured).

**Cause.** The set came from the source that weighs votes, which leaves out replaced slots.

**Fix.** It is made from the chain's epoch alone. So is that of a slot whose committees a beacon chain's reorg has changed.

**Test.** That of [bug 1273](1273-a-vote-confirmed-in-a-replaced-slot.md).

**Cost.** None.
