#!/usr/bin/env python3
"""Repeats the simulated studies in docs/performance.md and journal/{trade-offs,scaling}.md, and prints a table for each.

Needs `cargo build --release`. Each study takes some ten minutes on 32 shared cores, and
the largest run needs about 40 GB. `scaling --plot FILE` also draws journal/results/scaling.svg.
"""

import argparse
import concurrent.futures
import json
import math
import pathlib
import subprocess
import tempfile

ROOT = pathlib.Path(__file__).resolve().parent.parent
COLUMNS = ["run", "settle p50", "p99", "quorum p50", "kB", "CPU ms", "signatures", "frames"]
COLUMNS += ["busiest kB", "busiest CPU ms", "misses", "of", "also broken"]
SINGLES = ["votes.unsealed=1.0", "votes.unsealed_max=1000000"]
HARVEST = ['attack=[{kind="harvest",at=0,for=3,nodes={share=0.1},per_second=500,k=20}]']


def size(nodes, slots):
    """160 validators a node, as in larchmont, for as long as a committee stays under its limit."""
    validators = min(nodes * 160, 1_000_000)
    return [f"operators.nodes={nodes}", f"chain.validators={validators}", f"slots={slots}", "warmup_slots=1"]


def slot_of(ms):
    """Votes are asked for at the same shares of the slot as in larchmont."""
    usual, late = ([round(at * ms / 4000) for at in times] for times in ([300, 1250], [1400, 4400]))
    return [f"chain.slot_ms={ms}", f"votes.release_ms={usual}", f"votes.late.release_ms={late}"]


def baseline():
    """Every public scenario. Those that would take hours are cut, and their names say how."""
    whole = ["larchmont", "bench-32", "box-128"] + [f"box-128-{it}" for it in "burst thin faults attacks siege".split()]
    runs = [(f"`{name}`", name, []) for name in whole]
    for name in ("-2s", "-burst", "-early"):
        runs.append((f"`larchmont{name}`, 1+2 slots", f"larchmont{name}", ["warmup_slots=1", "slots=2"]))
    for name in ("-day", "-day-index", "-outage", "-faults", "-attacks"):
        smaller = ["operators.nodes=500", "chain.validators=80000"]
        runs.append((f"`larchmont{name}`, 500 nodes", f"larchmont{name}", smaller))
    fewer_nodes = ["operators.nodes=1280", "warmup_slots=1", "slots=1"]
    return runs + [("`million`, 1,280 nodes, 1+1 slots", "million", fewer_nodes)]


def trade_offs():
    ordinary = {
        "default": [],
        "announce none": ["protocol.announce_up_to=0"],
        "announce all": ["protocol.announce_up_to=100000"],
        "singles only": SINGLES,
        "batches of 10 or more": ["protocol.min_batch=10"],
        "3 mergers": ["protocol.mergers=3"],
        "rows of 32": ["protocol.row_size=32"],
        "rows of 128": ["protocol.row_size=128"],
        "homes by index": ['chain.homes="index"'],
        "harvest": HARVEST,
        "harvest, singles only": HARVEST + SINGLES,
    }
    runs = [(name, "larchmont", sets) for name, sets in ordinary.items()]
    runs += [(f"burst: {name}", "larchmont-burst", ordinary[name]) for name in list(ordinary)[:4]]
    return [(name, scenario, size(1280, 3) + sets) for name, scenario, sets in runs]


def slots():
    healthy = [(f"healthy {ms}", "larchmont", size(2500, 2) + slot_of(ms)) for ms in (2000, 1600, 1400, 1200)]
    faults = [(f"faults {ms}", "larchmont-faults", size(500, 28) + slot_of(ms)) for ms in (5000, 4000, 3500, 3000)]
    return healthy + faults


def scaling():
    sizes = (250, 500, 1280, 2500, 6400, 10000)
    return [(str(nodes), "larchmont", size(nodes, 3 if nodes < 5000 else 1)) for nodes in sizes]


