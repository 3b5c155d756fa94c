# 43. Imports in lots silenced keys that had come long before

**How it showed.** Keys that were imported in slot 1 were barred in slot 340, after imports in 16 different slots. The guide says to send many keys in lots, and that other keys lose nothing.

**Cause.** Each lot has its own horizon. To bound the list, the oldest lot took the horizon of the next, on the assumption that it had long passed.

**Fix.** A lot takes the next one's horizon only when that costs it nothing: its barred slots are over, and its floor for sources is the same or justified. Until then the list grows,
by one a slot at most, and only by the operator's own imports.

**Test.** `a_key_that_came_long_ago_loses_nothing_when_many_more_come` imports in each of 181 slots, and checks the list's length too.

**Cost.** None that we could see.

**Attacked.** A second reader read the merge. A lot only ever takes a horizon that began later and bars at least as much, so neither a signature nor an export can gain from
it. No existing test was changed.
