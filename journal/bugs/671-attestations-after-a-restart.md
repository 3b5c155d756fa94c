# 671. Beside a beacon chain, a restart took the earlier slots from builders

**Who found it.** A model that tested the clients and connectors, on real processes.

**How it showed.** `attestations/{slot}` gave a 503 for every slot before the restart, while `aggregates` and `certificates` gave a 200 (measured).

**Cause.** The refusal dated from when a node stored nothing of a slot's committees. It has since kept their digest, and reads the previous epoch at a start.

**Fix.** Such a slot is offered once the chain's committees are read and fit that digest.

**Test.** `test_671_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** None. A slot from before the previous epoch still gets the 503, and no block could hold its votes.
