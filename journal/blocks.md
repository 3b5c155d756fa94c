# Sealed batches without giving up blocks

[The guide](../docs/guides/blocks.md) says what this does. All figures are measured, with a debug build on a shared machine with a load of 10 to 65.

**The problem.** A stock client sends singles, and our signer proposed nothing. Somebody who tried it as a new user had 13 of 33 slots empty, with no warning.

| option | verdict; only the last was built |
| --- | --- |
| propose blocks ourselves | We would have to follow every fork's blocks, builders and sync committees, which are not our idea |
| the same keys in client and signer | Two records for one key, and the client votes too. It is the classic way to be slashed |
| teach clients to seal | Right in the end, but it needs each client to change |
| **be the client's remote signer** | Lodestar and Vero work unchanged, and there is one record |

## The client wants to vote too

Neither client can be told not to vote. It asks for each key's vote, and posts it as a single.

| answer | what follows; only the last was built |
| --- | --- |
| refuse | An error in the client's log for every key and epoch, which hides the real ones |
| sign at once | If that single reaches the node first, it overlaps the batch, whose other members must go as singles too |
| let the first request choose the signer's value | Vero's comparison of beacon nodes would count, but votes would stop when the client does |
| **wait for the signer's own vote, and repeat it** | The node has the batch already, and the single adds nothing |

The node must then keep that copy from the beacon node, or a batched vote would be public as a single. So it notes which votes came in a batch, and says so in `in_batch`.

## The record

A key's blocks must rise in slot, EIP-3076's "minimal" rule, and the published interchange cases now run against the real code. Each slot has a row of signing roots, so a block
writes 33 bytes or so and a repeat gets the same signature. The restart floor is the votes', but not rounded up to the epoch: two blocks conflict only within a slot. The first
version did round, and a signer that started in slot 0 refused its blocks until slot 8. With Ethereum's constants that is up to 6.4 minutes at each restart.

The signer makes each root itself. If it signed a client's `signingRoot`, a block could be sent as a RANDAO reveal and pass the record by.

## On a real chain

`interop/real_blocks.py`: `lodestar dev`, 512 validators, 3 s slots, a fork, and both signers killed once, one onto an empty disk. Each client had half of the keys, through a node's signer
in one run and through a signer apart in the other.

| | Lodestar in the node, Vero apart; `--no-hand-over` | Vero in the node, Lodestar apart |
| --- | --- | --- |
| slots with a block | 75 of 75 | 75 of 75 |
| votes in blocks | 4,608 of 4,608 | 4,608 of 4,608 |
| votes in sealed batches | 4,544: all but the first slot after the kill | 4,544 |
| a block's signature, median and worst, through the test's proxy | 3 to 6 ms, 39 ms | 3 to 9 ms, 33 ms |
| requests refused | 192 of 25,529 | 0 of 26,154 |
| blocks with the whole sync committee | 65 | 67 |

**The last row fails the test's bar of 90%.** Four earlier runs on a less busy machine had 70 to 73. No request for it was refused. In every fourth slot the beacon node's log shows it
stalled for 0.8 s at two-thirds slot; Lodestar's client then ends its work after the slot, and skips the next. The bar stands, and an exact test beside it judges only what was asked for on time.

The refusals were all votes, in three slots whose block came after the signer had voted. With `--no-hand-over` it votes 250 ms before a client would, so it had the old head and the client the new.

Both were run once more after other changes, at a load of 20 to 35, and passed. Blocks, votes and batches were the same; 72 and 73 blocks had the whole sync committee; the slowest
signature took 84 ms; and 320 votes were refused in five slots with `--no-hand-over`, and none without.

Seven planted bugs in the record of blocks are each caught by a test. The decoder took 23 million fuzzed inputs in three minutes with no finding.

## Wrong guesses

- **That a signer apart knew when a slot had begun.** It told itself only after asking its node for the head, and the node holds that question for up to 400 ms, waiting for the
  block, which was waiting for the signer. Blocks took a median of 346 and 384 ms in two runs. It now takes the slot first.
- **That clients follow one format.** Vero 1.3.3 sends an aggregate without the wrapper that Lodestar puts around it, so all 2,400 of its aggregates were refused. No vote was lost, since the signer aggregates too.
- **That a client is never refused in a healthy run.** The first test demanded that, and a late block broke it. It now demands that a client's vote is signed exactly when it is the one that the chain holds.

## Left open

The API has no token or TLS, so it stays on loopback. Gloas's new messages are not signed. `doctor` and the live page do not show a missing client; the log, a metric and an alert do.
No `devnet` scenario proposes blocks, so power loss is tested on the signer's simulated disk, and `kill -9` on real processes.
