# 662. A stopped node is called ready

**Fixed.** Found by a model that tested the clients and connectors.

**How it showed.** `Handle::is_ready` was true 20 ms after `Node::stop`.

**Cause.** It went by the node's last sign of life until that lapsed.

**Fix.** It also asks whether the node has stopped.

**Test.** `a_node_that_has_stopped_is_not_ready`.

**Cost.** None.
