# Keys that come and go, and a start in a second

[The guide](../docs/guides/keys.md) says what these do. All figures are measured, on a shared machine with a load of 40 to 60.

## Starting with 1,000 keystores

**The problem.** A standard keystore is made to cost a third of a second and 256 MiB to open, so a restart cost a hundred slots.

| option | a start on two cores | keys at rest |
| --- | --- | --- |
| open each, four at a time, as before | 430 s, one run | unchanged |
| start signing with each key as it opens | not tried: the last key still waits as long | unchanged |
| make keystores cheaper, or keep the secrets in the clear | not tried | weaker |
| give all keystores one salt | not tried: it rewrites the operator's only copy, and does nothing for keys with a password each | the same, with one password |
| **one more file with all the secrets, under one scrypt** | **0.9 to 1.5 s**, five runs | no easier to break, but in a second place |

`cargo bench -p sealcast-operator --bench keystores` repeats the first and last lines. Lighthouse keeps such a cache too. Ours follows three rules:

- Its password is all its keys' passwords, joined. One entry for each key under a common salt would let one guess try a thousand passwords.
- It holds no key whose keystore costs more than the standard, as it would be the cheaper way in.
- It gives a key only for a keystore that is in the folder, byte for byte as it was. So it cannot bring back a deleted key.

It is on by default, since nobody finds a flag before their first slow restart, and the log says each time that it is written. The first start is as slow as ever.

## Adding and removing

**The problem.** The Keymanager API carries EIP-3076 history, which is optional and has no place for seals. A key that is deleted in slot N may already have sealed N + 1.

- *Trust the imported history.* The new signer would seal a second batcher.
- *Restart the signer's horizon at each import.* Safe, but every other key loses a slot.
- **A horizon for each lot of new keys.** It is the code that already makes an empty disk safe, so history is not even needed between two of our signers.

A removal must also drop the batches that are prepared, because each holds the *sum* of its members' secrets. Both mistakes are [planted bugs](planted-bugs.md).
No marker of "deleted" is kept: the keystore's absence is the marker, and history is given out only once that is synced.

| test | what it does |
| --- | --- |
| `tests::moves` in `signer` | 12 stories of two signers that pass keys to and fro, with and without history, and crash onto own, old and empty disks. One ledger judges both |
| `keymanager::` in `operator` | moves a key ten times between two real nodes that are asked all the time for conflicting votes and seals, with `kill -9` during eight of the calls |
| `interop/test_keymanager.py` | kills the node at every open, write to the record, sync, rename and unlink of an import (16 points) and of a removal (10) |

**Under load our first version cost the other keys their votes,** although all those tests passed. We gave a node with 20,000 keys, on two cores, 20 more and took them away, three times.

| | what happened | why | now |
| --- | --- | --- | --- |
| adding, twice in three | the slot's last vote came after 3.5 s, in place of 30 ms | the new key had the lowest index and so was made batcher, but was not yet allowed to seal. All 20,000 went as singles | the batcher is a key that may seal |
| removing, once in three | 1,793 votes were lost | it came between seal and vote, and broke every batch | it waits until the vote is cast, for a slot at most |

With both mends, in six such rounds of 16 keys, five of whose removals were aimed between seal and vote, every slot had all 20,000 votes within 46 ms. A removal took 0.2 to 1.0 s, and an import 26 to 32 s.
The slot after a *start* still goes as singles, and at this size on two cores that takes the whole slot: 13,833 votes arrived in one run, and all in the other.

No test cuts the power in the middle of these. That rests on the order of the syncs.

## The watch

Keys that are watched for are simply not in the signer yet, and enter as an import does. So the code that signs knows nothing of it, and the simulator's timing is as it was.

A node that is cut off sees nobody, and the standard `liveness` call has no way to say "I have no peers". So the signer asks `/sealcast/v1/voted`, which says "none" only
if the node could have seen them. Our first version looked only in our own aggregates. Beside a real chain the likeliest twin is the operator's old client, whose votes never pass
through Sealcast, so the node now asks its beacon node too. A key that was seen never starts by itself: the other signer may only be pausing.

## TLS

`reqwest` brings AWS-LC by default, which took 77 s of CPU to build. `ring` is built already, for hashing. `rustls` marks its `ring` provider as deprecated, for want of post-quantum key exchange.
What crosses this link is public votes and a token, so we took `ring`. The price is that a client made without [`https`](../crates/https/src/lib.rs) panics, which Clippy prevents.
