# A chain's own values

**The problem.** A model that built a small chain on Sealcast saw finality stop in all 11 restarts of over a third of the stake that took longer than a slot (measured).
It stayed stopped until operators vouched, and after lost disks until they wrote a history by hand. The cause is the surround rule: a signer that may have forgotten a vote must wait for a newer source,
which a stalled chain never offers. A chain that keeps its lock in its client has no use for that rule. When that chain named the slot before as every vote's source, it recovered unaided in 2 to 6 s (measured).

## The form of the vote

| option | why, or why not |
| --- | --- |
| tell chains to name the slot before as their source | no code. But the votes are in Ethereum's domain and say something false, and the real source has to hide in another field |
| a switch in the network file that drops the surround rule | the same signatures would be slashable on one network and not on another, and a wrong file would remove the protection |
| an enum of two kinds of value | the clearest. But `AttestationData` is in the core, the stored slots, the record, certificates and every SSZ body, and each would need a new format |
| **a marked `AttestationData`** (chosen) | `index` is 2^64 − 1 and both checkpoints are zero. Only JSON, the root and the domain tell the forms apart. The core and the wire are unchanged |

What is signed is the container `(slot, value)`, and not the 128 marked bytes, so a verifier in another language needs one hash and no knowledge of the mark. The domain is an application's, `0x53560001`.

The mark has one danger. Signed in Ethereum's domain, all such values have target 0, so any two are a double vote. There were two ways to that, both found by reading:

- The Remote Signing API makes its own root. It now refuses the form.
- An earlier release, after a downgrade, would read the value from the record and sign it again. So the record writes it with one more byte, which that release cannot decode. It still refuses what conflicts.

## What the record holds for one

The record keeps a source and a target for every vote, and prunes by them. An own value gets its slot's epoch as the target, so a key votes once in an epoch in either form, and EIP-3076 files cover both.

| its source | why, or why not |
| --- | --- |
| 0 | our first idea, and unsafe. A vouch and an export take a key's last recorded vote to have a source as high as any that was lost. After a wipe, one own vote would make the empty disk vouchable, and the next vote in Ethereum's form could surround a forgotten one |
| its own epoch | safe, and needs no change in the record's rules. But it refuses every later vote in Ethereum's form with an older source, even from a signer that has never restarted |
| **the life's floor for sources** (chosen) | what a vote in Ethereum's form would have had at least. It refuses only what the floor did. The cost is that no later vouch lifts that floor, which matters only to a chain that mixes the forms |

The bar after a start still lasts to the end of the epoch. Own values conflict only within a slot, so a chain with long epochs could vote sooner. That would need marks by slot, which EIP-3076 cannot carry.

## Thresholds, sizes and the set's root

- **One tally serves all thresholds.** It keeps the heaviest value, and goes on weighing only while some reader's share is not met. Only quorums of two thirds are stored, so beside a beacon chain another threshold can meet a gap sooner.
- **A committee's stake never makes a node read balances.** Remote signers read `aggregates/{slot}` in every slot, and balances cost 500 bytes a validator. So beside a beacon chain it is null until a quorum or a certificate has needed them.
- **The set's root leaves out the slot, and keeps the domain.** Without the domain, another chain with the same keys could certify for this one, so the root does change at a fork.
  It is not served where an epoch has several slots: the few on duty in one slot could then certify any.

## The example chain

[`examples/own_chain`](../examples/own_chain) has seven nodes, 1 s slots and 100 ms round trips. These are the seconds from the restart, or the healing, until a block made after it is final at every operator.
All were measured on three cores of a machine that was busy with builds, for nodes, clients and relay together.

| after | a keystore each, 5 rounds | 19,001 validators, 8 rounds |
| --- | --- | --- |
| a split in half | 1.9 to 2.1 | 1.4 to 2.1 |
| `kill -9` of 43% | 1.9 to 2.4 | 2.6 to 4.7 |
| `kill -9` of all | 2.4 to 3.1 | 3.7 to 4.9 |
| 43% lose their disks | 2.5 to 2.8 | 2.8 to 5.2 |

With many keys it takes longer: a node takes longer to start, and its signer has no seals at first, and votes with singles.

**It missed the 10 s twice under that load, both times through its client.**

| what was wrong | the fix | by itself |
| --- | --- | --- |
| A client with an empty disk fetched 11 MB from each of six peers, and verified every certificate while holding the lock that its posts of epochs need. Its node lacked three slots' committees | A certified block stands for its parent, so only the tips are sent and verified, outside the lock | the next run failed earlier, for the reason below |
| Each client verified its own node's certificate in every slot. At the moment of the quorum a third of the validators are absent, so that proof is at its largest, and the next proposer did not have the block in time | Trust one's own node, and do not fetch blocks that one has | the table above |

## Figures

Measured by `bench/own_values.py` in the profile `edit`, on the same three busy cores, in ms. One run each, so differences under 10 ms are noise.

| | 1,000 validators | 400,000 |
| --- | --- | --- |
| a post of 1 or 16 values, which is synced | 2 to 11 | 2 to 11 |
| one single | 12 to 25 | 6 to 8 |
| 999 singles, or 20,000 | 51 to 64 | 772 to 827 |
| a new subscriber's event, at a threshold | 16 | 23 |
| `aggregates/{slot}`: first, again, and of an old slot | 4, 3, 4 | 6, 2, 11 |
| the set's root: first, and for the next slot | 4, 3 | 260, 15 |
| certificates with proofs | 3 | 28 |

Reading both forms from JSON costs Ethereum's nothing that shows: 20,000 singles took 1,012 ms before and 820 after (`bench/interfaces.py`, once each).
