"""Step 5: prints the tables, as Markdown."""

import collections
import json
import math
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from .common import JOBS, PHASES, Json, collected, quantile
from .phases import Network
from .sampling import THREADS
from .ways import Part, parts_of

# A machine counts as stalled while its hypervisor takes this share of its time.
STALLED = 0.3
# And as starved if its cores are idle for less than this share of the run.
STARVED = 0.1


def show(title: str, heads: Sequence[str], rows: Iterable[Sequence[Any]]) -> None:
    def cell(it: Any) -> str:
        return str(it) if isinstance(it, str) else "never" if it == math.inf else f"{round(it):,}"

    print(f"\n**{title}**\n")
    for row in (heads, ["---"] * len(heads), *rows):
        print("|", " | ".join(map(cell, row)), "|")


def show_slots(network: Network) -> None:
    rows = []
    for (slot, job), done in sorted(network.jobs.items(), key=lambda it: list(JOBS).index(it[0][1])):
        begins = network.begins(slot, job)
        half, most, last = (
            quantile((it["checked"] for it in done.values()), share) - begins for share in (0.5, 0.9, 1)
        )
        limit, short = network.limit(slot, job) - begins, sum(it.get("short", 0) for it in done.values())
        rows.append(
            [
                job,
                slot - network.slots[0],
                begins,
                limit,
                half,
                most,
                last,
                f"{most / limit:.1f}" if most < math.inf else "",
                "" if JOBS[job].share < 1 else short,
            ]
        )
    show(
        "Each job: ms from its beginning",
        ["job", "slot", "begins at", "limit", "half", "90%", "last", "90% over limit", "short when due"],
        rows,
    )


def show_phases(network: Network, slots: list[int]) -> None:
    rows: list[list[Any]] = []
    for job in JOBS:
        jobs = [
            (network.begins(slot, job), network.jobs[slot, job].values())
            for slot in slots
            if (slot, job) in network.jobs
        ]
        for phase in PHASES:
            ends = [times for begins, done in jobs if (times := [it[phase] - begins for it in done if phase in it])]
            if ends:
                middles = [statistics.median(quantile(it, share) for it in ends) for share in (0.5, 0.9, 1)]
                rows.append([job, phase, *middles, max(map(max, ends))])
    show(
        "Phases: ms from the job's beginning, in the median slot",
        ["job", "phase", "half", "90%", "last", "last in any slot"],
        rows,
    )
    signing = [
        it["signing"]
        for (slot, _), done in network.jobs.items()
        if slot in slots
        for it in done.values()
        if "signing" in it
    ]
    print(
        f"\nOne request to sign took {quantile(signing, 0.5):.0f} ms as a rule, "
        f"and {quantile(signing, 0.99):.0f} at the slowest 1%."
    )
    costs = [it["cost"] for slot in slots for it in network.by_slot[slot].values() if it["cost"]]
    cpu, frames, sent, checked = (
        statistics.mean(it[key] for it in costs)
        for key in ("cpu_us", "frames_sent", "bytes_sent", "signatures_checked")
    )
    print(
        f"A node's slot cost {cpu / 1000:.0f} ms of CPU, {frames:.0f} frames, "
        f"{sent / 1000:.0f} kB and {checked:.0f} signatures checked."
    )


