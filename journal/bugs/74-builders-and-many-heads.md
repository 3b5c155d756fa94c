# 74. With many heads a builder runs out of answers

**Found by** a tester of the core, on real processes.

**How it showed.** With 16 values in a slot and votes in four waves, a builder that was not named ended every slot without the last wave (measured).

**Cause.** A stranger got 48 answers for a duty, and each wave takes one for each value.

**Fix.** It gets 48 for each value. Its bytes are rationed as before.

**Test.** `a_builder_gets_four_waves_of_votes_for_16_heads`.

**Cost.** None with few values.

**Attacked.** A new tester reran the first script, which passed. With 64 committees and six builders, 16 heads are over the strangers' share, as [bug 72](72-builders-starve-each-other.md) says (measured).
