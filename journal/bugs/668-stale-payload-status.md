# 668. A client is given a payload's old status

**Fixed.** Found by a model that tested the clients and connectors.

**How it showed.** Under Gloas and `--no-hand-over`, in a slot with no block, the beacon node's status of the payload changed just before a client asked. The client got the old one.

**Cause.** The node waited only until the beacon node's answer was among the slot's values, and both statuses always are.

**Fix.** It also waits while the head has the same block with the other status.

**Test.** `test_a_client_is_given_the_latest_status_of_the_payload`.

**Cost.** Such a client waits for the node's next look, for 400 ms at most.
