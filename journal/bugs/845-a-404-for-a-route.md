# 845. A beacon node's 404 for a route that it does not serve was final

**Fixed.** Found by a model that read the fix of [751](751-state-not-relayed.md).

**How it showed.** The first beacon node gave a 404 for `debug/beacon/states/head`, as a hosted one may. The client got that, though the spare had the state (measured).

**Cause.** Every 404 to a question was taken for "no such block or validator".

**Fix.** A 404 for what every chain has is a failure, and the next node is asked. That covers constants, events, the head's state, and what is asked of a state by its name, but for a single validator. So is any 405.

**Test.** `test_845_` in `interop/test_faulty_beacon_nodes.py` failed without the fix.

**Cost.** A request for a route that no beacon node has goes to each.

**Not chosen.** A 404 for a state by its slot or root stays final. A spare that has it may be on another fork.