def simulate(binary, seed, name, scenario, sets):
    with tempfile.TemporaryDirectory() as out:
        command = [binary, "sim", ROOT / "scenarios" / f"{scenario}.toml", "--out", out, "--seed", str(seed)]
        result = subprocess.run(command + [f"--set={it}" for it in sets], capture_output=True, text=True)
        path = pathlib.Path(out, "report.json")
        if not path.exists():
            raise SystemExit(f"{name} left no report: {result.stderr}")
        report = json.loads(path.read_text())
    cost = {key: figure["mean"] for key, figure in report["per_node_slot"].items()}
    broken = {promise: counts["broken"] for promise, counts in report["promises"].items()}
    figures = [report["settle_ms"]["p50"], report["settle_ms"]["p99"], report["quorum_ms"]["p50"]]
    figures += [cost["bytes_sent"] / 1000, cost["cpu_ms"], cost["signatures_checked"], cost["frames_sent"]]
    figures += [report["per_node_slot"]["bytes_sent"]["max"] / 1000, report["per_node_slot"]["cpu_ms"]["max"]]
    figures += [broken.pop("delivery"), report["promises"]["delivery"]["checked"]]
    others = " ".join(promise for promise, count in broken.items() if count)
    return [name, *("never" if it is None else round(it) for it in figures), others]


def plot(rows):
    """Three panels on one logarithmic axis of nodes."""
    panels = [("settle, ms", {"p99": 2, "p50": 1}), ("kB sent, each node and slot", {"": 4}), ("CPU ms, each node and slot", {"": 5})]
    parts = ['<rect width="960" height="300" fill="white"/>']

    def text(x, y, words, anchor="middle", fill="#333"):
        parts.append(f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{fill}">{words}</text>')

    for index, (title, lines) in enumerate(panels):
        left = 50 + 320 * index
        highest = max(row[column] for row in rows for column in lines.values())
        step = 100 * math.ceil(highest * 1.1 / 500)
        x = lambda nodes: left + 10 + 230 * math.log(nodes / 250) / math.log(40)
        y = lambda figure: 240 - 200 * figure / (5 * step)
        text(left + 125, 22, title)
        for tick in range(0, 5 * step + 1, step):
            parts.append(f'<path d="M{left} {y(tick):.0f}h250" stroke="#ddd"/>')
            text(left - 6, y(tick) + 4, tick, "end")
        for nodes in (250, 1000, 2500, 10000):
            text(x(nodes), 258, f"{nodes:,}")
        for (label, column), colour in zip(lines.items(), ("#1f5fa8", "#c2570c")):
            points = [(x(int(row[0])), y(row[column])) for row in rows]
            path = " ".join(f"{at:.0f},{height:.0f}" for at, height in points)
            parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>')
            parts += [f'<circle cx="{at:.0f}" cy="{height:.0f}" r="3" fill="{colour}"/>' for at, height in points]
            text(points[0][0], points[0][1] - 9, label, "start", colour)
    text(480, 286, "Nodes, simulated at half a core each. 160 validators a node, up to a million in all.")
    head = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 300" font-family="sans-serif" font-size="13">'
    return "\n".join([head, *parts, "</svg>\n"])


def main():
    studies = {"baseline": baseline, "trade-offs": trade_offs, "slots": slots, "scaling": scaling}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", choices=studies)
    parser.add_argument("--only", default="", help="run only those with this in their name")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="simulations at a time")
    parser.add_argument("--plot", type=pathlib.Path)
    parser.add_argument("--binary", default=ROOT / "target/release/sealcast")
    args = parser.parse_args()

    runs, rows = [run for run in studies[args.study]() if args.only in run[0]], []
    print("|", " | ".join(COLUMNS), "|\n" + "| --- " * len(COLUMNS) + "|")
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        for row in pool.map(lambda run: simulate(args.binary, args.seed, *run), runs):
            print("|", " | ".join(map(str, row)), "|", flush=True)
            rows.append(row)
    if args.plot:
        args.plot.write_text(plot(rows))


if __name__ == "__main__":
    main()
