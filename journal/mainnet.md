# Mainnet's size, and its next fork

## A million active validators

**The problem.** The aims are a start in 60 s, 500 MB, and no request for all validators after the first. The one earlier try had a registry of a
million. Mainnet's is about twice that, since an index is never used again, and a node needs the keys by index.

`cargo bench -p sealcast-operator --bench mainnet` makes up a chain of 2.2 million validators, of which a million are active and 1,000 join in each
epoch. Its beacon node answers at once, in replies as long as real ones. The node's signer has 10,000 keys, and the other 990,000 vote through a
second node. All figures are measured, on a 32-core machine whose load from other work was 20 to 65. Memory is the peak resident size, with the mapped key table of 220 MB.

| `network new`, on two threads; one run each | time | memory |
| --- | --- | --- |
| as it was | 86.7 s | 481 MB |
| **no subgroup check, one page read while another is decoded, and keys written straight into the table** | 24 to 26 s in seven runs | 255 to 276 MB |

The chain checked each key's subgroup with its deposit's signature, for which we take the beacon node's word anyway. A beacon node that lies can name a key
of its own, which is worse than one outside the subgroup. Not tried: the state as SSZ is a third of the bytes, but its layout changes with every fork.

| the node, with slots of 2 s | peak | |
| --- | --- | --- |
| as it was, over three epochs | 527 MB | each epoch had its own list of operators, 9 MB |
| that list shared, and replies read into buffers of their size; five epochs | 502 MB | |
| **and no huge pages**; five epochs | **463 and 464 MB** | only beside a beacon chain, where processor time is not short |

It was ready 2 s after its start, and held all 31,250 votes in every slot, for about 250 ms of CPU a slot. One run with slots of 12 s, of the code in the first line,
was ready after 12 s, and took 523 MB, 285 ms and the same requests. What is left is mostly the key table, and `Homes`: 31 MB, made again in each epoch in which
a validator joins, while the old one is still in use.

The latest run, with the core that ships, held every vote of all 160 slots in **402 MB**. `network new` took 39 s and the node 3 s. Other work shared the machine, which we take to be why both that
and its CPU, 362 ms a slot, were half again as much. [The run before](beside-a-chain.md#on-quiet-cores) had 159.

| it asks its beacon node, in each epoch | requests | kB |
| --- | --- | --- |
| the next epoch's committees | 1 | 9,800 |
| the keys of those who joined | 1 | 500 |
| heads, values, and whether a reorg has changed the committees | 321 | 54 |
| blocks, to see which votes they hold | 96 | 282 |
| for its own 10,000 validators: votes, subscriptions and aggregates | 432 | 7,300 |

The whole registry, 441 requests and 1.09 GB, is read once, by whoever makes the network file. A real beacon node will take longer over that than this one.

**Wrong guess:** that sharing the list of operators would save 35 MB, and be enough. The node had passed at 494 MB before it read blocks and handed votes over.

**Still open.** Validators who joined after the file was made are read again at each start, at 500 bytes each. Homes by index cut the whole registry into equal ranges,
so where exits cluster, as on mainnet, some rows get few active validators unless the file names their operators.

## Gloas

**The problem.** One value with `data.index = 1` made a beacon node unusable, and stopped all voting. [`interop/test_gloas.py`](../interop/test_gloas.py) failed so before the change.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| where the deadlines are kept | with each fork, so they are learnt with it while running | two constants of the network could not change at an epoch, and would need a new file for all |
| 3,333 and 6,667 basis points | exactly one third and two thirds | taken as written, they would move Larchmont's deadlines by 0.13 ms, and with them every saved seed |
| a slot with no block | both payload statuses of the head are known values | with only our beacon node's, a payload that came late would split the nodes, and each side would drop the other's votes |

**Wrong guess:** that those two changes were all. In the consensus specs 1.7.0a13, Gloas also hashes an `Attestation` as a progressive container (EIP-7688), with the same bytes on
the wire. Every aggregate that our signer signed would have been refused. The test has the specs verify each one.

**Still open.** No real beacon node or client has run Gloas with Sealcast, and the specs may still change. The simulator, the devnet and their judge know only thirds, so delivery
by half a slot is not shown under faults. The signer signs no payload attestations for a client.
