# 1356. One slow peer was called our own slow line

**How it showed.** Found by a model that tested the transport. One of three roster nodes had round trips of 600 ms, and the other two reported `slow_line` in a third of the slots.

**Cause.** A random peer was timed in each slot, and the last four answers could mostly be one peer's.

**Fix.** Each peer counts once, and the next question goes to another than the last that answered. A node with only one peer judges as before, since nothing can show whose line it is.

**Test.** `of_two_peers_both_must_be_slow_however_often_each_has_answered`.