def show_machines(spent: list[Json], slots: list[int]) -> None:
    columns = {}
    for job in (*JOBS, "whole slot"):
        if windows := [host[key] for host in spent for slot in slots if (key := f"{slot} {job}") in host]:
            total = {name: sum(it[name] for it in windows) for name in windows[0]}
            ran = {f"running: {it}": total[f"{it} ran"] for it in THREADS} | {
                f"running: {it}": total[it] for it in ("launcher", "sampler")
            }
            rest = {
                "waiting for a disk": total["iowait"],
                "stolen by the hypervisor": total["stolen"],
                "idle": total["idle"],
            }
            cores = (
                ran
                | {"outside the nodes: kernel and tunnels": total["cores"] - sum(ran.values()) - sum(rest.values())}
                | rest
            )
            columns[job] = {f"cores {name}": f"{100 * ms / total['cores']:.1f}" for name, ms in cores.items()}
            columns[job] |= {
                f"a node's {it}: running; waiting for a core": "; ".join(
                    f"{100 * total[f'{it} {what}'] / total['nodes']:.1f}" for what in ("ran", "waited")
                )
                for it in THREADS[:5]
            }
    show(
        "Machines: % of the time from the job's beginning to its 90%",
        ["", *columns],
        ([name, *(it[name] for it in columns.values())] for name in columns["whole slot"]),
    )


def show_load(network: Network, hosts: list[Json]) -> None:
    """How unevenly the cores were used: from machine to machine, and through the slot."""

    def share(some: list[Json], window: str, name: str) -> float:
        spent = [
            it[key]
            for it in (host["spent"] for host in some)
            for slot in network.slots
            if (key := f"{slot} {window}") in it
        ]
        return sum(it[name] for it in spent) / sum(it["cores"] for it in spent) if spent else math.nan

    stolen = [100 * share([it], "whole slot", "stolen") for it in hosts]
    starved = {it["host"] for it in hosts if share([it], "whole slot", "idle") < STARVED}
    print(
        f"\nThe hypervisor took {quantile(stolen, 0.5):.0f}% of the median machine, and {max(stolen):.0f}% of the worst."
    )
    print(f"Starved machines, which were idle for under {STARVED:.0%} of the time: {len(starved)} of {len(hosts)}.")
    rows = []
    for job in JOBS:
        orders = {slot: list(done) for (slot, name), done in network.jobs.items() if name == job}
        if tail := [(slot, node) for slot, order in orders.items() for node in order[math.ceil(0.9 * len(order)) :]]:
            faults = {slot: network.faults(slot) for slot in network.slots}
            on_starved = sum(network.nodes[node]["host"] in starved for _, node in tail)
            slow = sum("slow-cpu" in faults[slot][node] for slot, node in tail)
            never = sum(network.jobs[slot, job][node]["checked"] == math.inf for slot, node in tail)
            rows.append([job, *(100 * it / len(tail) for it in (on_starved, slow, never))])
    show("Who the last 10% were: % of them", ["job", "on a starved machine", "with a slow CPU", "never finished"], rows)
    names = ("checker ran", "network ran", "signer ran", "calendar ran", "stolen", "idle")
    tenths = [
        [it * network.slot_ms / 10, *(100 * share(hosts, f"tenth {it}", name) for name in names)] for it in range(10)
    ]
    if tenths := [row for row in tenths if not math.isnan(row[1])]:
        show("Through the slot: % of the cores", ["from, ms", *(it.removesuffix(" ran") for it in names)], tenths)


def show_ways(network: Network, ways: list[tuple[Json, list[Part]]]) -> None:
    means: dict[str, collections.Counter] = {}
    for job in JOBS:
        for tail in (False, True):
            if chosen := [parts for way, parts in ways if (way["job"], way["tail"]) == (job, tail)]:
                mean = means[f"{job}, {'last 10%' if tail else 'to 90%'} ({len(chosen)} ways)"] = collections.Counter()
                for part in (part for parts in chosen for part in parts):
                    for name in ((part.stage, part.what), ("all stages", part.what), ("all stages", "all")):
                        mean[name] += part.ms / len(chosen)
    stages = ("signing", "original", "cell", "total", "repair", "all stages")
    names = sorted(
        dict.fromkeys(name for mean in means.values() for name in mean),
        key=lambda it: (stages.index(it[0]), it[1] == "all"),
    )
    rows = [[*name, *(mean[name] for mean in means.values())] for name in names]
    if means:
        show(
            "The way of the vote that came last: mean ms",
            ["stage", "part", *means],
            (row for row in rows if max(row[2:]) >= 1.5),
        )

    causes: dict[str, collections.Counter] = collections.defaultdict(collections.Counter)
    for way, parts in ways:
        if way["tail"]:
            usual = next(
                (mean for name, mean in means.items() if name.startswith(f"{way['job']}, to")), collections.Counter()
            )
            part = max(parts, key=lambda it: it.ms - usual[it.stage, it.what])
            causes[f"{part.stage}: {part.what}{condition(network, way['slot'], part)}"][way["job"]] += 1
    totals = sum(causes.values(), collections.Counter())
    rows = [
        [name, *(100 * it[job] / totals[job] for job in totals)]
        for name, it in sorted(causes.items(), key=lambda it: -it[1].total())
    ]
    if totals:
        show(
            "Why the last 10% were last: % of their ways, by the part that most exceeded the usual",
            ["part", *totals],
            (row for row in rows if max(row[1:]) >= 2),
        )


