# Members: a place for every node that runs a validator

**The problem.** A node off the roster was a stranger, staked or not, and each roster node had 32 places for those. Of 48 home stakers beside six roster nodes,
six lost every vote in one run and eight in another (measured on 0.1.0). Their logs and `doctor` blamed the firewall. [The wire](../docs/datagrams.md#members) has what was built.

## Results

Dev profile (optimised), on three cores of a busy machine, one run each.

| case | before | after |
| --- | --- | --- |
| 48 home stakers beside six roster nodes (measured) | 6 to 8 of 96 votes missing in every slot | all 96 in each of 8 slots |
| six roster nodes, four behind real NATs with random ports: the last vote at a public node, in 5 slots (measured) | 1,445 to 1,476 ms | 100 to 143 ms, by relays alone |
| 8 roster nodes, 16 members and 48 unnamed builders, with NATs, new addresses and two crashes (measured) | not run | no miss in 6 slots |
| `box-128-open` (simulated) | not run | no miss in 10 slots; settle p50 395 ms, p99 1,534 ms |

## Choices

| question | chosen | and not |
| --- | --- | --- |
| what the key signs | the node's identity and the time, twice a day | each node's cookie: a hundred signatures for each new address, and a round trip to a signer apart inside each handshake. A recent vote: anyone can repeat one. No time: a host that a key has left could never be displaced |
| why a copy is useless | the hello that carries it is sealed by that identity, for one node, with a fresh stamp | a list of used credentials, which a restart loses |
| where it travels | encrypted, in every hello: 112 bytes more, or 0.09 Mbit/s for a hundred calls (calculated) | in the clear, which ties a validator to an address for anyone on the path. Only until welcomed, which needs state at both ends for renewals and restarts |
| who checks | another thread, while the caller's first datagrams wait | the network thread: 400 members after a restart would stop it for half a second (calculated). Letting it in as a stranger first: there may be no place, and its number would change under its standing requests |
| one key, two identities | the later credential has the place, while it calls | the first: a node with no identity file would be locked out for 8 s after each restart. Two sharing a quota: the core has one link for each number |
| when all places are taken | forget one that has not called for long | refusing: a fifth of 800,000 keys fills any table once and for all |
| what a member gets | an equal part of half a fixed share, and a pool | a fixed amount each: 16,384 parts of 4 KiB a second are five cores (calculated). By stake: one key proves only its own, and an operator has many |
| false credentials | rationed by subnet, and a failure costs 32 checks | one quota: a single host then keeps all newcomers out. A ban on the subnet: one customer of a carrier's NAT would lock out the rest |
| builders that nobody has named | 256 places, of which the first 32 keep parts of their own | 32 places: 2,000 builders that each follow 32 of 2,800 nodes are 23 a node, before those that only probe (calculated). 256 equal parts: a flood would cut a builder that was there first to an eighth |
| a new address | a hello 250 ms after a payload that brought nothing back | moving the path to a payload's source, which anyone who can outrun a packet could aim at a victim. Hurrying all hellos after one unexpected challenge: cookies lapse at about one node a second |
| listed nodes behind NAT | a relay that both call | keeping them from merging, which is better, but all must agree on who merges, and nothing that they share says who is reachable. Hole punching: it fails where ports are random |

## Wrong guesses

- We took the laboratory's record of seats to suit any registry. It gave "no operator" and node 0 one number, so the first mixed network seemed to break the counting promise 6,628 times.
- The store for split payloads was safe from strangers only because their share is small. The members' share could fill it, so they now have a store apart from the roster's.

## Not done

[Drawn mergers](drawn-mergers.md) has what came later: listed nodes behind NAT or at a new address, and members that call ahead.

- **A stock validator client cannot sign a credential,** so a node that has only such clients is a stranger.
- Hellos and welcomes are about 1,600 datagrams a slot each way for a node with 400 members (calculated). The simulator does not charge for them.
