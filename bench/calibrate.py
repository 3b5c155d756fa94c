#!/usr/bin/env python3
"""Holds the simulator against real runs, and fits the crowded prices to them. See journal/simulator.md.

    bench/calibrate.py median A.toml B.toml C.toml > lab/sim/costs/quiet.toml    # from outputs of `sealcast costs`
    bench/calibrate.py note larchmont OUT... >> bench/real-runs/hosts.jsonl      # after bench/threads.py on each host
    bench/calibrate.py fit bench/real-runs/hosts.{jsonl,toml} --seeds 1 2 3 > lab/sim/costs/crowded.toml
    bench/calibrate.py compare bench/real-runs/hosts.jsonl crowded

Needs `cargo build --release`. Costs are means for a node and scored slot.
"""

import argparse
import collections
import concurrent.futures
import json
import os
import pathlib
import statistics
import subprocess
import tempfile
import tomllib

ROOT = pathlib.Path(__file__).resolve().parent.parent
BINARY = os.environ.get("SEALCAST", ROOT / "target/release/sealcast")
# For each thread of a node: its rows in `sim --breakdown`, and the prices that share its factor.
THREADS = {
    "checker": ("joint-checks vote-checks seal-checks key-sums bisection", "check hash pairing decode weight weight_few key"),
    "network": (
        "wakeups sending receiving core",
        "wake send receive byte turn input accept output set bitset word add compress",
    ),
    "signer": ("signing", "hash_alone sign sign_by_table table sign_key record"),
    "calendar": ("preparation", "prepare"),
    "recorder": ("recording", "recording"),
}
# How far the simulator may be off.
BOUNDS = {"frames": 0.2, "kB": 0.2, "CPU ms": 0.3, "p99": 0.3}
ROUNDS_OF_THE_FIT = 3


def figures(report):
    cost = {key: figure["mean"] for key, figure in report["per_node_slot"].items() if figure}
    return {
        "frames": cost["frames_sent"],
        "kB": cost["bytes_sent"] / 1000,
        "CPU ms": cost["cpu_ms"],
        "p99": report["settle_ms"]["p99"],
        "p50": report["settle_ms"]["p50"],
        "signatures": cost["signatures_checked"],
        "misses": report["promises"]["delivery"]["broken"],
    }


def simulate(run, costs):
    """The figures and the CPU by thread of a real run's simulated twin."""
    with tempfile.TemporaryDirectory() as out:
        command = [BINARY, "sim", ROOT / "scenarios" / f"{run['scenario']}.toml", "--out", out, "--breakdown"]
        command += [f"--seed={run['seed']}", f"--machines={run['machines']}", *(f"--costs={it}" for it in costs)]
        command += [f"--set=operators.nodes={run['nodes']}", f"--set=chain.validators={run['validators']}"]
        command += [f"--set={it}" for it in run.get("set", [])]
        # Shared machines take turns every millisecond, which is too short for many threads.
        threads = os.environ | {"RAYON_NUM_THREADS": "3"}
        result = subprocess.run(command, capture_output=True, text=True, check=False, env=threads)
        path = pathlib.Path(out, "report.json")
        if not path.exists():
            raise SystemExit(result.stderr)
        report = json.loads(path.read_text())
    rows = {row[0]: row for row in map(str.split, result.stdout.splitlines()) if row}
    by_thread = {name: sum(float(rows[row][2]) for row in work.split()) for name, (work, _) in THREADS.items()}
    return figures(report) | by_thread


def simulate_all(runs, costs):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        return list(pool.map(lambda run: simulate(run, costs), runs))


def read_runs(args):
    runs = map(json.loads, args.runs.read_text().splitlines())
    return [run for run in runs if not args.seeds or run["seed"] in args.seeds]


def as_file(prices):
    return "".join(f"{name} = {float(f'{price:.3g}'):g}\n" for name, price in prices.items())


def median(args):
    sets = [tomllib.loads(path.read_text()) for path in args.files]
    print(as_file({name: statistics.median(prices[name] for prices in sets) for name in sets[0]}), end="")


