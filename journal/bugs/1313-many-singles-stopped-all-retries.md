# 1313. Many singles stopped all retries for 500 ms

**Fixed.** Found by a model that tested the core. A source of 40 singles sent nothing for 500 ms after its mergers had died, and 15 of 46 nodes lost them.

**Cause.** Many originals keep their gatherers busy, so copies wait. That wait also held up the turn from a dead gatherer.

**Fix.** The wait ends when all of an original's gatherers are silent. That holds for owed votes too. We kept the wait for late votes with a live gatherer, since repeats are what a slow merger needs least.

**Test.** `many_singles_turn_from_dead_mergers_as_soon_as_one_would`. It costs nothing while any gatherer answers.
