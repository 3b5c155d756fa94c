# 556. A proposer's request for a block did not fail over

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** The first beacon node hung over the request, or gave a 400 as Lighthouse does. The spare was never asked (measured).

**Cause.** There were five ways to fail over, each added for one route. That for other relayed requests had no deadline, and took any 4xx for an answer.

**Fix.** There is one, in `pool/asking.rs`: the next node is asked when one fails, or beside it when it is slow. `pool/relay.rs` gives each kind of route its patience, and says which refusals are answers. A reply counts once its body has come, and has a minute.

**Test.** `test_556_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A reply is held in memory up to 32 MB. A request that takes a fifth of a slot also loads the spare.

**Changed tests.** `test_37_the_relay_...` and `test_170_` demanded that a 400 to a request for a block be final. They now demand that of a request to read one.

**Attacked** by a model that did not write the fix, on real processes. A spare on another fork gave the block while the first was only slow, and a spare's 405 beat the first's 200. A spare's answer now waits until the followed node has failed, unless it is a success from the same fork.
