"""`--aimed simulated`: what one machine cannot play, on a fresh seed. The simulator and the verdicts are the project's
own, so this is no second opinion. It has no deadlines. The attack takes two hours of CPU and 30 GB, and the rest one."""

import json
import re

from .lab import SCENARIOS, start

FULL_SIZE = {
    "larchmont": "--slots 1",
    "larchmont-day": "--slots 5",  # its vote splits in the last
    "larchmont-day-faults": "--slots 4",
}


def small_random_networks_deliver(make):
    """Their CPUs, links and round trips go down to the minimum."""
    net = make([])
    first = net.rng.randrange(10**6, 10**9)
    start(net, "random", f"sim --random {first}..{first + 1000} --size small --out random").wait()
    said = net.log("random")
    failed, played = map(int, re.search(r"(\d+) of (\d+) failed", said).groups())
    broken = re.findall(r"^(random-\d+) .*(BROKEN .*)", said, re.MULTILINE)
    yield from (" ".join(one) for one in broken)
    yield from ["failed for another reason"] * (failed - len(broken)) + [None] * (played - failed)


def full_networks_deliver(make, scenarios=FULL_SIZE):
    net = make([])
    seed = net.rng.randrange(10**6, 10**9)
    for name, slots in scenarios.items():
        start(net, name, f"sim {SCENARIOS}/{name}.toml --seed {seed} {slots} --out {name}").wait()
        report = json.loads((net.folder / name / "report.json").read_text())
        broken = {clause: it["broken"] for clause, it in report["clauses"].items() if it["broken"]}
        yield None if report["passed"] else f"{name} with seed {seed}: {broken}"


def a_censoring_fifth_causes_no_miss(make):
    return full_networks_deliver(make, {"larchmont-censor": "--slots 1 --set warmup_slots=1"})


CLAUSES = [small_random_networks_deliver, full_networks_deliver, a_censoring_fifth_causes_no_miss]
