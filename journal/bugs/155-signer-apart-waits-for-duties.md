# 155. A signer apart has no duties while its node's first beacon node hangs on them

**This is open.** It was found too late for a fix to be tested, and none has been tried.

**Who found it.** A tester who attacked the fix of [bug 82](82-one-request-that-hangs.md).

**How it shows.** The first beacon node is well, but takes over a slot to answer about duties, or never does. A signer apart casts no vote from the next epoch on, though the node has a healthy spare.
At 0.6 slot, each epoch's first votes are too late for aggregators. Keys inside the node had 96 of 96 (measured).

**Cause.** The node passes the signer's questions on through `Pool::relay`, which waits for the followed beacon node and has no second try. The signer gives up after a slot, and first asks only late in the epoch's last slot.

**Test.** `test_known_issue_155_a_signer_apart_gets_its_duties_while_the_first_beacon_node_hangs_on_them`, in `interop/`, is expected to fail.

**Left to try.** Answer from the feed's committees when they are held and not in doubt. To relay to a spare would be less safe, since it may be on another fork ([bug 85](85-a-spares-duties-under-the-firsts-block.md)).
