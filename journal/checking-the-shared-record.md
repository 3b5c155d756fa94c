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

| fault | of |
| --- | --- |
| `kill -9`, `SIGTERM`, a pause, an empty disk, an old disk; an export and an import onto an empty disk | a signer. One that runs apart comes back at any node. All three are also killed at once |
| cut off from some or all members, in both directions; left with one member on the small side of a split | a signer |
| `kill -9`, a pause, a partition | a member. All three are also killed or paused at once |
| restored from an old snapshot; emptied; replaced by another cluster; all or some rows deleted while it runs | the store |
| restored to just what a paused or cut-off signer last saw, while the others had written on | the store |
| two members restored while the third is paused | the store |

## Results

All is measured, in slots of 400 and 500 ms and epochs of 1, 2 and 4, with four networks at once on four cores of a busy machine. Votes and seals count once for each key and slot.

| run | faults | slots | votes | seals | memberships | blocks | outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shared, at `e58af802`, after the mends of bugs 1160 to 1166; seeds 3869001 to 3869004 | 1,000 | 3,035 | 32,032 | 17,631 | 1,823 | 1,567 | no conflict |
| The same with `--outvote` | 20 | 360 | 6,662 | 3,057 | 218 | 197 | no conflict |
| A file for each signer and own values, at `e58af802` | 100 | 291 | 6,347 | 4,356 | 748 | 434 | no conflict |
| Shared, at `bf10d233`, in either form of vote and both mixed | 1,000 | 3,056 | 36,360 | 22,423 | 2,116 | 1,723 | no conflict |
| The same at `e4722ca5`, without the last fault, and with cuts in one direction | 1,000 | 2,927 | 34,501 | 19,522 | 1,770 | 1,548 | no conflict |
| A file for each signer, with own values alone and mixed with Ethereum's form | 750 | 1,997 | 26,621 | 18,181 | 3,348 | 2,572 | no conflict |
| Control: the same keys in three files | 5 | 55 | 1,754 | 1,632 | 170 | 53 | conflicts in all six clauses |
| Control: a build that does not bar a signer when its contact with the store ends | 100 | 291 | 2,874 | 2,010 | 282 | 194 | 4 double blocks, 4 double seals, and surrounds by 8 keys |

Another model played the first three rows, and the first control again, with the same outcome.
In each run but the controls, every planted conflict was caught, every export covered all that its keys had signed, and the signers voted again by themselves after the last fault.
The faults come so often that signers are barred for much of the time: with epochs of one slot, a little over half of all votes were cast.

## What reading found

**The shared record.** Nothing new. But the author then found what this reading had passed over as a broken etcd: two restored members can outvote a third that was paused. That was mended, and the last fault above was added for it. It was not played against the older build.

**Own values.** No hole. A key votes once in an epoch in whichever form, and an own value's made-up source only makes the record refuse more.

**The sieve** of [`lanes/dense.rs`](../crates/bls/src/lanes/dense.rs). The argument holds: we worked out the norms again, and the cofactor has no prime under 13. Its tests used random points of small order, but a wrong set of digits would show only in two of the 14 directions of order 13.
[`small_orders.rs`](../crates/bls/src/lanes/small_orders.rs) now tries every direction of order 13 and 23: alone, cancelling in twos, threes and whole cycles, and under all 144 pairs of digits of a place. It fails if the test of one lane is left out.

## Wrong guesses, and what was not played

- The first run on own values passed every clause, since that build's feed took none and nothing was signed. A run now exits 3 unless it has seen each kind of signature and each form.
- The first cuts dropped only what a signer sent, so it still heard its connections close. That is the very thing by which it tells a restore.
- Not played: a beacon chain's feed, keystores and the Keymanager API, TLS, wrong clocks, vouches, and the cases that [the design](shared-record.md) leaves out, such as two live clusters. Nothing here judges how many votes a fault costs, but `audit/run --aimed features` does for the loss of one signer and one member.
