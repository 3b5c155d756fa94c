# 588. One hostile roster node can hold up every watch

**Open.** Found by a model that read the limits.

**How it shows.** A node that names every validator in its answers keeps `liveness` at 503, until it is taken off the roster.

**Cause.** A name is a bare word, and is heeded.

**Why it is not fixed.** No fix was built. To ignore bare names would pass live keys: honest nodes name votes that they could not check, and those of the last release prove none.
The same node could also hold a watch up by offering votes for an unknown value, or by its digests. So a fix needs signatures on all three.

**Test.** `known_issue_588_a_roster_node_that_names_every_key_holds_up_none`.
