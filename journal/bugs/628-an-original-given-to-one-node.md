# 628. A single or batch that was given to one node went no further

**Fixed.** Found by a model that gave whole cores one valid vote, once, under each mark that a frame allows. It is the plain part of [bug 61](61-attackers-honest-validators.md).

**How it showed.** A vote that came unmarked or late was everywhere in time, whoever took it. But if a builder's supplier sent it as an *answer*, no other node ever had it. If a merger sent another row's as a *wave* to one merger, 52 to 67 of 73 nodes lacked it at the deadline (simulated).
An honest sender that dies between two frames leaves the same state.

**Cause.** Answers and waves go to everyone, so their receivers did not carry them. The holder's digests did differ, but the replies showed a set that it had held before, which raises no doubt.

**Fix.** Rule 2. A node watches each original that it counts from an answer or a wave. If two more digests lack only such originals than hold it, it sends that one to four gatherers. The rule goes by replies and not by a timer, so a silent network does not set it off.

**What failed.** At first any digest with fewer votes counted, which a censor sets off everywhere. Then any set that the node had held before counted, which every slow peer sets off. Each form flipped a saved seed, with one or two misses at a follower that waited for its mergers.

**Tests.** `crates/protocol/tests/safety/once.rs`. Those for answers and waves fail without the rule.

**Cost.** None shows in 2,000 fresh small networks (simulated, seeds from 7100000): 46 broke a clause without the rule, and 43 with its second form. [The scorecard](../cost-of-the-fixes.md#the-scorecard) has the last.

**Attacked** by a model that had not written it. It gave 96 singles once each to one of 17 real nodes, under four marks, and all arrived everywhere in time (measured).

**What is left.** A follower or a builder cannot push a sum of several votes, so one whose sender dies can still end there. Hostile batches that overlap are still bug 61.
