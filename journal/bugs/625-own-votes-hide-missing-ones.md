# 625. A core's own new votes hid those that it lacked

**Fixed.** An earlier model had noted it by reading, and had corrected it in the node around the core.

**How it showed.** Only in the core's test network. Of twelve nodes eight are down. A merger restarts, takes a client's batch, and gets digests but no votes. It said that it was ready without its peer's fewer votes.
With no node down it did not show in 48 runs, since any set that differs then keeps a node in doubt.

**Cause.** `is_behind` compared the most that a peer had shown with all that the node held, its own new votes included.

**Fix.** Those count only once a peer has shown that it has them.

**Test.** `its_own_new_votes_do_not_make_a_node_ready_that_lacks_its_peers_fewer`.

**Cost.** A node whose votes a peer holds is ready only once it has a receipt for them.
