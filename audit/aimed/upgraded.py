"""`--aimed upgraded`: the chain changes that release 0.1.0 saved, as they move into the log under faults."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

import eth

from .net import TOKEN, small_disk
from .restored import Machines, Verdicts
from .stage import deposit

CHANGES = 12


class Upgraded(Machines):
    """No chain talks to node 0, so it knows only what is on its disk. Each change gives node 1 a new validator."""

    def add_machine(self, node: int) -> None:
        pass

    def chain_folder(self) -> Path:
        return self.folder / f"node-0/chain/{self.constants['genesis_validators_root'][2:]}-{self.genesis}"

    def write_old_files(self) -> None:
        shutil.rmtree(self.chain_folder(), ignore_errors=True)
        self.chain_folder().mkdir(parents=True)
        operator = {"operator": self.identity(1)}
        for number in range(CHANGES):
            about = {"epoch": str(number + 1), "seed": self.chain.epoch_seed, "changes_before": str(number)}
            change = about | {"deposits": [deposit(eth.secret(self.size + number)) | operator], "exits": [str(number)]}
            (self.chain_folder() / f"change-{number:06}.json").write_text(json.dumps(change))

    def run_once(self, more: str = "", behind: float = 0) -> tuple[int, str]:
        """How many changes it then has, and their hash."""
        self.boot(0, more, behind)
        told = self.call(self.api(0), "/sealcast/v1/chain", token=TOKEN)[1]["data"]
        self.kill("node-0")
        return int(told["changes"]), told["boot_hash"]

    def run_with_fault(self, calls: str, fault: str) -> None:
        """Those system calls on the log meet that fault. The node is killed after two seconds at the latest."""
        trace = f"strace -f -qq -P {self.chain_folder()}/changes-1.log -e trace={calls} -e inject={calls}:{fault}"
        line = f"node --identity 0.key --listen 127.0.0.1:{self.port} --api 127.0.0.1:{self.api(0)}"
        self.spawn("node-0", f"{line} --chain-token-file token", f"{trace} timeout --foreground -s KILL 2")
        self.children["node-0"].wait()


def outlasts(net: Upgraded, faults: dict[str, Callable]) -> Verdicts:
    """After each fault comes one plain start. The old files are then deleted, as the changelog allows."""
    net.write_old_files()
    whole = net.run_once()
    yield None if whole[0] == CHANGES else f"not tried: with no fault it has {whole[0]} changes"
    for name, fault in faults.items():
        net.write_old_files()
        fault()
        first = net.run_once()
        for file in net.chain_folder().glob("change-*.json"):
            file.unlink()
        second = net.run_once()
        yield None if first == second == whole else f"after {name}: {first}, then {second}, and not {whole}"


def old_changes_outlast_kills_and_failed_writes(make: Callable) -> Verdicts:
    net = make(2, kind=Upgraded)
    faults = [("pwrite64", f"{how}:when={nth}") for how in ("signal=KILL", "error=EIO") for nth in (1, 7)]
    faults += [("fdatasync", "signal=KILL"), ("fdatasync", "error=EIO")]
    yield from outlasts(net, {" ".join(it): lambda it=it: net.run_with_fault(*it) for it in faults})
    yield None if net.log("node-0").count("INJECTED") == len(faults) // 2 else "not tried: a call did not fail"


def old_changes_outlast_a_full_disk_and_a_torn_log(make: Callable) -> Verdicts:
    net = make(2, kind=Upgraded)

    def tear() -> None:
        net.run_once()
        log = net.chain_folder() / "changes-1.log"
        log.write_bytes(log.read_bytes()[: net.rng.randrange(log.stat().st_size)])

    with small_disk(net.folder / "node-0") as (fill, make_room):
        yield from outlasts(net, {"a full disk": lambda: (fill(), net.run_once(), make_room()), "a torn log": tear})


def old_changes_outlast_a_wrong_clock(make: Callable) -> Verdicts:
    net = make(2, kind=Upgraded)
    yield from outlasts(net, {f"{it} s behind": lambda it=it: net.run_once(behind=it) for it in (80, 86400, -86400)})


def old_changes_outlast_a_wrong_network_file(make: Callable) -> Verdicts:
    """The first start has a copy from before node 1 was added."""
    net = make(1, kind=Upgraded)
    shutil.copy(net.folder / "network.toml", net.folder / "early.toml")
    net.add_node(1, "--before-start")
    yield from outlasts(net, {"an early network file": lambda: net.run_once("--network early.toml")})


CLAUSES = [
    old_changes_outlast_kills_and_failed_writes,
    old_changes_outlast_a_full_disk_and_a_torn_log,
    old_changes_outlast_a_wrong_clock,
    old_changes_outlast_a_wrong_network_file,
]
