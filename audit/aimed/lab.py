"""`--aimed lab`: the verdicts of `sim`, `devnet` and `check`, as a script sees them. `SEALCAST_LAB` is that binary."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"


def start(net, name, line):
    with (net.folder / f"{name}.log").open("a") as log:
        command = [os.environ["SEALCAST_LAB"], *line.split()]
        net.children[name] = subprocess.Popen(command, cwd=net.folder, stdout=log, stderr=log)
    return net.children[name]


def exits(net, name, line, wanted):
    code = start(net, name, line).wait(300)
    return None if code in wanted else f"{name}: `{line}` exits with {code}"


def one_seed_gives_one_result(make):
    """Also on one thread. Another seed must give another."""
    net = make([])
    seed, reports = net.rng.randrange(10**6), {}
    for name, drawn in ("first", seed), ("again", seed), ("other", seed + 1):
        child = start(net, name, f"sim {SCENARIOS}/small-faults.toml --seed {drawn} --out {name}")
        if name == "again":
            os.sched_setaffinity(child.pid, list(os.sched_getaffinity(0))[:1])
        code = child.wait(300)
        reports[name] = json.loads((net.folder / name / "report.json").read_text())
        yield (
            None if code == int(not reports[name]["passed"]) else f"seed {drawn} exits with {code}, against its report"
        )
    yield None if reports["first"] == reports["again"] else f"seed {seed} gave two reports"
    yield None if reports["first"] != reports["other"] | {"seed": seed} else "two seeds gave one report"


def a_broken_run_does_not_exit_with_0(make):
    """Naive gossip; a network whose node is killed for good; and the records of a sound one, with a node's taken away."""
    net = make([])
    yield exits(net, "naive", f"sim {SCENARIOS}/box-128.toml --naive --slots 1 --out naive", [1])
    yield exits(net, "misspelt", f"sim {SCENARIOS}/devnet.toml --set operators.node=3", [2])
    devnet = f"devnet --slots 2 --base-port {net.port} --seed {net.rng.randrange(10**6)} --out"
    yield exits(net, "sound", f"{devnet} sound", [0])
    yield exits(net, "check", "check sound", [0])
    gone = net.rng.choice(sorted((net.folder / "sound/records").iterdir()))
    shutil.rmtree(gone) if gone.is_dir() else gone.unlink()
    yield exits(net, "check", "check sound", [1, 2])
    launcher, listed = start(net, "killed", f"{devnet} killed"), net.folder / "killed/nodes.json"
    while not listed.exists() and launcher.poll() is None:
        time.sleep(0.1)
    time.sleep(10)
    os.kill(net.rng.choice(json.loads(listed.read_text()))["pid"], 9)
    code = launcher.wait(120)
    yield None if code == 1 else f"with a node that never came back, `devnet` exits with {code}"


def the_first_run_outlives_its_crash(make: Callable) -> Iterator[str | None]:
    """The README's command. The audit sees for itself that one node's process ends, and that another takes its place."""
    net = make([])
    launcher, ended, seen = start(net, "first", f"devnet --base-port {net.port} --out first"), set(), set()
    while launcher.poll() is None:
        listed = subprocess.run(["pgrep", "-P", str(launcher.pid)], capture_output=True, check=False).stdout.split()
        if len(listed) == 9:
            ended, seen = seen - set(listed), seen | set(listed)
        time.sleep(0.2)
    yield None if launcher.returncode == 0 else f"it exits with {launcher.returncode}"
    yield None if len(ended) == 1 else f"{len(ended)} of nine nodes were replaced"
    yield exits(net, "check", "check first", [0])


def the_shortest_slot_passes_and_the_next_below_does_not(make: Callable) -> Iterator[str | None]:
    """Each is played again by itself. No slot is an answer if half of the votes are absent."""
    net = make([])
    seed, search = net.rng.randrange(10**6), f"sim {SCENARIOS}/devnet.toml --shortest-slot --seeds 2"
    yield exits(net, "search", f"{search} --seed {seed} --out found", [0])
    answer = json.loads((net.folder / "found/shortest-slot.json").read_text())["shortest_slot_ms"]
    tried = [int(it.stem.removeprefix("slot-")) for it in net.folder.glob("found/slot-*.toml")]

    def passes(ms: int) -> bool:
        for one in seed, seed + 1:
            if start(net, "again", f"sim found/slot-{ms}.toml --seed {one} --out {ms}-{one}").wait(300):
                return False
        return True

    below = max(ms for ms in tried if ms < answer)
    yield None if passes(answer) else f"the answer, {answer} ms, fails on seed {seed} or the next"
    yield f"{below} ms passes too, on seed {seed} and the next" if passes(below) else None
    yield exits(net, "absent", f"{search} --set votes.absent=0.5 --out absent", [1])


CLAUSES = [
    one_seed_gives_one_result,
    a_broken_run_does_not_exit_with_0,
    the_first_run_outlives_its_crash,
    the_shortest_slot_passes_and_the_next_below_does_not,
]
