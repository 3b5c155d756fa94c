# 291. A watch did not ask a spare beacon node that was unusable just then

**Who found it.** A tester who attacked the fix of 270, on real processes.

**How it showed.** Only the spare had heard the twin. Around the epoch's end it gave 429 or 500 on every route, or lacked two blocks. The key passed and signed, **which risks slashing**, with no warning (2 of 2 runs of each, measured).

**Cause.** Only synced beacon nodes were asked. Whether one is fit to vote by says nothing of what it has heard.

**Fix.** The rule of [290](290-one-nodes-none.md). All are asked but one on another chain, and any "live" is believed. A failure is a doubt, unless the beacon node refuses connections, last said that it is syncing, or plainly does not serve the route. "None" still needs one synced node's answer.

**Tests.** The three `test_291_` stories in `interop/`: two fail without the fix, and the third guards against waiting too much. In the tester's cases the key is seen (measured).

**Cost.** No watched key passes while a spare fails or is out of reach, now also if it has been so since the node started, or if its name does not resolve. Keys that already sign are not affected.

**Attacked** by a tester, on real processes, who broke it. A spare that refused every question for a while was taken not to serve `liveness` ([301](301-a-refusal-is-not-ignorance.md)), and one on another chain could raise a false alarm ([302](302-a-foreign-spare-is-believed.md)). The tester's notes were lost, so what held is not on record.
