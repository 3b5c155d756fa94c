# Fuzzing the decoders that are new since the first release

The old targets barely reached them. A random log or history fails its checksum, and a random record its signature. `datagram` sent only six of the fifteen kinds, and no credential.
So each new [target](../fuzz/README.md) adds the right checksum or signature itself, or damages a true input.

Each ran for 601 s by the clock, with debug assertions and no sanitizer. They had idle priority on a busy machine, and so less than a whole core. **None found a panic in the product.**

| target | inputs tried (measured) |
| --- | --- |
| `credential` | 314,821 |
| `admission` | 60,866, and 27,499 after [bug 644](bugs/644-false-credentials-used-up-the-checks.md) was mended |
| `datagram` | 623,602, and 1,327,206 with the packets `0x1f` and `0x20` |
| `signed_record` | 375,717 |
| `boot` | 152,141 |
| `certificate` | 407,734 |
| `change_log` | 51,403 |
| `inquiry` | 468,966, and 520,405 with frames' lists of heads, answers' counts of slots, and epochs of up to 1,000 slots |
| `snapshot`, the snapshot and index of [bug 597](bugs/597-the-log-only-grows.md) | 12,938 |
| `recent_files`, with the forwards of [bug 624](bugs/624-forwards-across-a-restart.md) | 1,472,889 |
| `kept_history` | 843,837, and 1,826,111 after imports of history were changed |
| `http`, after [bug 642](bugs/642-strangers-kept-the-api-busy.md) | 183,685 |
| `port`, after [bug 643](bugs/643-floods-filled-the-kernels-queues.md) | 19,122 |

Two assertions of the targets were themselves too strict:

- `certificate` stopped in its first run. Where a proof lists the signers, `signers` still verifies with more zeros at its end. It names the same validators and stake, so the target now compares those. A certificate's bytes are therefore no identifier for it.
- `inquiry` demanded that a question encodes to all of its bytes, though a later release may add some.

`datagram` at first made no `0x20`, no detour with a true packet inside, and never put its endpoint on the roster. Once it did, it found that *moved*, which has 48 bytes, can be 16 longer than the payload that causes it.
Only a roster node can cause one, four times a second, so the target now checks that in place of the size.
