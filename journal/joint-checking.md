# Checking signatures jointly, and summing keys

A Larchmont node checks about a thousand signatures a slot and must know the key sum of every aggregate that it is
sent, on 0.4 of a core. Checked one by one that is 0.9 s of pairings, and adding 400,000 keys plainly is another 0.25 s.

Checking has since been made faster, and the subgroup test shared after all: see [node-cpu](node-cpu.md).

All figures are **measured** with `cargo run -p sealcast-node --example costs`: thread CPU time, median of nine rounds,
optimised development profile, 400,000 keys in a mapped table, on one core of a shared 32-core Xeon with AVX-512 IFMA.
They moved by about 5% with the machine's load.

## One equation for many signatures

Each statement gets a secret 64-bit weight. Keys are combined for each distinct message, and all signatures together, by
multi-scalar multiplication. So a job on one value costs two Miller loops and one final exponentiation, whatever its size.

| singles in a job | 1 | 2 | 4 | 16 | 64 | 512 |
| --- | --- | --- | --- | --- | --- | --- |
| jointly, ms | 0.93 | 1.16 | 1.47 | 3.2 | 8.9 | 59.9 |
| one by one, ms (calculated) | 0.93 | 1.86 | 3.7 | 14.9 | 59.5 | 476 |

- The first weight is 1, which loses nothing, so a lone claim is a plain verification with no multiplication.
- Of the 0.117 ms that each signature costs in a large job, 0.034 is decompression and 0.059 the subgroup check. Neither
  can be shared: the cofactor of G2 has the factors 13 and 23, so a weighted sum would hide a bad point one time in 13.
  Jobs beyond 64 therefore gain little, and the way to save more is to check fewer messages.
- A batch's proof has two messages of its own: 1.8 ms alone, 1.17 ms each in a job of 64. That is ten singles' worth.
  Seal messages are not cached, since an honest batch is checked once by each node.

### When it fails
Rechecking one by one lets one forgery in 64 cost 60 ms. Instead the job is halved, at a boundary between senders while
there is one. The value of the equation is kept, not only its verdict, so one half's result gives the other's by a
division, and each halving costs one equation rather than two. Within one peer's claims the search stops at the first
forgery, since that convicts the link. Claims from the API each count as a sender of their own.

One forgery among 64 senders: 18.2 ms against 8.9 ms for a clean job. The worst case, every claim forged by a different
sender, is 63 more equations, somewhat more than checking one by one; each of those senders is then banned.

The identity, and keys that sum to zero, are refused without blame. When a sum is checked as the step from a known part,
that step may honestly be the identity on both sides, and then it holds with no pairing.

## Key sums

Seats are ordered by subtree, so the running totals at each subtree's edge (and every 256 seats) are made in the slot
before. A sum takes the blocks that it mostly covers from those and subtracts the absent keys. It costs the smaller of
present and absent in each block, for a cell and a root alike. 64 roots that each lack 1% take 11.3 ms, of which 2.4 ms
are keys.

That leaves the preparation itself, which touches every key once a slot. No way round that was found: committees are
drawn afresh, and each needs its own sum, because each gets its own weight.

| way | µs a key | ms a slot |
| --- | --- | --- |
| one projective addition after another (from the cost of 8) | 0.63 | 250 |
| blst's bulk affine addition, 1,024 keys at a time | 0.34 | 136 |
| the same, a subtree of 160 at a time, as the totals need | 0.43 | 170 |
| eight lanes of AVX-512 IFMA, all subtrees sharing each inversion | 0.13 to 0.14 | 54 to 56 |

The last is `crates/bls/src/lanes`. It is field arithmetic of our own, which we would rather not have, but no library
that we know has it, and it saves a quarter of a node's CPU budget. It is kept narrow: public data only, ordinary
additions only, chosen at run time, with blst for every other processor and for any sum in which two points meet. Tests
hold it against blst. Colluders with opposite keys can force that fallback for their committee; it costs both ways' time.
**On a processor without IFMA, preparation takes the 170 ms.**
With it, a later run measured 0.11 µs a key, and 0.19 with shuffling and seating. The simulator charges 0.2.

Wrong guesses:
- That cache misses on the 38 MB table would dominate. With blst the arithmetic did. Only in the vector code does
  fetching and unpacking keys matter, at a quarter of the time, with prefetching three places ahead.
- That wider vectors would speed up the shuffle too. Compiled for AVX-512 it went from 24 ms to 22 ms, which was not
  worth a dependency. The branch-free portable loop stays.

## The key table
Validating 400,000 keys takes about half a minute (published: 0.066 ms each), so it is done once, with the proofs of
possession, and the table's SHA-256 is pinned in the network file. Opening it costs 29 ms, and its pages are shared by
all nodes on a machine. Development keys are made from a table of the generator's multiples rather than by constant-time
multiplication, since their secrets are public.
