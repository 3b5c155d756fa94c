# 168. After two short stalls a request failed, though a beacon node was usable

**Who found it.** A tester of clients and beacon nodes, on real processes.

**How it showed.** The first beacon node stalled, then the spare, and then the first came back. A client's request got "no beacon node is usable" 6 times of 6, and never without a spare (measured).

**Cause.** A node that was left for a better one counted as tried.

**Fix.** It counts as tried only once it has answered or failed.

**Test.** `a_node_that_was_left_for_a_better_one_is_asked_again_when_it_is_the_best`. The tester's cases have a 200 each time.

**Cost.** A beacon node may get a request twice.

**Attacked**, by a tester who did not write the fix, on real processes beside made-up beacon nodes (measured, as a rule one run of each case). The first tester's scripts for this bug and 171 were run again, and all 8 cases pass. Nothing new was tried.
