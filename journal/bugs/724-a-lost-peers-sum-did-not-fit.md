# 724. A lost peer's sum stayed on a follower's shelf

**Fixed in most cases.** Found by a model that drew one-way cuts. It is a part of [bug 55](55-late-votes.md). Figures are simulated.

**How it showed.** A merger beyond a one-way cut still sent a follower its totals. They crossed what a near merger had given it, so the whole side ended the slot without their late votes, even in a 12 s slot.

**Cause.** Only mergers had sums cut, and a node may serve nothing that it has not counted.

**Fix.** Rule 8. The follower asks its supplier for one sum: what the lost peer's leaves out of the pieces in its way. The two together fit. A request then shows the supplier the new votes.

**What failed.** Asking for the shared part, piece by piece, mended two of four cases. The supplier's pieces crossed too, so it now has them cut.

**Test.** `late_votes_that_only_followers_were_sent_spread_beyond_a_one_way_cut`, which was an expected failure.

**Cost.** One request a round, and two checks, for a duty with such a sum.

**What is left.** One of the four cases still loses late votes, at 29 nodes and duties for 42. It is not traced.
