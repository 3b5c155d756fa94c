# 553. Registrations in SSZ never reached the followed beacon node

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** The first took only JSON, and the spare SSZ. The client always got a 200, so it never sent JSON (measured).

**Cause.** One node's success answered for all, and a 415 was final.

**Fix.** With several beacon nodes, any list for all of them that comes in SSZ gets a 415, unless every one takes it within an eighth of a slot. That covers one that is down, and would refuse it later.

**Test.** `test_553_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A client that cannot send JSON fails on these routes while a beacon node is away.

**Not chosen.** Turning SSZ into JSON needs every fork's containers in the node.

**Attacked** by a model that did not write the fix, on real processes. With a spare down, the list was not posted to the others either. Now it is, and aggregates need only the nodes that are there.
