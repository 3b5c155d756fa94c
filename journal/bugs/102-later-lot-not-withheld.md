# 102. Keys of a later lot began to sign although an earlier one was seen elsewhere

**Found by** a tester of the operator's tools, who suspected it from the code.

**How it showed.** A key that was imported in the epoch in which the watch saw another went on waiting, and then signed. The guide says that none of the waiting keys
does.

**Cause.** Only the keys that were watched for in that epoch were withheld.

**Fix.** All that are waiting are. A key that is imported afterwards gets a watch of its own, as before.

**Test.** `a_key_that_came_in_a_later_lot_is_withheld_with_one_that_is_seen`.

**Cost.** Those keys wait for the operator too.

**Attacked.** A tester imported five lots. The four that came before the sighting were withheld, the later one had a watch of its own, and a second `POST` freed
nothing (measured).
