# Larchmont on real machines

Can 400,000 validators on 2,500 nodes vote in every slot of 4 s, or of 2 s? Every figure here is **measured**, on real
processes with real signatures, sockets and disks, and with the scenario's delays. Every run is listed.

## The answer

**4 s works on a healthy day with 0.4 of a core for each node, and only just. Under faults it does not, and nor does 2 s.**
Counting, forwarding and signing held in every judged run of the grid. What failed was delivery, and with it late votes.

| `larchmont` whole, the last six healthy runs | target | measured | |
| --- | --- | --- | --- |
| machines | 1,000 of one core | 333 of three cores | **not met**: as many cores, fewer machines |
| no promise broken in ten slots | every run | three runs of six | **not met** |
| settle p99 | 800 ms | 714, 789, 800, 802, 841 and 874 ms | **not met** with default settings; the two lowest had `least_lag_ms = 500` |
| sent, for each node and slot | 800 kB | 184 to 227 kB | met |
| CPU, for each node and slot | 450 ms | 563 to 610 ms | **not met** |
| a node's own memory | 150 MB | 107 MB; at most 114 MB as a host's mean, and 137 MB under faults | met |
| all hosts' summaries | 48 MiB | 15 MiB | met when healthy, **not** in a collapse |
| machines losing power, paused and cut off | no promise broken | 616,259 misses of 2,956,160 | **not met** |

Own memory leaves out the program and the key table, which a host's nodes share. With them, the reports' `rss_mb` is 164 MB.

**Since then** the checks have become cheaper ([node-cpu](node-cpu.md)) and repair lighter ([repair-at-scale](repair-at-scale.md)). The machine time that was left paid for one run of the final
code, `9b6d9d6`, at the same 0.4 of a core a node: 360 nodes and 57,600 validators on 18 machines of 8 cores, with AVX-512 IFMA. It kept every promise over ten slots, with settle
p50 220 ms, p99 285 ms and at most 339 ms, and 118 kB, 173 ms of CPU and 81 MB a node. That is a seventh of the size, so it does not replace the runs below.

## The machines

Virtual machines with AMD EPYC cores that have AVX-512 IFMA, 4 GiB a core, and Linux 7.3: first 16 of eight cores, then 334 of three.
One of those lost its network in the first run, and was left out after it.

- Their traffic goes through tunnels in user space, which run **on the same cores and at a higher priority**. With the time that
  the hypervisor took, we estimate that a frame cost 0.3 ms outside the node, and 0.15 ms in it.
- They are not alike, and not ours alone. In one run a node's CPU time ranged from 350 to 820 ms between hosts, and one host lost 41%
  of its time to the hypervisor when the mean was 4%.
- The CPU figure includes the lab's recorder, about 40 ms, and its shaping of the links.

We meant to debug on these and then move to 1,000 machines of one core. But starting 334 took 12 minutes and a quarter of our budget, and the
first run collapsed. We could either mend that against real machines or start new ones, and chose to mend it. So **one-core machines
were never tried**. They would probably do worse, since three cores even out their nodes' bursts.
The first visit took 18 core-hours, and the second 781, of which 196 were its start.

## Every run

Ten scored slots after three of warm-up, seed 1 and default settings, unless the row says otherwise. Smaller networks are `larchmont` with 160
validators a node, and all have 8 builders besides. Bytes and CPU are for each node and slot. The reports are in
[results/real](results/real), by number.

