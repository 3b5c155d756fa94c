#!/usr/bin/env python3
"""Says where a run's misses were, and what those nodes were doing.

    misses.py FOLDER LACKS

FOLDER has the hosts' `census-*` and `phases-*` files. LACKS is the standard error of `LACKS=1 sealcast check`.
"""

import collections
import functools
import json
import lzma
import statistics
import sys
from pathlib import Path

from table import Json, hosts

MINIMUM = 0.2
CORES = 8


class Machines:
    """What the kernel's counters say of each slot's middle third."""

    def __init__(self, folder: Path) -> None:
        self.hosts = hosts(folder)
        self.of = {node: host for host in self.hosts for node in host["nodes"]}

    def share(self, node: int, slot: int, what: str) -> float:
        figures = self.of[node]["machine"][str(slot)]
        return float(sum(figures[what][2:4]) / sum(figures["at"][2:4]) / CORES)

    def cores(self, node: int, slot: int) -> float:
        """An equal share of what the hypervisor left."""
        return CORES * (1 - self.share(node, slot, "stolen")) / len(self.of[node]["nodes"])

    def is_starved(self, node: int, slot: int) -> bool:
        return self.share(node, slot, "idle") < 0.1


def stage(overdue: Json, deadline: float) -> str:
    if not overdue:
        return "never counted, or counted in time and not served"
    _, arrived, checking, *_ = overdue
    if arrived > deadline:
        return "came after the deadline"
    return "came in time, and waited for a check" if checking > deadline else "its check began in time, and ended late"


def main(folder: Path, lacks: Path) -> None:
    machines = Machines(folder)
    found: Json = {}
    for path in folder.rglob("phases-*.json.xz"):
        found |= json.loads(lzma.decompress(path.read_bytes()))["nodes"]
    run = json.loads(lzma.decompress(next(folder.rglob("run.json.xz")).read_bytes()))["run"]
    deadline, slots = run["chain"]["slot_ms"] * 2 / 3, list(map(int, machines.hosts[0]["machine"]))
    slow = {node for it in run["faults"] if "slow-cpu" in it["kind"] for node in it["nodes"]}
    census = {(it["node"], it["slot"]): it for host in machines.hosts for it in host["census"]}

    def calls_all(node: int, slot: int) -> bool:
        return sum(census.get((node, slot), {}).get("frames far-probes", [])) > 600

    @functools.cache
    def traits(node: int, slot: int) -> list[str]:
        cores = machines.cores(node, slot)
        return [
            name
            for name, holds in {
                "all": True,
                "under 0.2 core, by the hypervisor's share": cores < MINIMUM,
                "under 0.2 core, with a slow CPU counted as half": cores / (1 + (node in slow)) < MINIMUM,
                "machine lost over 30%": machines.share(node, slot, "stolen") > 0.3,
                "machine under 10% idle": machines.is_starved(node, slot),
                "slow CPU": node in slow,
                "troubled before the deadline": any(census.get((node, slot), {}).get("mode mending", [])[2:14]),
                "probed the whole roster": calls_all(node, slot),
                "on a machine where a node probed the whole roster": any(calls_all(it, slot) for it in machines.of[node]["nodes"]),
            }.items()
            if holds
        ]

    columns: dict[str, collections.Counter] = collections.defaultdict(collections.Counter)
    for node in machines.of:
        for slot in slots:
            columns["nodes' slots"].update(traits(node, slot))
    by_host: collections.Counter = collections.Counter()
    for line in lacks.read_text().splitlines():
        slot, is_late, node, committee, _ = map(int, line.split()[1:]) if line.startswith("LACK") else [-1] * 5
        if slot in slots:
            column = columns["late votes lost" if is_late else "misses"]
            column.update(traits(node, slot))
            if not is_late:
                overdue = found[str(node)].get(str(slot), {}).get("overdue", {}).get(str(committee))
                where = "starved" if machines.is_starved(node, slot) else "other"
                column[f"{where} machine: {stage(overdue, deadline)}"] += 1
                by_host[machines.of[node]["host"]] += 1
    print("| |", " | ".join(columns), "|\n|" + " --- |" * (len(columns) + 1))
    for name in sorted({name for it in columns.values() for name in it}):
        print(f"| {name} |", " | ".join(f"{it[name]:,}" if name in it else "" for it in columns.values()), "|")
    stolen = {
        host["host"]: 100 * statistics.mean(machines.share(host["nodes"][0], it, "stolen") for it in slots)
        for host in machines.hosts
    }
    ranked = sorted(stolen.values())
    print(f"\nThe hypervisor took {statistics.median(ranked):.0f}% of the median machine.", end=" ")
    print("Of the worst twelve:", ", ".join(f"{it:.0f}" for it in ranked[-12:]) + ".")
    worst = ", ".join(f"{count:,} ({stolen[host]:.0f}%)" for host, count in by_host.most_common(8))
    print(f"The machines with most misses, and what it took of them: {worst}.")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:])) if len(sys.argv) == 3 else sys.exit(__doc__)
