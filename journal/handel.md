# Beside two real Handels

[Handel](https://github.com/Consensys/handel) is the best-known protocol for aggregating BLS signatures among thousands of nodes. Its nodes sit in a binary tree, and swap one aggregate for each level.
A model ran Sealcast at `622ec361` beside ConsenSys's Handel (*Go*, `bc3f6f8`) and Nimiq's (`29d28b269`), which was the stronger.

**With one committee, Nimiq's was about as fast, for a quarter of the CPU or less. With 64, Sealcast sent 10 to 27 times fewer bytes on 96 nodes, and Handel ran out of CPU.** Nothing here says who wins at thousands of nodes.

## Method

All figures are **measured,** on three seeds in turn. Each node is a process with a UDP socket and a delay queue, with the regions and round trips of `bench-32`, no loss and no limit on bandwidth. Silent nodes are dead.
The time runs from the vote until a node holds every live vote in all committees, and includes signing. Costs are for a node and round.

Both Handel protocols were unchanged. The drivers hold their code and are not kept, so **these runs cannot be repeated from this repository.** They favoured Handel:

- It used `blst`, which is about three times as fast as Go's own curve, and a node's keys were summed for free.
- One instance carried all committees, with one randomised pairing check. Nodes were numbered by region.
- Handel has no rule for stopping, so it was charged only until the last node was done. Left running for 1,900 ms, Nimiq's sent 2 to 16 times more.
- Nimiq's had timers of 50 ms and two peers an update, the best of seven trials. Go had its authors' settings for 4,000 nodes.

Sealcast was charged for its whole slot of 4 s, with encryption, seals, a synced signing record and HTTP. Loss, attackers and votes that are spread out were not tried.

## 96 nodes on 32 quiet cores

Seeds 4101 to 4103. Sealcast votes at one-third slot, or *early*, at 300 ms. Where the cores were over about 70% busy, the times also measure the machine.

| keys a node, committees | silent | system | p50, ms | p99 | two thirds, p50 | kB | packets | CPU, ms | cores busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 1 | none | Nimiq | 258 | 297 | 155 | 8.6 | 69 | 24 | 27 |
| | | Sealcast | 228 | 269 | 180 | 11.3 | 225 | 100 | 18 |
| | | early | 182 | 192 | 182 | 11.2 | 225 | 95 | 10 |
| | a quarter | Nimiq | 310 | 415 | 306 | 12.5 | 62 | 24 | 14 |
| | | Sealcast | 224 | 259 | 223 | 33.6 | 662 | 142 | 16 |
| | | early | 229 | 255 | 229 | 36.4 | 695 | 143 | 10 |
| 160, 64 | none | Nimiq | 1,330 | never | 1,105 | 2,760 | 2,527 | 566 | 99 |
| | | Sealcast | 593 | 770 | 368 | 101 | 540 | 363 | 69 |
| | | early | 619 | 1,243 | 542 | 88 | 429 | 314 | 66 |
| | a quarter | Nimiq | 739 | 949 | 667 | 1,238 | 1,049 | 333 | 94 |
| | | Sealcast | 637 | **1,066** | 368 | 120 | 622 | 344 | 49 |
| | | early | **1,309** | **1,597** | 614 | 126 | 809 | 418 | 47 |

*Never* means not within 1,900 ms, which was so in 12 of 576 samples. [`box-96-rounds`](../scenarios/box-96-rounds.toml) is Sealcast's side of this work.

## 16 to 64 nodes on two shared cores

The cores were the limit in most of these runs. We had wrongly expected two to carry 32 nodes.

- With one committee and up to 32 nodes, Nimiq's took an eighth to a half of the bytes, and a tenth to a fifth of the CPU. Go's was slower from 32 nodes on.
- With eight committees, Nimiq's was mostly faster, with under half of the CPU, and mostly sent more bytes.
- With 64 committees on 16 nodes, Sealcast sent 4 to 8 times fewer bytes, and took more CPU.
- **Early votes with silent nodes were the clearest loss.** Sealcast often waited for one-third slot: at 32 nodes its median was 1.1 to 1.5 s, against 0.3 to 0.4.
- From 16 to 64 nodes, Sealcast's healthy bytes stayed flat, and Handel's grew.

[yardsticks](yardsticks.md#a-published-figure) has Handel's published figure for 2,500 nodes.
