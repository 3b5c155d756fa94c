# Can signers that share a record, or vote on a chain's own values, be made to conflict?

A model that wrote neither design checked both, on real processes and a real etcd 3.4. It read their code for holes, but took the judge's rules from [the promises](../docs/promises.md) and used none of their tests. The code is [`audit/conflicts`](../audit/conflicts).

## The method

Three signers hold nearly the same 32 keys: two apart, and one inside a node. Each has a node of its own, on a chain of its own.

- Every node is given another head in every slot, and again when it restarts. Four values in ten have an old source, so that a vote for them would surround others.
- In a quarter of the epochs each node has other committees, and so other batchers, memberships and slots.
- Clients ask every signer for rival votes and blocks, and the embedded one for rival seals, for the running slot or one of the last eight.
- A fault begins about every third slot, and faults overlap.

A tap notes all that a remote signer posts, and the clients note every reply. Each signature is traced to its keys by signing again with another BLS library.
The embedded signer's own seals and memberships leave only for peers, and are not seen.
