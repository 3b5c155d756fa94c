# The first version

The tag `v1` is commit `3aba8ec`. Its default is `flat`: every single and sealed batch goes to every node over
stock gossipsub, under the unseen-vote rule.

## Its figures (measured)

`cargo run --release -- devnet` at that commit: 8 operators and a builder, 2,048 validators, five scored slots of
4 s. One run, on a 32-core machine that was busy with builds (load 150).

| settle p50 | settle p99 | misses | sent | frames | CPU | signatures checked | resident |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 70 ms | 94 ms | 0 of 360 | 207 kB | 470 | 127 ms | 171 | 45 MB |

Costs are means for a node and slot. No promise was broken.

On `bench-32`, three runs on a quiet machine gave a settle p99 of 935 to 1,023 ms, 1.9 MB and 1.4 s of CPU, with no
miss ([yardsticks](yardsticks.md)). Those are of `ab26f19`, not of the tag: `flat` had by then been mended as below,
and shared code had changed too.

## What was wrong with it

At the tag, `flat` keeps promises 1, 2 and 4 under `small-faults` and `small-attacks`, but misses votes in the
one-way partition: 1 and 4 duties of 1,140 in two runs. [Repair beside gossipsub](flat-repair.md) has the causes
and the cure.

It cannot grow. Every node checks every batch, at 1.3 ms each, and is sent each message about six times.
