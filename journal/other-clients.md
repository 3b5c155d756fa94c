# Gloas in the signer, and other clients

**The problem.** The node and the signer fitted the two validator clients and the one beacon node that had been recorded. A reading of the standards, of other clients'
sources and of their bug reports gave 60 cases on the beacon side, of which 21 failed (measured). The worst: from Gloas on, a key in our signer could not publish its own payload.

## Signing under Gloas

The containers and domains are from the consensus specs, the builder specs and the Remote Signing API.

| type | what a second, different one costs | so |
| --- | --- | --- |
| envelope | Nothing. The block's bid commits to one payload, and the record allows one block | no record |
| payload attestation | No penalty. Gossip keeps a validator's first | no record |
| proposer preferences | No penalty. Gossip keeps the first for a slot and dependent root, and a reorg rightly needs new ones | no record |
| request to a builder | Nothing. It is outside the protocol | no record |
| bid | It commits a builder's balance. A proposer that builds for itself signs none | refused |

A record would cost a sync before each signature, and after a restart the horizon would bar a payload whose block is already out.

**The roots.** `tree_hash` has no stable release with progressive types. The signer already hashed JSON by tables of fields, so those gained the new types. Two other implementations of SSZ
agree: the specs' package 1.7.0b4 made the unit tests' roots, and 1.7.0a13 verifies a running signer's signatures over random messages.

**The size.** An envelope carries the whole payload, up to 20 MiB as hex, and requests were limited to 64 KiB. The case that showed the fault has an empty payload, so it would have passed
while nearly every real block failed. A higher limit for all 4,096 connections would allow 96 GiB (calculated). So only two bodies at once may be long, and they are hashed off the runtime's threads.

**Heze's draft** adds two fields to the envelope. We do not follow a draft. Under an unknown fork an envelope is signed only if the client's root equals ours.

**The seal's domain** stays EIP-8243's `0x0B000000`, which Gloas has given to builders. Moving it would leave the EIP. An envelope's root is a hash whose right half is the mask `0x1f`,
and a seal's right half is a hash, so one passes for the other only if SHA-256 is broken.

## Other decisions

- **Preferences are kept after they arrive.** A client repeats `prepare_beacon_proposer` in each epoch, so it was enough to replay what a beacon node had missed. Preferences need not be repeated, and reach two epochs ahead.
- **`node/health` is 200 while votes are handed over.** The other way was to keep 206 and give Prysm a 200 by its `User-Agent`; load balancers would still have dropped the node.
  It stays 206 while a reorg's committees cannot be read. The node's own signer then signs nothing, and `committees`, which Prysm asks for, fails too.
- **An unreadable block** used to fail the whole walk, which began again in each slot. Taking it for empty would call votes missing that it holds. Now headers are walked once, each block is read by itself,
  and the votes that an unread block may hold stay `waiting`. Doppelganger protection still fails on such a block, as it must.
- **Subscriptions** name each validator, but mark only a committee's first aggregator. Marking all would cost a signature for each validator, and one has the beacon node collect the votes.
- **A certificate that is marked as an authority's** is still refused, with the fix. Taking it would need a verifier of our own.

## With real clients

These were the first runs (measured), with debug builds on three cores that a build at low priority sometimes shared. Lighthouse 8.2.3 was built as a validator client alone, with a `main` of ours.

