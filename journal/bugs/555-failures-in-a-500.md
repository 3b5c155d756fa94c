# 555. A 500 that named one item was taken to mean that the others were handed over

**Who found it.** A model that attacked the fix of bug 358.

**How it showed.** A beacon node kept neither of two votes, and its 500 named the first. The node said that it had taken the second (measured).

**Cause.** `failures` was believed under any status.

**Fix.** It is believed only in a 400, and only if every entry names a place in the list.

**Test.** `test_555_` in `interop/test_faulty_beacon_nodes.py`.

**Cost.** Some votes are posted twice.
