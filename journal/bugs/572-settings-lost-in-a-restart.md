# 572. A beacon node that restarted was followed without its fee recipients

**Who found it.** A model, by reading. It was then shown on real processes.

**How it showed.** A spare was silent for three slots, and was not told its fee recipients or preferences again (measured).

**Cause.** Only preferences were kept for a restart, and timeouts did not count as one.

**Fix.** Fee recipients are kept for an epoch too, and every failure that ends a session counts.

**Test.** `test_572_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** An epoch's posts of them are repeated, in order, after each such failure.

**Changed tests.** One test of `backlog.rs` demanded that fee recipients not be repeated. It now demands that of registrations. Two others, which end with an empty backlog, use registrations as their setting.
