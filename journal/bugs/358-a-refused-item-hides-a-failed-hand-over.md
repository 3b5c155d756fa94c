# 358. One refused item hid that a list's other votes had reached no beacon node

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** While the beacon node gave 503s, a list of eight good votes had eight failures, as it should. With one late vote added, only that one was listed (measured). A client that sends the listed ones to its spare would lose the eight.

**Cause.** The reply did not wait for the hand-over once any item had been refused.

**Fix.** It waits whenever any item is counted, and lists the others as `not_handed_over`. It does not if the beacon node found fault only with items that the node refuses too.

**Test.** The `test_358_` story in `interop/`. The tester's case lists all nine.

**Cost.** A list that is partly refused now waits for the beacon node, as a good one does.

**Attacked,** by a tester who did not write the fix, on real processes (measured). Eight replies of a beacon node were tried, with the refused item first or last, and seven gave the right list. A 500 whose body names only the refused item is taken to mean that the others were taken. No beacon node is known to send that, and it is not mended.
