"""Step 1: runs a devnet, and meanwhile samples what the kernel knows of each thread.

That takes about a tenth of a core for 20 nodes.
"""

import array
import contextlib
import json
import os
import subprocess
import time
import tomllib
from collections.abc import Sequence
from pathlib import Path

from .common import save

BINARY = os.environ.get("SEALCAST", "target/release/sealcast")
SAMPLE_MS = 25
THREADS = ("checker", "network", "signer", "calendar", "shaper", "recorder", "other")


class Sampler:
    """Totals in microseconds: the machine's, and how long each node's kinds of thread `ran` and `waited` for a core."""

    def __init__(self, folder: Path, launcher: int) -> None:
        self.folder, self.launcher = folder, launcher
        self.nodes = [int(path.name.removeprefix("node-")) for path in folder.glob("node-*")]
        self.columns = [
            f"{node} {thread} {what}" for node in self.nodes for thread in THREADS for what in ("ran", "waited")
        ]
        self.columns += ["launcher", "launcher waited", "at", "busy", "idle", "iowait", "stolen", "sampler"]
        self.totals, self.rows = [0] * len(self.columns), array.array("q")
        self.threads: dict[Path, list[int]] = {}  # Its open `schedstat`, its column, and its last two figures.
        self.stat = os.open("/proc/stat", os.O_RDONLY)

    def find_threads(self) -> None:
        """Also those of nodes that were started again."""
        pids = [(self.folder / f"node-{node}/pid").read_text().partition(" ")[0] for node in self.nodes]
        for place, pid in enumerate([*pids, str(self.launcher)]):
            with contextlib.suppress(OSError):
                for task in set(Path(f"/proc/{pid}/task").iterdir()) - self.threads.keys():
                    name = (task / "comm").read_text().strip()
                    kind = THREADS.index(name if name in THREADS else "other") if place < len(pids) else 0
                    file = os.open(task / "schedstat", os.O_RDONLY)
                    ran, waited, _ = os.pread(file, 99, 0).split()
                    self.threads[task] = [
                        file,
                        2 * (place * len(THREADS) + kind),
                        int(ran) // 1000,
                        int(waited) // 1000,
                    ]

    def sample(self) -> None:
        at, totals = time.time_ns() // 1000, self.totals
        for task, thread in list(self.threads.items()):
            file, column, ran, waited = thread
            try:
                figures = os.pread(file, 99, 0).split()
            except OSError:
                os.close(self.threads.pop(task)[0])
                continue
            thread[2:] = int(figures[0]) // 1000, int(figures[1]) // 1000
            totals[column] += thread[2] - ran
            totals[column + 1] += thread[3] - waited
        tick = 1_000_000 // os.sysconf("SC_CLK_TCK")
        user, nice, system, idle, iowait, irq, soft, stolen = (
            int(it) * tick for it in os.pread(self.stat, 200, 0).split()[1:9]
        )
        totals[-6:] = at, user + nice + system + irq + soft, idle, iowait, stolen, time.process_time_ns() // 1000
        self.rows.extend(totals)


def run(folder: Path, devnet: Sequence[str]) -> int:
    if folder.exists():
        raise SystemExit(f"{folder} exists already; give a new folder")
    folder.mkdir(parents=True)
    launcher = subprocess.Popen([BINARY, "devnet", *devnet, "--out", folder])
    while not (folder / "nodes.json").exists():
        if launcher.poll() is not None:
            raise SystemExit("the devnet did not start")
        time.sleep(0.2)
    with contextlib.suppress(PermissionError):
        os.nice(-10)  # So that samples are on time on a busy machine.
    manifest = json.loads((folder / "devnet.json").read_text())
    scenario, sampler = tomllib.loads(manifest["scenario"]), Sampler(folder, launcher.pid)
    slot_s, first = scenario["chain"]["slot_ms"] / 1000, scenario["warmup_slots"]
    for slot in range(first, first + scenario["slots"]):
        start = manifest["start"] + slot * slot_s
        time.sleep(max(0, start - time.time()))
        sampler.find_threads()
        while time.time() < start + slot_s:
            sampler.sample()
            time.sleep(SAMPLE_MS / 1000 - time.time() % (SAMPLE_MS / 1000))
    sampler.sample()
    (folder / "samples.bin").write_bytes(sampler.rows.tobytes())
    save(folder / "samples.json.xz", {"columns": sampler.columns, "nodes": sampler.nodes, "cores": os.cpu_count()})
    return launcher.wait()
