# 359. After a restart, `finality_checkpoints` gave genesis for the last epoch's checkpoint

**Mended** by [removing the endpoint](../api-answers.md#guesses). The test is `a_node_that_sees_no_blocks_gives_the_heads_root_and_makes_up_no_header_or_finality`. What follows is the earlier fix, whose code and test are gone.

**Who found it.** A tester of clients, on real processes.

**How it showed.** On an external chain `previous_justified` was epoch 1 before a restart, and epoch 0 after it, with a 200 (measured).

**Cause.** A node with no head of the last epoch took the default for its source. So did any node late in an epoch of over 64 slots.

**Fix.** It looks from the last epoch's end, and gives a 503 if it has no head of that epoch.

**Test.** `a_node_that_has_no_head_of_the_last_epoch_does_not_guess_its_checkpoint`. The tester's case gives a 503.

**Cost.** On an external chain that path has no answer for the rest of the epoch of a start. The Vero that we run does not ask it.

**Hardly attacked.** A tester who did not write the fix read it, and ran the first case, which gives a 503 (measured). No other case was tried.
