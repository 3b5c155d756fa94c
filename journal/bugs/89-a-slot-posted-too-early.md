# 89. On an external chain, a slot that was posted too early costs its votes

**Fixed** by [the nonce in each post](../peers-time.md), which tells a repeated old post from a new one.

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The chain posted a slot 0.9 s early and got a 400, and then posted it on time and got a 200. The node's signer cast no vote in it (measured), although the guide said that a 400 changes nothing.

**Cause.** The feed never takes such a slot for the present. It looks just like a chain that repeats its post until a slow clock lets it in, and by then an earlier life may have signed that slot.

**Tests.** `a_slot_that_was_posted_early_and_again_on_time_is_the_present`, and `a_post_that_had_to_wait_for_a_slow_clock_does_not_pass_for_the_present` for the other past.