def note(args):
    subprocess.run([BINARY, "check", *args.outs], capture_output=True, check=False)
    report = json.loads((args.outs[0] / "report.json").read_text())
    hosts = [json.loads((out / "threads.json").read_text()) for out in args.outs]
    spent = sum((collections.Counter(host["ms"]) for host in hosts), collections.Counter())
    node_slots = (report["nodes"] + report["builders"]) * report["slots"]
    run = {"scenario": args.scenario, "machines": f"{len(hosts)}x{hosts[0]['cores']}"}
    run |= {key: report[key] for key in ("seed", "nodes", "validators")}
    # The shaper's thread makes the node's system calls for sending, and they count as the network thread's.
    shaping = (report["per_node_slot"].get("shaper_cpu_ms") or {"mean": 0})["mean"] * node_slots
    spent["network"], spent["shaper"] = spent["network"] + spent["shaper"] - shaping, shaping
    real = figures(report) | {name: ms / node_slots for name, ms in spent.items()}
    print(json.dumps(run | {"real": {name: round(figure, 1) for name, figure in real.items()}}))


def fit(args):
    """One factor for each thread, such that its simulated CPU is its real CPU. No other figure is looked at."""
    runs, quiet = read_runs(args), tomllib.loads(args.prices.read_text())
    factors = dict.fromkeys(THREADS, 1.0)
    total = {name: sum(run["real"][name] for run in runs) for name in (*THREADS, "machine", "CPU ms", "frames")}
    quiet["outside"] = 1000 * (total["machine"] - total["CPU ms"]) / total["frames"]

    def prices():
        scaled = {price: quiet[price] * factors[name] for name, (_, own) in THREADS.items() for price in own.split()}
        return as_file(quiet | scaled)

    # Dearer work makes for fewer and larger jobs, so one round is not enough.
    for _ in range(ROUNDS_OF_THE_FIT):
        with tempfile.NamedTemporaryFile("w") as file:
            print(prices(), file=file, flush=True)
            twins = simulate_all(runs, [file.name])
        for name in factors:
            factors[name] *= total[name] / sum(twin[name] for twin in twins)
    print(f"# Microseconds: {args.prices}, times a factor for each thread, fitted by bench/calibrate.py.")
    print("#", ", ".join(f"{name} {factor:.2f}" for name, factor in factors.items()))
    print(prices(), end="")


def compare(args):
    runs, is_within = read_runs(args), True
    twins = simulate_all(runs, args.costs)
    print("| real / simulated |", " | ".join(twins[0]), "|\n" + "| --- " * (len(twins[0]) + 1) + "|")
    for run, twin in zip(runs, twins):
        cells = {name: f"{run['real'][name]:.0f} / {figure:.0f}" for name, figure in twin.items()}
        for name, bound in BOUNDS.items():
            error = twin[name] / run["real"][name] - 1
            cells[name] += f" ({error:+.0%})" if abs(error) <= bound else f" (**{error:+.0%}**)"
            is_within &= abs(error) <= bound
        print(f"| `{run['scenario']}`, {run['nodes']} nodes, seed {run['seed']} |", " | ".join(cells.values()), "|")
    raise SystemExit(not is_within)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    parsers = {job: commands.add_parser(job.__name__) for job in (median, note, fit, compare)}
    parsers[median].add_argument("files", nargs="+", type=pathlib.Path)
    parsers[note].add_argument("scenario", help="its name in scenarios/")
    parsers[note].add_argument("outs", nargs="+", type=pathlib.Path, help="each host's folder")
    for job in (fit, compare):
        parsers[job].add_argument("runs", type=pathlib.Path)
        parsers[job].add_argument("--seeds", nargs="+", type=int, help="only the runs with these")
    parsers[fit].add_argument("prices", type=pathlib.Path, help="those of the same machines when idle")
    parsers[compare].add_argument("costs", nargs="+", help="as for `sealcast sim --costs`")
    for job, command in parsers.items():
        command.set_defaults(job=job)
    args = parser.parse_args()
    args.job(args)


if __name__ == "__main__":
    main()
