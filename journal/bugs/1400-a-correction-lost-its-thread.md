# 1400. A correction left false roots if anything came between its steps

**Fixed, but for one [known issue](../../docs/known-issues.md).** Found by a model that attacked the fix of [1270](1270-an-old-epoch-replaced-nothing.md), on real processes.

**How it showed.** The node could not compare the first wrong epoch, as it never had it or had restarted since. If it then restarted, or was given a new epoch, before the running ones came, 36 of 48 roots stayed false (measured).
If the running epoch ended between the steps, its roots did. `missing_epochs` was empty each time.

**Cause.** The doubt was one number, which any next post cleared and no start took up. After an old epoch there was none.

**Fix.** Each held epoch that an earlier one has overtaken stays in doubt until it is repeated. If one is contradicted, those that have ended are dropped, and the others are listed in `missing_epochs`.
After an old epoch the running ones are listed at once. The doubts are synced in `doubts.json`, which earlier releases pass over. So a restart no longer forgets [a delayed post](1285-a-delayed-post-undoes-a-correction.md) either.

**Test.** The three `_between_the_steps_of_a_correction` tests in `external/tests/replacing.rs` of the crate `chain`.

**Cost.** A post that fills a gap, or clears a doubt, syncs up to two more small files. A correction just after a gap was filled may ask for a few epochs that were right.

**What is left.** Say the node never had a recent first wrong epoch, and none of the later ones that it held then is posted again. It then sees no contradiction, and keeps them. `known_issue_1400_` is expected to fail.

**Not chosen.** To list the later epochs after every filled gap would end that too, but a client would then never empty `missing_epochs` in one round.
