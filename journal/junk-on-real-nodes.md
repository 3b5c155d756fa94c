# Why real nodes missed under `forge` with `junk`, and simulated ones did not

On real processes `box-128-attacks` had 117 to 991 misses, most in the first slot of `junk`. The simulator had none there. We expected a price that was too low: bisection, decoding, or a full socket.
**It was none of those.** A few bad requests set off the protocol's own alarm, and the simulator had been given twice the CPU.

## Finding it on five cores

Twenty real nodes with the same load for each did not miss: a victim soon bans all four attackers. So we ran all 130 on five cores, with every process's clocks and timeouts slowed five times by a preloaded library.
That is like 25 cores, but a lone thread runs five times too fast. It gave 380 misses in that slot, with 1,546 frames and 490 kB a node (measured, one run, AVX2 only).

A profile showed nothing new: the checker took half of the time, in ordinary arithmetic. The nodes' traces showed this chain:

1. `junk` asks for 16 scattered seats. No sum fits that, so the answer is *stuck*.
2. Three stuck subtrees raise the alarm. Originals go to eight witnesses, and mergers fetch pieces: 12,000 batches were forwarded in 200 ms.
3. The machine is full, probes go unanswered, and the slot becomes *troubled*.
4. In trouble, a request for part of a batch has its signer split it. Signers made 3,500 singles, and each was asked for, sent and checked many times.

| the first slot of `junk`, seed 1 | misses | frames | kB |
| --- | --- | --- | --- |
| measured | 380 | 1,546 | 490 |
| measured, if stuck votes raise no alarm | 3 | | 254 |
| simulated on 32 shared cores, before the mends below | 0 | 829 | 188 |
| the same on 25 | 382 | 1,191 | 292 |
| on 32, after them | 18 | 1,128 | 285 |
| and no batch is split on request | 0 | 1,044 | 233 |
| or stuck votes raise no alarm | 0 | 506 | 100 |
| or an asker that wants more than it did before gets no more cuts | 0 | 557 | 105 |

These are single runs of the core as it was then, and the outcome turns on the seed: on 25 cores, seeds 2 to 6 had no miss.

Two more real runs had the core partway through its next rework, while other work made the processor half as slow again. Slowed five times, a node had about 60% of the box's CPU, and **8,988 samples missed**.
Slowed eight times it had about as much as on the box, and none did, at 1,413 frames and 381 kB where the simulator has 859 and 199. So there is little room, and the box itself was not run again.

## What the simulator had wrong

- **We compared it at the wrong size.** The scenario gives each node half a core, and the box has a quarter. With `--machines 1x32` it misses under `censor` and `overlap` too.
- **Half of the broken frames are not sealed.** A real node drops those and blames nobody. The simulator banned their sender, so its floods ended twice as soon.
- **Attackers' own work was free.** A real forger spends about 280 ms a slot more than an honest node, most of it on signing, and 26 of them share the box with their victims. On shared machines that is now charged.

**The half split of `box-128-faults`** seems to be only the first of these. On 32 shared cores the simulator's slowest sample in the split's first slot is 1,267 to 1,327 ms, of the 1,333 allowed (three seeds).
One slowed real run had no miss there and 357 when the split healed, where the simulator has 71. Other work made its processor half as slow again, so we did not reproduce the miss at the split's start.

The simulator still sends fewer bytes than real nodes do in such a storm. Trust it for whether, and not for how much.

```bash
sealcast sim scenarios/box-128-attacks.toml --machines 1x32
```
