# 1280. The validators of a removed node could not state a home

**Fixed.** Found by a model that tested the operator's tools, on real processes.

**How it showed.** After `remove-node --leave-validators` their homes went by index, and `admit` said that their operator decides.

**Cause.** `admit` and the placing of homes both counted an operator that is off the roster.

**Fix.** Only an operator on the roster decides.

**Test.** `the_validators_of_a_node_that_has_left_can_state_a_home_but_not_pin_it` in `homes.rs` of the operator, and `validators_whose_operator_has_left_go_by_their_statement` of the crate `protocol`.

**Cost.** Nodes of `a1767648` pass over such a statement, and would then have other homes. So upgrade all first.
