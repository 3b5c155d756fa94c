# 1236. Three small gaps in what keeps a key from signing

**Who found it.** The first was a known issue, left by [bug 500](500-a-clock-that-was-ahead-signed-twice.md). Models found the others by reading. All three tests are in `tests/proofs.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| With our clock and the peers' all behind, the bar after a start could end 250 ms too soon | Peers got the margin of 500 ms only if they were far ahead of our clock | They always get it |
| Keys that the note of a stop leaves out could vote again in the same epoch | Two lots of keys were merged though only one might resume | Such lots stay apart |
| Dropping keys before the record was read, as when their folder is replaced, crashed the signer | Keys were dropped by their numbers, and had none yet | They are dropped by name |

**Cost.** A start counts as one in the next slot earlier by as much as the peers are ahead, plus their answers' round trip. That can cost a slot's votes, and on a real chain a quick restart's epoch.
