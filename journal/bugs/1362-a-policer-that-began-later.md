# 1362. A policer that began later took a minute to find

**How it showed.** Found by a model that tested the transport. A policer began 12 s after genesis, and nearly every slot was late for the next 48 s.

**Cause.** After two good trials, the next train waited 64 s. The trials in between send one full probe, which any policer passes.

**Fix.** A node that has had to ask for over twice as many votes as usual in a slot sends a train at once. To send one with every trial would have cost every healthy node four times as much.

**Tests.** `a_policer_that_begins_later_is_found_as_soon_as_it_is_suspected`, and `only_the_start_of_a_loss_is_a_rise`. In the finder's case, none of 8 slots was late, where 7 were (one run each).

**Cost.** Up to two trains of 20 kB, and their echoes, after each slot with such a rise.

**What is left.** A policer on only the way out need not raise the node's own asks. Its peers' then rise, but each tries only one node.
