# 1381. Censors who know all their followers cause misses on a tidy day

**Open.** Found by a model that read the diffs. Since requests to follow stand from slot to slot, the laboratory's attackers had [overlooked many of their followers](../censors.md#the-laboratorys-censor-has-become-weaker). A patch for that was kept out, because a saved test then failed.

**The attackers are mended.** With `knows_followers = true` they also aim at followers whose requests stand. Old scenarios keep the old attackers, so that their seeds play as before. Every new test of an attack uses the key.
`a_censor_who_knows_its_followers_reaches_those_whose_requests_stand` shows the difference: about a quarter more padded totals with 32 columns (simulated).

**The core is not.** `known_issue_1381_` plays the censors' first two slots of `box-128-attacks`, on two seeds and two kinds of machine. They have 4 misses of honest votes and lose 85 late ones (simulated), which are its saved counts.
Those misses were not traced. [Bug 60](60-censoring-fifth.md) is the likely cause.