def condition(network: Network, slot: int, part: Part) -> str:
    """What was wrong with the node at which this part was spent, if that can have lengthened it."""
    faults = network.faults(slot)[part.node]
    if part.what == "distance":
        return ""
    if part.what.startswith("disk") and "slow-disk" in faults:
        return ", with a slow disk"
    if "slow-cpu" in faults:
        return ", with a slow CPU"
    if part.stolen >= STALLED:
        return ", on a stalled machine"
    if part.what.startswith("held") and "clock-skew" in faults:
        return ", with a wrong clock"
    return ", of 1,000 keys or more" if part.stage == "signing" and network.nodes[part.node]["keys"] >= 1000 else ""


def table(picks: Path, folder: Path) -> None:
    network, picked = Network(folder), json.loads(picks.read_text())["ways"]
    hosts = collected(folder, "ways-*.json.xz", "trace")
    all_hops = {key: hop for host in hosts for key, hop in host["hops"].items()}
    ways = [(way, parts) for way in picked if (parts := parts_of(network, all_hops, way))]
    print(f"## {network.described['scenario']}, seed {network.described['seed']}\n")
    print(
        f"{len(network.nodes):,} nodes and {network.chain['validators']:,} validators. "
        f"Of {max(1, len(network.described['hosts']))} machines, "
        f"{network.hosts} with {network.cores:,} cores gave their phases and {len(hosts)} their ways.\n"
        f"Of {len(picked):,} ways, {len(ways):,} could be followed to their signers."
    )
    if early := sum(it["too early"] for nodes in network.by_slot.values() for it in nodes.values()):
        print(
            f"**{early:,} messages were counted before the plan asks for their votes,** "
            "so seats or clocks may be wrong."
        )
    show_slots(network)
    show_load(network, hosts)
    groups = collections.defaultdict(list)
    for place, slot in enumerate(network.slots):
        is_special = any(it["at"] <= place < it["at"] + it["for"] for it in network.scenario.get("phase", []))
        groups[f"Slot {place}" if is_special else "Ordinary slots"].append(slot)
    for name, slots in groups.items():
        print(f"\n### {name}")
        show_phases(network, slots)
        show_machines([host["spent"] for host in hosts], slots)
        show_ways(network, [it for it in ways if it[0]["slot"] in slots])
    rows = []
    for way, parts in {it["slot"]: (it, parts) for it, parts in ways if it["job"] == "all owed"}.values():
        longest = [it for it in parts if it in sorted(parts, key=lambda it: -it.ms)[:3]]
        told = "; ".join(
            f"{it.stage}: {it.what} {it.ms:.0f} (node {it.node}{condition(network, way['slot'], it)})" for it in longest
        )
        rows.append([way["slot"] - network.slots[0], str(way["node"]), sum(it.ms for it in parts), told])
    if rows:
        print("\n### The very last")
        show(
            "The last traced node to count all owed votes, and the longest parts of its way",
            ["slot", "node", "ms", "parts"],
            rows,
        )
