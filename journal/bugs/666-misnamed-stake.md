# 666. A deposit's misnamed stake becomes 1

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** With `"Stake"` or `"amount"` in a deposits file, `network new` gave every validator a stake of 1, and said nothing.

**Cause.** `Deposit` ignored unknown fields.

**Fix.** They are refused by name.

**Test.** `a_deposits_stake_under_another_name_is_refused`.

**Cost.** A deposits file with fields of its own must lose them.
