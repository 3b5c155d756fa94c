# 597. The log of a chain's changes only grows, and each start replays it

**Open.** Found by a model that read the project's open questions.

**How it shows.** 500,000 changes of one stake each make a log of 139 MB, which takes 1.7 to 1.8 s to open (measured, three runs on a busy machine). That is 23 days of a change in every 4 s slot.

**Cause.** A boot hash is the hash of the log's bytes, and a boot node must serve them for any hash that the chain has published. A node also keeps a digest of each change, to tell a repeat from a conflict.

**The disk has no fix,** while [old boot hashes stay valid](../../docs/boot.md#the-boot-hash). A node is not told which hashes the chain has published, so it must be able to serve the bytes of any.
Each change holds a seed of 32 bytes that the chain chose freely. Two histories that differ in one seed have other bytes to serve, so no store can hold n changes in under 32n bytes, whatever later ones undo.
A new kind of hash, over a snapshot, changes nothing as long as each old one must still be served. Only letting hashes expire would, and a client that ships one would then stop booting.

**Memory and the start could be bounded, and that was not built.** A node keeps 120 bytes for each change, so 60 MB in the case above (calculated). That needs an index on the disk, by epoch and by boot hash, which readers of the feed must never wait for.
The start needs a snapshot of registry and roster beside it, which is void whenever the network file is edited.

**Test.** `known_issue_597_changes_that_later_ones_undo_take_no_room`.
