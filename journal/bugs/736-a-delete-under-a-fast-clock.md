# 736. A `DELETE` under a fast clock silenced the key at its next signer

**Who found it.** A model that tested the operator's tools, on real processes. The previous release has it too.

**How it showed.** A machine booted a day ahead, and its operator moved a key off it. The history reached a day into the future, so the healthy signer that imported it refused that key's votes and blocks for the day.

**Cause.** The history covers all that the latest of the clocks allows. At the signer itself a wrong clock's bar ends once that is set, but an import binds for good.

**Fix.** No key is removed while its history would reach over a minute and eight slots past the peers' time, or with no word of theirs, a beacon chain's. A shorter history is no choice, since that clock may be the only right one.

**Test.** `no_key_leaves_with_a_history_that_a_fast_clock_has_put_a_day_ahead`.

**Cost.** `DELETE` fails until the clock is set, or after a beacon node's `Date` that was far ahead, until a restart. It also fails while most peers are that far behind.

**Attacked** by a model that had not written it. Over a minute before genesis, the first form took genesis itself for a time far ahead, and refused a `DELETE`. That is mended, and `a_key_can_leave_long_before_genesis` shows it.
