# 665. One record from a fast clock keeps a node from moving

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** After a record signed under a clock a year ahead was admitted, every later one was refused as no newer.

**Cause.** `network record` numbered records by the clock alone.

**Fix.** The number is also above that of the node's last entry in the network file, scheduled changes included.

**Test.** `a_node_can_move_after_a_record_from_a_fast_clock`.

**Cost.** None. The node needs a copy of the file that has that entry, as the refusal now says. A record that only a chain's own feed has admitted is in no such file, so there the refusal gives the number, for `network record --after` (`a_node_can_move_after_a_record_from_a_fast_clock_that_only_its_chain_has_admitted`). Refusing records that are dated ahead would give old and new releases different rosters.
