# 1259. A large import failed beside a running signer

**Fixed.** Found by a model that tested the signer.

**How it showed.** An import of 20,000 keys with seals ended after 64 tries with "other signers keep writing first".

**Cause.** Each try claimed seal by seal, which took longer than the time between the signer's writes, and any write overtook it.

**Fix.** Seals are grouped once, before the tries. That alone only moves the limit. An import adds nothing but refusals, so it may come after any decision: it is now tried again only if a row that it writes, the moves or the watermark has changed.
A key that first votes meanwhile counts as only imported until its next vote, which at worst delays a vouch.

**Test.** `two_hundred_thousand_marks_that_all_differ_go_in_beside_a_signer_...`.
