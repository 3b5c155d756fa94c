# 563. A vote that a beacon node missed was offered for a slot, not an epoch

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** The beacon node was away for 1.5 slots, and never got the vote (measured). Our made-up chain hid it, since all of its keys aggregated.

**Cause.** Singles went round the backlog, and a 400 for a block that the node lacked was final.

**Fix.** All posts take one way, and singles are treated as aggregates are. A 401, 403 or 404 is no longer final for any. A vote that is taken late loses its `not_handed_over`.

**Test.** `test_563_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** An invalid vote is posted about ten times in an epoch. Up to 8 MB of singles are kept while a beacon node is away.
