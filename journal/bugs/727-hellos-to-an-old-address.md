# 727. Hellos went only to a path that was in doubt

**Found by** a model that tested the open network. `a812170d` has it too.

**How it showed.** A node left the roster, and a peer that had been calling it restarted at a new address. That peer lacked its votes for three slots (measured).

**Cause.** Payloads went to both the old path and the roster's address, but hellos only to the path, which lasts 8 s.

**Fix.** Hellos go where payloads do. No other datagram used the path alone.

**Test.** `a_node_that_has_left_greets_a_former_caller_at_its_new_address`.

**Cost.** A second hello while a path is in doubt.
