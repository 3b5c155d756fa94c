# 564. SIGTERM dropped votes that no beacon node had yet

**Who found it.** A model that tested a node beside made-up beacon nodes, on real processes.

**How it showed.** The beacon node refused votes for 0.4 s. The node exited after 0.16 s, and all eight were lost (measured).

**Cause.** A vote of the node's own signer counted as handed over from the start.

**Fix.** A stop waits for all votes and aggregates that are still being tried, on a roster of one too.

**Test.** `test_564_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** While no beacon node takes votes, a stop takes up to its five seconds. What has waited for over a slot is not kept.

**Attacked** by a model that did not write the fix, on real processes. A proxy's 404 ended the tries at once, and so the wait. Votes are now tried for a slot after a 401, 403 or 404. A 400 is [bug 575](575-stop-after-a-400.md).