| test | code | result |
| --- | --- | --- |
| `real_lighthouse.py` | just before `af2c1e2`, and `1c6ecaa` | Passed on both, after two starts that failed by our setup: it needs a genesis state, and JSON from its signer. It voted by a tenth of the slot. |
| `real_validators.py`, and the validator client's guide | `1c6ecaa` | Passed. |
| `real_blocks.py`, now with Lighthouse too | `af2c1e2` | **2 of 24 failed,** both for the sync contributions of slot 65. By its log, Lodestar stood still from 2.0 s to the slot's end while it made a mock payload, and built the next block before it had checked them. Every block was proposed, and all 4,608 votes of each of the three stories are in blocks. The test is left as it is, and was not run again. |
| `real_chain.py` | `af2c1e2` | **Failed in its setup.** Two Lodestars took 52 s to start in turn, and genesis is after 40. They now start side by side. |
| `real_chain.py` | `1c6ecaa` | **Stopped in slot 40 by its guard,** since the Lodestars had split [as before](beside-a-chain.md#the-failed-run-traced). The second threw block 38 away at 0.26 s, and our copy came at 0.36 s. |
| `real_chain.py`, with Lodestar's `disableBlockInputSync` | `1c6ecaa` | Passed, 13 of 13. All 12,281 votes were gathered, and are in blocks. That option turns off the code that throws blocks away. It has no flag, so this Lodestar had one line changed. |

### On cores of their own

A model that wrote none of the code then played both once more (measured), with a release build of `c69ac67d` and stock Lodestar. They ran side by side, each on six cores.

| test | result |
| --- | --- |
| `real_blocks.py` | Passed, 24 of 24. In each of the three stories all 75 blocks were proposed, all 4,608 votes are in blocks, and 73 blocks have the whole sync committee. No request to sign was refused. |
| `real_chain.py` | **Stopped in slot 40 by its guard,** so none of its 13 tests was judged, and no beacon node was paused or killed. |

The Lodestars had split again, in the story's reorg, where the taps hold block 36 back for 0.4 s. By their debug logs:

| seconds into slot 36 | what happened |
| --- | --- |
| 0.457 | The first gets the block from our node, and gossips it |
| 0.476 | The second has it without its columns, and asks the first for those |
| 0.490 | It gets none. The first has stored them 3 ms later |
| 0.498 | The second throws the block away |
| 0.833 | Our copy comes, after the tap's 0.4 s. The second refuses it and its repeats with `BLOCK_INPUT_ERROR_INVALID_CONSTRUCTION` |

So busy cores were not the cause. There was no time left to play it with `disableBlockInputSync`.

### Through the failovers

These are all the later runs (measured), on five cores that builds at the lowest priority and other tests shared, at loads of up to 126. Lodestar 1.39.1 had no line changed. A few of its libraries were
not at its lockfile's versions, since `@chainsafe/enr` 5.0.1 could not be had. Vero was 1.3.3, and Lighthouse was not built.

| test | code | result |
| --- | --- | --- |
| `real_chain.py` | `a812170d` | Passed, 13 of 13, through the pause, both kills and the restart. All 12,281 votes are in blocks. |
| `real_chain.py`, twice | with the fixes of bugs 574 to 579, and then also 670 to 673; debug | The same. In the first of them, the paused Lodestar dropped a block on waking, and the other was followed until the kill. |
| `real_outage.py`, `real_shares.py`, `real_blocks.py` | between those two | Passed, but for Lighthouse's tests, which were skipped. |
| `real_restarts.py` | the same | **1 of 4 failed,** since no vote was lost. It still demanded the loss that [bug 39](bugs/39-restart-within-a-slot.md) had ended for a kill after the vote. It now kills before a vote too. |
| `real_restarts.py`, twice more | the same, and the last | **4 and 3 of 4 failed,** each for one slot's votes, which the beacon node had taken. The client that talks to it directly has 89% of the keys, and neither voted nor aggregated in that slot. In the last run, one committee then had no aggregator. In the other, the chain also failed to justify, so the restarted signer sat out one more slot. |

Nothing was changed to keep the Lodestars from splitting, so `real_chain.py` can still stop by its guard.

### After the last fixes beside beacon nodes

These are all the runs (measured), with debug builds on three cores of a busy machine. Lodestar 1.39.1 had no line changed, and `@chainsafe/enr` 5.0.0. Vero was 1.3.3.

| test | code | result |
| --- | --- | --- |
| `real_chain.py`, twice | with the fixes of bugs 920 to 929, or most of them | **Stopped in slot 8 by its guard.** The spare had dropped block 1, for want of a peer to ask for its blobs. Lodestar asks only peers that came in the epoch before genesis or later, and here both were up sooner. The script now connects them in that epoch. |
| `real_chain.py` | with 930's first half and 931 too | Passed, 13 of 13, through the pause, both kills and the restart. All 12,281 votes are in blocks. |
| `real_restarts.py`, with its own 3 s slots | `ae3fa0e9` | Passed, 5 of 5. No client skipped a slot. |
| `real_chain.py`, twice | `142ca077` | The first **stopped in slot 24 by its guard:** a Lodestar had dropped block 22 for want of its columns, as before. The second passed, 13 of 13, with all 12,281 votes in blocks. |

## Still open

- No real client or beacon node has been run under Gloas. Prysm, Teku and Nimbus have only been read.
