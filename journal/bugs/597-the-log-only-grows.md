# 597. The log of a chain's changes only grows, and each start replays it

**Memory and the replay are mended. The disk still grows.** Found by a model that read the project's open questions.

**How it shows.** 500,000 changes of one stake each make a log of 139 MB, which takes 1.7 to 1.8 s to open (measured, three runs on a busy machine). That is 23 days of a change in every 4 s slot.

**Cause.** A boot hash is the hash of the log's bytes, and a boot node must serve them for any hash that the chain has published. A node also keeps a digest of each change, to tell a repeat from a conflict.

**The disk has no fix,** while [old boot hashes stay valid](../../docs/boot.md#the-boot-hash). A node is not told which hashes the chain has published, so it must be able to serve the bytes of any.
Each change holds a seed of 32 bytes that the chain chose freely. Two histories that differ in one seed have other bytes to serve, so no store can hold n changes in under 32n bytes, whatever later ones undo.
A new kind of hash, over a snapshot, changes nothing as long as each old one must still be served. Only letting hashes expire would, and a client that ships one would then stop booting.

**Fix.** A node kept 120 bytes for each change. Those of epochs that are no longer held now go to `changes-1.index`, 4,096 at a time, where they are found by epoch or by boot hash with no lock held.
With them it writes `snapshot.json`, which has the validators and roster that they led to, and a start replays only what follows. Both files are caches, and are not synced. They are void if either is damaged, if the network file was edited, or if the log begins otherwise. The start then replays everything and makes them again, as it does for an older release's folder. The log's bytes are unchanged.

| 500,000 changes (measured, in turn, test profile, a busy machine) | start, ms | peak memory, MB |
| --- | --- | --- |
| before | 965, 1,215, 1,209 | 67 |
| the first start on that folder | 964 | 9 |
| later starts | 263, 260, 268 | 7 |

**Tests.** The first three in `chain`'s `external/tests/long_logs.rs` fail if nothing is put away. One fails if the snapshot is not read, and one if it is not held against the log or the network file.

**Cost.** 160 more bytes of disk for each change. A repeat of an old epoch, or a question about an old boot hash, reads the disk, and gets a 503 if that fails. So `ExternalFeed::manifest` now returns a `Result`.

**Attacked** by a model that tested the fix. At first a new index was written over the old one. So a second start under an edited network file, which then failed on its port, made the running node disown 82 of 100 boot hashes (measured).
A new index is now a new file. The test is `an_index_under_another_network_file_makes_no_running_feed_disown_a_boot_hash`, which failed before.

**Not chosen.** A start still hashes the whole log, so it still grows, at a quarter of the rate. Without that, a node would count damaged changes as saved, and hand them to newcomers.

**What is left.** The disk: `known_issue_597_changes_that_later_ones_undo_take_no_room`. And a node still remembers each operator that a moved validator has had.
