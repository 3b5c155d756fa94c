#!/usr/bin/env python3
"""Times the quorum event and the certificates at a builder, beside a node that signs for 99% of the validators.

Usage: certificates.py SEALCAST VALIDATORS
"""

import json
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from statistics import median
from urllib.request import urlopen

SEALCAST, VALIDATORS = str(Path(sys.argv[1]).resolve()), int(sys.argv[2])
API, SLOTS, SLOT_SECONDS = "http://127.0.0.1:5052/sealcast/v1/", 6, 4
figures: dict[str, list[float]] = defaultdict(list)


def sealcast(line: str, folder: Path) -> str:
    return subprocess.check_output([SEALCAST, *line.split()], cwd=folder, text=True).strip()


def timed_get(name: str, path: str) -> bytes:
    began = time.time()
    body: bytes = urlopen(API + path).read()
    figures[f"{name}, ms"].append(1000 * (time.time() - began))
    figures[f"{name}, kB"].append(len(body) / 1000)
    return body


def cpu_ms(pid: int) -> tuple[float, float]:
    """Of the network thread, and of the main and blocking ones."""
    by_name: dict[str, float] = defaultdict(float)
    for task in Path(f"/proc/{pid}/task").iterdir():
        by_name[(task / "comm").read_text()[:5]] += int((task / "schedstat").read_text().split()[0]) / 1e6
    return by_name["netwo"], by_name["sealc"] + by_name["tokio"]


def note_cpu(name: str, pid: int, before: tuple[float, float]) -> None:
    for thread, old, new in zip(["network thread", "HTTP threads"], before, cpu_ms(pid), strict=True):
        figures[f"{thread}, {name}, CPU ms a slot"].append(new - old)


def measure(folder: Path, genesis: int, pid: int) -> None:
    def finish_slot() -> None:
        time.sleep(SLOT_SECONDS - (time.time() + 0.2 - genesis) % SLOT_SECONDS)

    while f"votes={VALIDATORS * 99 // 100}" not in (folder / "log").read_text():
        finish_slot()
    for _ in range(SLOTS):
        before = cpu_ms(pid)
        finish_slot()
        note_cpu("nobody asks", pid, before)
    lines = urlopen(API + "events?topics=quorum")
    told, slots = (int(line[3:]) for line in lines if line.startswith(b"id:")), []
    next(told)
    for _ in range(SLOTS):
        before = cpu_ms(pid)
        slots.append(next(told))
        came_ms = 1000 * (time.time() - genesis - SLOT_SECONDS * slots[-1])
        finish_slot()
        note_cpu("one subscriber", pid, before)
        grew = sorted(it["grew_ms"] for it in json.load(urlopen(API + "status"))["data"]["slots"][-1]["committees"])
        figures["event after two thirds of the committees, ms"].append(came_ms - grew[len(grew) * 2 // 3])
    for slot in slots[-1:] + slots:
        root = json.loads(timed_get("root" if "first root, ms" in figures else "first root", f"validator_sets/{slot}"))
        (folder / "proven.json").write_bytes(timed_get("old slot with proof", f"certificates/{slot}?proofs=true"))
        began = time.time()
        sealcast(f"certificate verify proven.json --root {root['data']['root']}", folder)
        figures["verify, ms"].append(1000 * (time.time() - began))
    for _ in range(SLOTS):
        finish_slot()
        slot = int(time.time() - genesis) // SLOT_SECONDS
        timed_get("certificate", f"certificates/{slot}")
        timed_get("with proof", f"certificates/{slot}?proofs=true")


with tempfile.TemporaryDirectory() as name:
    home, start = Path(name), int(time.time())
    sealcast(f"network new network.toml --interop {VALIDATORS} --genesis-time {start}", home)
    entry = f"--peer-id {sealcast('identity new key', home)} --address /ip4/127.0.0.1/udp/9000"
    sealcast(f"network add-node network.toml --before-start {entry} --validators 0-{VALIDATORS - 1}", home)
    keys = ",".join(f"{first}-{first + 98}" for first in range(0, VALIDATORS, 100))
    command = [SEALCAST, "node", "--identity", "key", "--interop-keys", keys, "--api", "127.0.0.1:5051"]
    with (
        (home / "log").open("w") as log,
        subprocess.Popen(command, cwd=home, stderr=subprocess.DEVNULL) as operator,
        subprocess.Popen([SEALCAST, "node"], cwd=home, stderr=log) as builder,
    ):
        try:
            measure(home, start, builder.pid)
        finally:
            operator.kill()
            builder.kill()
for what, values in figures.items():
    print(f"{what:50} median {median(values):9.1f}   worst {max(values):9.1f}")