| | nodes | commit | what | settle p50 / p99 / max, ms | kB | CPU ms | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | **16 x 8 cores** | | | | | | |
| 1 | 64 | fb9c17a | | 136 / 325 / 712 | 91 | 175 | passed |
| 2 | 250 | fb9c17a | | 214 / 308 / 339 | 128 | 220 | passed |
| 3 | 250 | fb9c17a | faults, 15 slots | 228 / 839 / 1,462 | 142 | 246 | 33 misses |
| 4 | 250 | fb9c17a | 2 s | 226 / 330 / 424 | 147 | 244 | passed |
| 5 | 250 | fb9c17a | `subnets`, 3 slots | never | 4,208 | 1,448 | 42,096 misses; 67% at the slot's end |
| | **333 x 3 cores** | | | | | | |
| 6 | 2,500 | 407c623 | | not judged | 1,250 | 830 | collapse: 69% of the votes at the deadline |
| 7 | 1,250 | 3c6ea8b | | 291 / 432 / 678 | 228 | 488 | passed |
| 8 | 2,500 | 8686ec4 | first lag, 2 slots | not judged | 470 | 730 | 97%, and some nodes far behind |
| 9 | 2,500 | 8686ec4 | 700 ms of lag, slower waves, 2 slots | not judged | 420 | 700 | 96%: no better |
| 10 | 2,500 | 8686ec4 | as 8 | 862 / 2,090 / never | 587 | 792 | 61,116 misses; 10 late votes lost |
| 11 | 2,500 | cfed5a1 | split waves | 694 / 1,846 / never | 340 | 682 | 48,292 misses |
| 12 | 2,500 | cfed5a1 | `least_lag_ms = 500` | 560 / **714** / 847 | 184 | 563 | **passed** |
| 13 | 2,500 | aabef27+ | | 611 / 802 / 1,329 | 227 | 597 | **passed** |
| 14 | 2,500 | aabef27+ | seed 2 | 608 / 800 / 1,306 | 227 | 596 | 8 late votes lost in the first warm-up slot |
| 15 | 2,500 | aabef27+ | faults, 19 slots | 716 / never / never | 356 | 694 | 616,259 misses; lateness broken 835 times |
| 16 | 2,500 | 8975a6c | `least_lag_ms = 500`, seed 2 | 568 / 789 / 1,541 | 191 | 580 | 13 misses, at one node |
| 17 | 2,500 | 8975a6c | | 604 / 874 / 1,349 | 210 | 610 | **passed** |
| 18 | 1,250 | 8975a6c | faults, 19 slots | 324 / 1,298 / never | 274 | 568 | 21,435 misses |
| 19 | 2,500 | ce73924 | 2 s | not judged | 300 | 487 | collapse: 26% at the deadline |
| 20 | 1,250 | ce73924 | 2 s | 371 / 639 / never | 258 | 506 | 1,678 misses |
| 21 | 2,500 | ce73924 | seed 3 | 607 / 841 / 2,299 | 213 | 594 | 397 misses, on one host; 5 late votes lost in the first warm-up slot |
| 22 | 2,500 | ce73924 | `subnets`, 2 slots | not judged | 2,300 | 1,050 | 0.5% at the deadline |

Runs 8 to 10 had the change of 8686ec4 before it was rebased. "aabef27+" adds 8975a6c's change, with 45 ms for `QUICK_JOB`.
For a run that was not judged we did not collect the summaries, and its figures are from the launchers' own lines (of 232 to 329 hosts). There, all
timely votes would be about 97.5%. `subnets` was starved of CPU at both sizes, so its rows show what it needs, and not how well it can do.
It also breaks counting and forwarding by design: see [yardsticks](yardsticks.md).

## What the runs showed

### Repair fed itself (run 6)

Nothing smaller had hinted at it, and nor had the simulator, whose frames were too cheap. The first wave came about 400 ms late. Sources then
turned to stand-ins, digests differed, and a node sent up to 1,200 requests in 250 ms and answered nearly as many. That took the core from the
checker, which finished one job in 500 ms while the merges that would have ended the repair sat in its queue. The cores stayed full for all 13 slots.

1. **A lag** (runs 8 to 10). A node times its own signature jobs, and when they are slow it puts repair off and spaces its waves. That
   ended the collapse but not the misses. More lag and slower waves did not help, which showed that the timers were not the whole cause.
2. **Slow replies are not lost links** (run 11). With the frames' real cost put in, the simulator found the rest: 70 ms after a roll call, slow replies
   made every node think that it was cut off, and offer everything to everyone. With that mended, and a row's two mergers splitting their
   peers, a good slot fell from 1,500 frames to 500.
3. **The lag must outlast its cause** (runs 13 on). We first remembered the slowest job of four slots, and run 11 collapsed in slots 0, 4 and 8 and
   stumbled in 12. The slowest job takes 220 to 360 ms in a collapse, but 40 to 120 ms once the lag has cured it. Now the lag falls by 2% a slot, and fast
   only when jobs are quick.

The price is time: the median is 600 ms, against 291 ms with half the nodes on the same cores.

### Still open

