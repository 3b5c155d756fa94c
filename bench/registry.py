#!/usr/bin/env python3
"""Times a start and a boot, and measures memory, for a registry that has grown since genesis.

It writes the log of changes itself, since to make and check a million proofs of possession takes half an hour.
Each epoch has 40 deposits and 4 exits. The node is the operator of a twentieth of the validators of genesis.
Ports 5052, 5053, 9000 and 9001 must be free.
"""

import argparse
import contextlib
import hashlib
import json
import random
import re
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DEPOSITS, EXITS, SLOT_SECONDS = 40, 4, 4
TABLE_HEADER, KEY = 64, 96
TOKEN = "bench"


def chain(port: int, path: str = "", body: dict[str, Any] | None = None) -> dict[str, Any]:
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(f"http://127.0.0.1:{port}/sealcast/v1/chain{path}", data, headers)
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))["data"]


def write_log(path: Path, keys: bytes, at_genesis: int, operator: str) -> None:
    so_far, zero = hashlib.sha256(), f"0x{0:064x}"
    with path.open("wb") as log:
        for epoch, first in enumerate(range(at_genesis, len(keys) // KEY, DEPOSITS)):
            joined = keys[first * KEY : (first + DEPOSITS) * KEY]
            change = {
                "epoch": epoch,
                "seed": zero,
                "digest": zero,
                "validators_before": first,
                "deposits": [{"count": len(joined) // KEY, "operator": operator, "stake": 32}],
                "exits": random.sample(range(first), EXITS),
            }
            text = json.dumps(change, separators=(",", ":")).encode()
            record = struct.pack("<II", len(text), len(joined) // KEY) + text + joined
            so_far.update(record)
            log.write(record + so_far.digest())
            so_far.update(so_far.digest())


@contextlib.contextmanager
def node(binary: str, what: str, port: int, flags: str) -> Iterator[None]:
    began = time.monotonic()
    command = [binary, "node", "--chain-token-file", "token", "--api", f"127.0.0.1:{port}", *flags.split()]
    with open(f"{port}.log", "w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            while True:
                with contextlib.suppress(OSError):
                    chain(port)
                    break
                assert process.poll() is None, Path(log.name).read_text()
                time.sleep(0.02)
            seconds = time.monotonic() - began
            yield
            [peak] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
            print(f"{what}: up after {seconds:.2f} s, {int(peak) * 1024 / 1e6:.0f} MB at most", flush=True)
        finally:
            process.terminate()


def run_slots(port: int, genesis: int) -> None:
    """Four of them, so that the node draws committees and sums keys."""
    now, changes = int(time.time() - genesis) // SLOT_SECONDS, int(chain(port)["changes"])
    for epoch in range(now, now + 7):
        update = {"epoch": str(epoch), "seed": f"0x{epoch:064x}", "changes_before": str(changes + epoch - now)}
        chain(port, "/epochs", update | {"exits": [str(epoch - now)]})
    for slot in range(now + 1, now + 5):
        time.sleep(max(0, genesis + slot * SLOT_SECONDS - time.time()))
        chain(port, "/slots", {"slot": str(slot), "nonce": chain(port)["nonce"]})


def measure(binary: str, at_genesis: int, joined: int, boots: bool) -> None:
    def run(line: str) -> str:
        return subprocess.run([binary, *line.split()], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    total, genesis = at_genesis + joined, int(time.time()) - SLOT_SECONDS * (joined // DEPOSITS + 1)
    print(f"{at_genesis} at genesis and {joined} since; the ceiling is {128 + 320 * total / 1e6:.0f} MB")
    Path("token").write_text(TOKEN)
    peer = run("identity new node.key")
    run(f"network new network.toml --external-feed --interop {at_genesis} --genesis-time {genesis}")
    address = "/ip4/127.0.0.1/udp/9000"
    other, own = run("identity new other.key"), at_genesis // 20
    add = "network add-node network.toml --before-start"
    run(f"{add} --peer-id {peer} --address {address} --validators 0-{own - 1}")
    run(f"{add} --peer-id {other} --address /ip4/127.0.0.1/udp/9001 --validators {own}-{at_genesis - 1}")
    run(f"network table all.keys --interop {total}")
    with node(binary, "genesis", 5052, "--identity node.key"):
        [folder] = Path("data/chain").iterdir()
    keys = Path("all.keys").read_bytes()[TABLE_HEADER:][: total * KEY]
    write_log(folder / "changes-1.log", keys, at_genesis, other)
    with node(binary, "restart", 5052, "--identity node.key"):
        assert int(chain(5052)["changes"]) == -(-joined // DEPOSITS), "the log was not read whole"
        run_slots(5052, genesis)
        flags = f"--boot {address}/p2p/{peer} --boot-hash {chain(5052)['boot_hash']}"
        if boots:
            with node(binary, "boot", 5053, f"{flags} --network new/network.toml --data-dir new"):
                assert chain(5053)["boot_hash"] == chain(5052)["boot_hash"]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("at_genesis", type=int)
    parser.add_argument("joined", type=int)
    parser.add_argument("--boot", action="store_true", help="also time a newcomer")
    parser.add_argument("--binary", type=Path, default="target/release/sealcast")
    arguments = parser.parse_args()
    sealcast = str(arguments.binary.resolve())
    with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
        measure(sealcast, arguments.at_genesis, arguments.joined, arguments.boot)
