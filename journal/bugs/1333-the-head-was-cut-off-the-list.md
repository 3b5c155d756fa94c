# 1333. Beside a beacon chain, healthy nodes said `witnessed: false`

**Found by** a model that tested the clients and connectors.

**How it showed.** Three nodes with 32-slot epochs held every vote, and said `false` at each deadline, under Gloas from the 21st slot on.

**Cause.** A node told its peers the first 42 values that it had learnt. Up to 64 old heads are expected before the block comes, so the head was cut off, and each node took its own for rare.

**Fix.** The values that the chain has given come first, and the list is sent again when its order changes. It now has 41 at most, so one of 42 is an earlier release's, and is not read as lacking a head.

**Tests.** `the_head_comes_first_and_is_told_anew_however_many_values_were_expected_before_it` and `a_full_list_shows_that_a_head_is_unknown_unless_an_earlier_release_has_cut_it`.

**Cost.** None. A node of `a1767648` still says `false` while most of its peers run that release.
