#!/usr/bin/env python3
"""Adds up the hosts' figures, wherever they lie under a folder, and prints a line for each run."""

import argparse
import json
from collections import defaultdict
from functools import reduce
from itertools import permutations
from operator import add
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--one-machine", action="store_true", help="the hosts all measured the same cores")
args = parser.parse_args()

runs = defaultdict(dict)
for path in args.folder.rglob("*.json"):
    begin, candidate, case, index = path.stem.split(".")
    runs[begin, candidate, case][int(index)] = json.loads(path.read_text() or "null")


def quantiles(micros, expected, shares):
    """In milliseconds, of all that were expected: what never came counts as slowest."""
    micros = sorted(micros)
    ranks = (int((expected - 1) * share) for share in shares)
    return " / ".join(f"{micros[rank] / 1000:.1f}" if 0 <= rank < len(micros) else "never" for rank in ranks)


def between_hosts(hosts):
    """The delays, with the clocks' difference taken out as NTP does, and the largest such difference."""
    delays, worst = [], 0
    for one, other in permutations(hosts, 2):
        there, back = hosts[one]["delays_us_by_host"][other], hosts[other]["delays_us_by_host"][one]
        offset = (min(there, default=0) - min(back, default=0)) / 2
        delays += [delay - offset for delay in there]
        worst = max(worst, offset)
    return delays, worst


for (_, candidate, case), hosts in sorted(runs.items()):
    print(f"{candidate:9} {case:8}", end=" ")
    if None in hosts.values():
        print("failed")
        continue
    total = {name: reduce(add, (host[name] for host in hosts.values())) for name in hosts[0]}
    delays, offset = between_hosts(hosts)
    if total["probed"]:
        first = quantiles(total["first_probe_us"], total["probed"], (0.5, 1))
        print(f"first frame ms, median / last: {first}; {total['stale']} stale; clocks within {offset / 1000:.0f} ms")
        continue
    sent, arrived = total["sent"], sum(map(len, total["delays_us_by_host"]))
    machine = total["machine_us"] / (len(hosts) if args.one_machine else 1)
    print(
        f"{sent} frames, {1 - arrived / sent:.2%} lost;"
        f" us a frame: process {total['process_us'] / sent:.1f}, machine {machine / sent:.1f};"
        f" ms p50 / p99 / p99.9 / max: {quantiles(delays, len(delays), (0.5, 0.99, 0.999, 1))}"
    )
