# 90. After a reorg, aggregates were served with committees that were not theirs

**Found by** a tester of clients and beacon nodes.

**How it showed.** Validators 0 to 7 voted in a slot, a reorg moved the epoch's duties, and the node restarted. It served the slot's aggregate, and listed committees by which 24 to 31 had voted. With no restart,
it offered the old bits for a block from the reorg's head event until it had read the new committees, and again once the feed had dropped that epoch.

**Cause.** Which committees a slot was run with was known only in memory, and was compared only with committees that had been read and were still kept.

**Fix.** An ended slot is written down with a digest of its committees. After a restart it is served only if the node lists those same committees, or none. While a reorg has put an epoch in doubt, nothing
of it is offered for a block, merged into a beacon node's aggregate, or counted towards a watch. A slot stays reshuffled when its epoch is dropped.

**Tests.** The two `test_90_*` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** A 503 in those cases, and for the running epoch's kept slots from a start until its committees are read. The files in `recent` have a new form; no release had the old one.

**Attacked.** A tester who wrote none of it ran the first script again, and it holds. Nothing new was tried.
