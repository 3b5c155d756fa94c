#!/usr/bin/env python3
"""Prints runs' censuses side by side.

    table.py NAME=PATH:FIRST-LAST...

PATH is a simulation's standard error, or a folder with the hosts' `census-*.json.xz`. Slots count from the warm-up's first.
"""

import collections
import json
import lzma
import sys
from pathlib import Path
from typing import Any

Json = Any


def hosts(folder: Path) -> list[Json]:
    return [json.loads(lzma.decompress(it.read_bytes())) for it in folder.rglob("census-*.json.xz")]


def lines(path: Path) -> list[Json]:
    if path.is_dir():
        return [it for host in hosts(path) for it in host["census"]]
    return [json.loads(it[7:]) for it in path.read_text().splitlines() if it.startswith("CENSUS {")]


def means(census: list[Json]) -> dict[str, float]:
    """For a node's slot: counts are sums, a mode that is on or off is a percentage, and any other is its most.

    Modes leave out the slot's first tenth, which may still show the slot before.
    """
    sums: dict[str, float] = collections.defaultdict(float)
    for line in census:
        sums["mode probed-everyone"] += 100 * (sum(line.get("frames far-probes", [])) > 600)
        for name, figure in line.items():
            if name.startswith("mode"):
                is_number = name.endswith(("-ms", "-us", "-ticks", "silent", "live", "slow", "shunned"))
                sums[name] += max(figure[2:]) * (1 if is_number else 100)
            elif name.startswith("bytes"):
                for key in (name.replace("bytes", "kB"), "kB all"):
                    sums[key] += figure / 1000
            elif " " in name:
                sums[name] += (total := sum(figure) if isinstance(figure, list) else figure)
                if name.startswith(("frames", "checks")) and name != "checks jobs":
                    sums[f"{name.split()[0]} all"] += total
    return {name: total / len(census) for name, total in sums.items()}


def show(columns: dict[str, dict[str, float]]) -> None:
    print("| |", " | ".join(columns), "|\n|" + " --- |" * (len(columns) + 1))
    for name in sorted({name for it in columns.values() for name in it}):
        if max(figures := [it.get(name, 0) for it in columns.values()]) >= 0.5:
            print(f"| {name} |", " | ".join(f"{it:,.0f}" for it in figures), "|")


def main() -> None:
    columns = {}
    for argument in sys.argv[1:]:
        name, place = argument.split("=")
        path, slots = place.split(":")
        first, last = map(int, slots.split("-"))
        columns[name] = means([it for it in lines(Path(path)) if first <= it["slot"] <= last])
    show(columns) if columns else sys.exit(__doc__)


if __name__ == "__main__":
    main()
