# 1062. Each late batch of a list could cost a shuffle

**Found by** a model that looked for growth on real processes.

**How it showed.** 960 late batches of three old slots, in mixed order, cost 4 s of CPU with 100,000 validators, and 0.1 s if sorted (measured). Only writers can post them.

**Cause.** The node looks up a refused batch's members, to tell watches. It asked for the committees anew for each, and two old shuffles are cached.

**Fix.** It sorts a list's refused batches by slot, and asks once for each epoch. So it does for a list that waits for its slot.

**Test.** `late_batches_in_any_order_cost_one_shuffle_for_each_epoch`.
