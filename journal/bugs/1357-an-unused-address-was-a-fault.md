# 1357. The unused address of a node with no inbound port was reported as a fault

**How it showed.** Found by a model that tested the transport. Such a node was listed under a name that did not resolve. All votes arrived, but its peers reported the fault `names`, and its own `doctor` failed.

**Cause.** Neither check asked whether the roster has the node as reachable.

**Fix.** Both leave such nodes' names out.

**Test.** `the_name_of_a_node_with_no_inbound_port_need_not_resolve`.

**What is left** (by reading). A payload for a node whose name has no address is refused before a relay is tried, so two such nodes cannot send to each other.
