# 1310. A witness pushed a sum of many rows

**Fixed.** Seen on 2,500 real nodes with no attacker, and traced by a model that tested the core. It broke the counting clause `merge_shape`. Receivers refused the push, so no count was wrong.

**Cause.** A witness on guard summed every first-hand piece that *touched* the row. A merger that restarts catches up from a node outside its column, and that answer is first-hand and spans all rows.

**Fix.** A copy must lie inside the row's subtree. Every other push is made of one subtree's seats.

**Test.** `a_witness_that_has_caught_up_with_a_total_`: 31 to 52 such pushes on each seed before, and none now (simulated). It costs nothing.

**Why ordinary faults raise the guard.** We traced one run. A restarted merger fetches other rows' cells from followers, and pushes them on, since the column may lack them. To its column that is a merger who speaks for a row that has spoken, which is the guard's second sign of a censor.
All those pushes came over a second after one-third slot. To heed the sign only before the first round would end that, and also hide a censor who begins later in the slot. We left the rule: a false guard delays first totals by 120 ms, and breaks no promise.
