# 667. An aggregator loses a slow beacon node's votes

**Fixed.** Found by a model that tested the clients and connectors.

**How it showed.** Under `--no-hand-over`, a beacon node took 0.15 slot over its aggregate. The aggregator was given one vote of eight.

**Cause.** The node gave up after an eighth of a slot, however much of the slot was left. That is also when a spare is first asked, so none could ever answer.

**Fix.** It waits until 85% of the slot, and for an eighth at least. Any later, a client's aggregate that the signer holds back could displace the signer's own.

**Test.** `test_an_aggregator_gets_the_votes_of_a_slow_beacon_node`, and `test_667_` for the spare.

**Cost.** Beside a beacon node that hangs, the node's own aggregate is published later in the slot.
