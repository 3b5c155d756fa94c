#!/usr/bin/env python3
"""Runs the strategies side by side on scenarios/bench-32.toml, in alternate runs, and prints a line for each.

Needs `cargo build --release`, `zstdcat`, and 32 cores with nothing else to do. A run takes about 45 s.
The results are in journal/yardsticks.md.
"""

import argparse
import collections
import json
import pathlib
import subprocess
import sys
import tempfile

ROOT = pathlib.Path(__file__).resolve().parent.parent
SINGLES = ["votes.unsealed=1.0", "votes.unsealed_max=1000000"]
HARVEST = ['attack=[{kind="harvest",at=0,for=6,nodes={share=0.1},per_second=2000,k=20}]']
DEFAULT = ["flat", "flat+singles", "subnets", "subnets+singles", "grid", "flat+harvest", "grid+harvest"]
HEADER = "run p50_ms p99_ms never misses/duties end_coverage kB frames cpu_ms max_cpu_ms signatures also_broken"
# Clauses that `subnets` breaks by its design.
BY_DESIGN = {"merge_turn", "forward_adds_vote", "forward_bound"}


def arguments(name):
    """`subnets+singles+0.5` is subnets without batches, with aggregators that publish at half slot."""
    strategy, *options = name.split("+")
    settings = []
    for option in options:
        settings += {"singles": SINGLES, "harvest": HARVEST}.get(option, [f"protocol.gossip.aggregate_at={option}"])
    return ["--strategy", strategy] + [word for setting in settings for word in ("--set", setting)]


def figures(report):
    settle, cost, delivery = report["settle_ms"], report["per_node_slot"], report["promises"]["delivery"]
    time = lambda ms: "never" if ms is None else round(ms)
    expected = {"delivered"} | (BY_DESIGN if report["strategy"] == "subnets" else set())
    clauses = report["clauses"].items()
    broken = [name for name, clause in clauses if clause["broken"] and name not in expected]
    return [
        time(settle["p50"]),
        time(settle["p99"]),
        settle["never"],
        f"{delivery['broken']}/{delivery['checked']}",
        round(report["slot_end_coverage"]["mean"], 4),
        round(cost["bytes_sent"]["mean"] / 1000),
        round(cost["frames_sent"]["mean"]),
        round(cost["cpu_ms"]["mean"]),
        round(cost["cpu_ms"]["max"]),
        round(cost["signatures_checked"]["mean"]),
        ",".join(broken) or "-",
    ]


def harvest(out, report):
    """What honest nodes did with harvesters' messages that no signer made. Harvesters also relay honestly,
    so the sender alone does not tell."""
    made, steps, hostile = set(), collections.Counter(), set()
    senders = collections.defaultdict(set)
    for path in out.glob("records/*/*.jsonl*"):
        for line in subprocess.run(["zstdcat", "-f", path], capture_output=True).stdout.splitlines():
            entry = json.loads(line)["entry"] or {}
            if "attacked" in entry:
                hostile.add(path.parent.name)
            if "duty" in entry:
                ((step, event),) = entry["duty"]["event"].items()
                message = (entry["duty"]["slot"], entry["duty"]["committee"], hash(str(event.get("message"))))
                if event.get("from") in ("signer", "api"):
                    made.add(message)
                elif step in ("checking", "accepted", "forwarded"):
                    steps[path.parent.name, step, message] += 1
                    senders[path.parent.name, message].add(str(event.get("from", {}).get("peer")))
    totals, forwards = collections.Counter(), collections.Counter()
    for (node, step, message), count in steps.items():
        if node not in hostile and message not in made and senders[node, message] & hostile:
            totals[step] += count
            forwards[node, message[:2]] += step == "forwarded"
    counters = report["counters"]
    sent = {name.split()[2].strip(","): count for name, count in counters.items() if "harvest/subsets" in name}
    return (
        f"  subsets sent {sent} checked {totals['checking']} accepted {totals['accepted']}"
        f" forwarded {totals['forwarded']} (most in a duty {max(forwards.values(), default=0)})"
        f" idle checks {report['clauses']['no_idle_check']['broken']} bans {counters.get('bans', 0)}"
    )


def run(name):
    with tempfile.TemporaryDirectory() as folder:
        out = pathlib.Path(folder)
        command = [ROOT / "target/release/sealcast", "devnet", ROOT / "scenarios/bench-32.toml", "--out", out]
        ended = subprocess.run(command + arguments(name), capture_output=True, text=True, check=False)
        if not (out / "report.json").exists():
            sys.exit(f"{name} left no report: {ended.stderr}")
        report = json.loads((out / "report.json").read_text())
        print(name, *figures(report), flush=True)
        if "harvest" in name:
            print(harvest(out, report), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog=arguments.__doc__)
    parser.add_argument("runs", nargs="*", default=DEFAULT, help=f"default: {' '.join(DEFAULT)}")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    print(HEADER)
    for _ in range(options.rounds):
        for name in options.runs:
            run(name)


if __name__ == "__main__":
    main()
