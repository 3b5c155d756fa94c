# 605. Whether the last node had left was not checked again under a corrected network file

**Found by** a model that read the code; it was listed as open.

**How it showed.** Under a file with too few nodes, a node was kept from leaving as the last, and stayed on the roster under the right file. The other way round, the roster became empty.

**Cause.** A change notes the file's entries that it touches, and this one depends on all of them.

**Fix.** A saved change that leaves no node no longer fits, so the chain sends it again. One that kept the last node has the file's active nodes in `last-node-EPOCH.json`, and fits only those.
That is beside the log, since a new field would give old and new releases different boot hashes.

**Test.** `whether_the_last_node_has_left_is_checked_again_under_a_corrected_network_file`.

**Cost.** One small file in that case. A change that an earlier release saved has none, and is taken as it is.
