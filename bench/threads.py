#!/usr/bin/env python3
"""Runs one devnet, or one host's share of one, and notes what each kind of thread spent in the scored slots.

    bench/threads.py OUT scenarios/box-128.toml --seed 2

All that follows OUT goes to `sealcast devnet`. It reads /proc twice and so, unlike bench/profile, does not disturb
the run. It leaves OUT/threads.json for bench/calibrate.py.
"""

import collections
import json
import os
import pathlib
import subprocess
import sys
import time
import tomllib

BINARY = os.environ.get("SEALCAST", "target/release/sealcast")


def used(nodes):
    """Milliseconds of CPU so far: by the nodes' threads of each name, and by the whole machine."""
    ms = collections.Counter()
    for node in nodes:
        for thread in pathlib.Path(f"/proc/{node['pid']}/task").glob("*"):
            try:
                name, times = ((thread / file).read_text() for file in ("comm", "schedstat"))
            except OSError:
                continue
            ms[name.strip()] += int(times.split()[0]) / 1e6
    user, nice, system, _, _, irq, softirq, steal = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
    tick = 1000 / os.sysconf("SC_CLK_TCK")
    ms["machine"], ms["stolen"] = (user + nice + system + irq + softirq) * tick, steal * tick
    return ms


def main():
    if len(sys.argv) < 3:
        raise SystemExit(__doc__)
    out = pathlib.Path(sys.argv[1])
    out.mkdir(parents=True)
    devnet = subprocess.Popen([BINARY, "devnet", *sys.argv[2:], "--out", out])
    while not (out / "nodes.json").exists():
        if devnet.poll() is not None:
            raise SystemExit("the devnet did not start")
        time.sleep(0.2)
    manifest = json.loads((out / "devnet.json").read_text())
    scenario = tomllib.loads(manifest["scenario"])

    def used_before(slot):
        time.sleep(max(0, manifest["start"] + slot * scenario["chain"]["slot_ms"] / 1000 - time.time()))
        return used(json.loads((out / "nodes.json").read_text()))

    first = used_before(scenario["warmup_slots"])
    spent = used_before(scenario["warmup_slots"] + scenario["slots"]) - first
    (out / "threads.json").write_text(json.dumps({"cores": len(os.sched_getaffinity(0)), "ms": spent}))
    raise SystemExit(devnet.wait())


if __name__ == "__main__":
    main()
