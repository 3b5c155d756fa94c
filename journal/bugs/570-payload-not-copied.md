# 570. Under Gloas, a spare was given a client's block and never its payload

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** Gossip did not reach the spare. It got the block from the node, but not the envelope (measured).

**Cause.** Only blocks were copied.

**Fix.** A payload is copied in the same way, to each other node that does not serve it by then.

**Test.** `test_570_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A node that has it is asked for it once for each of our clients' blocks.