- **The first slot collapses**, because the lag is learnt from a collapse. That lost a few late votes in runs 14 and 21, and failed them.
  `least_lag_ms = 500` avoids it, and gave the two best p99. Set it where several nodes share a core.
- **There is no room for a slow host.** The only host that served less than the others in run 21 was the one that lost 41% of its time. Run 16's misses were on a host that
  lost about 30% in that slot. Sharing a machine is no excuse under [the promises](../docs/promises.md), so both runs failed.
- **CPU.** In a profile of run 9, a node-slot took 330 ms in the checker, 183 ms on the network thread, 145 ms preparing the next slot's committees,
  40 ms in the recorder and 34 ms in the signer. The tunnels took 150 ms more. Preparing begins at 0.55 slot, when slow waves are still
  arriving. We did not try moving it.

### Faults from outside (runs 3, 15 and 18)

Each fault took a tenth of the machines, drawn without regard to rows, and was aimed at 0.3 slot. Power came back after about 3 s, with unsynced writes gone.
A pause lasted one slot, and a partition three. (In run 3 they took one, one and two machines of 16, and the partition lasted two slots.) Orders took up to 6 s to reach all
of 334 machines, so those faults began at no one moment, and run 15's loss of power came a second late. The checker was given each whole span.

| misses | 250 nodes, 0.5 core each | 1,250 nodes, 0.8 core | 2,500 nodes, 0.4 core |
| --- | --- | --- | --- |
| power lost, and the restart | 0 | 0 | 149,624 |
| pause, and waking | 0 | 12,405 | 71,229 |
| partition, and healing | 33 | 9,030 | 395,390 |

Run 15 had 16 more in a slot between faults. The network was whole again within two slots of each fault's end, no signer signed twice, and no honest node was banned.

- At 250 nodes the misses were on the small side, in the slot of the cut; those that we traced were 2 to 11 ms late. Its nodes had few links left, so votes took several hops of offer, request and answer.
- At 2,500 nodes repair needs CPU that these machines did not have. The small side's host that we looked at stayed at 1,000 kB and 950 ms a slot, and held 1 to 4% of all
  votes where its side had about a tenth. Healing was worst of all, probably because every lost link is dialled again at once.
- At 1,250 nodes the cores had room and the small side still missed, so CPU is not the only cause. **This is not mended.**
  The misses on waking may be the checker's harshness: the ones that it shows are late votes of the woken nodes, which count as owed only because summaries gave up detail.

The protocol was changed after runs 15 and 18, but not for their sake, and they were not repeated.

### The harness

Links, clocks and restarts needed no mending. Some 170,000 links opened in 14 s. Hosts wrote their summaries within 20 s of a healthy run's end, and judging
them all took 3 to 10 s on 32 cores. Two things fall short:

- At full size every host [gives up detail](../docs/records.md#many-hosts) to fit its share. That only makes verdicts harsher, and settle times may be upper bounds.
- In a collapse even that is not enough. A host's summary took 290 kB in run 6 and 1.5 MB in run 19, where its share is 139 kB.
  The 19 slots of run 15 took 77 MiB, within their share of 84.

## On your own hosts

Copy the release binary, `scenarios/` and a key table to hosts whose clocks agree, and list the hosts in `hosts.txt`. [devnet.md](../docs/devnet.md#many-hosts) has the details.

```bash
sealcast network table --interop 400000 keys.table        # once
START=$(( $(date +%s) + 90 ))                             # once: the same on every host

# On host number I. After a loss of power, run the same line again.
sealcast devnet scenarios/larchmont.toml --hosts hosts.txt --host-index $I --start $START --link-seconds 14 \
    --key-table keys.table --out out --data /scratch/run --records records

# With each host's out/summary.bin in a folder of its own:
sealcast check host-*/
```

| for | add |
| --- | --- |
| runs 12 and 16 | `--set protocol.least_lag_ms=500` |
| a smaller network | `--set operators.nodes=250 --set chain.validators=40000`, and a table of 40,000 keys |
| `subnets` | `--strategy subnets --slots 3` |
| 2 s | `scenarios/larchmont-2s.toml` |
| faults | `--slots 19`. Cut power at `START` + 17.2 s, pause at 41.2 s and partition at 57.2 s. Give the true times to `sealcast check` with [`--faults`](../docs/records.md#many-hosts) |
