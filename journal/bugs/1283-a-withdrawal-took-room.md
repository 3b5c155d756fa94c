# 1283. A withdrawal moved the validators of earlier statements

**Fixed.** Found by a model that attacked stated homes, on real processes.

**How it showed.** 300 validators fitted the row that they had stated, and 80 were moved when 100 others withdrew (measured).

**Cause.** Those who returned to their row by index were counted before any statement.

**Fix.** A withdrawal is placed in its turn. Its validators go on to another row if earlier statements have filled theirs.

**Test.** The two `a_withdrawal_` tests in `stated.rs` of the crate `protocol`.

**Cost.** The two releases give other homes just where a withdrawal has moved somebody, which takes a row at twice its share.

**Not chosen.** To place those who return last would let later statements move them, and would part the releases more often.
