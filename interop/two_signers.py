#!/usr/bin/env python3
"""Two signers of 5,000 keys, three etcd members and three nodes, as real processes beside a chain that this script plays.

    two_signers.py SEALCAST faults [ROUNDS [SLOTS_PER_EPOCH]]    strikes at random moments, and prints the votes that each fault costs
    two_signers.py SEALCAST latency [SLOTS]                      times a vote with a local record and with a shared one, in turn

It uses fixed ports on loopback, so run it under `unshare --net`, with loopback up.
"""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self
from urllib.request import ProxyHandler, Request, build_opener

KEYS, TOKEN = 5000, "t" * 32
MEMBERS = {f"etcd{n}": f"http://127.0.0.1:{n}2379" for n in (1, 2, 3)}
OPENER = build_opener(ProxyHandler({}))


def http(url: str, body: object = None) -> Any:
    """The JSON of a successful reply, or None."""
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {TOKEN}"} if ":500" in url else {}
    with contextlib.suppress(OSError, ValueError):
        return json.load(OPENER.open(Request(url, data, headers | {"Content-Type": "application/json"}), timeout=1))
    return None


def api(node: int, path: str) -> str:
    return f"http://127.0.0.1:{5000 + node}/sealcast/v1/{path}"


def member_command(name: str) -> str:
    peers = {member: url.replace("2379", "2380") for member, url in MEMBERS.items()}
    return (
        f"etcd --name {name} --data-dir {name} --heartbeat-interval 50 --election-timeout 250 --pre-vote "
        f"--listen-client-urls {MEMBERS[name]} --advertise-client-urls {MEMBERS[name]} "
        f"--listen-peer-urls {peers[name]} --initial-advertise-peer-urls {peers[name]} "
        f"--initial-cluster {','.join(f'{member}={url}' for member, url in peers.items())}"
    )


class Stage:
    """Node 0 and node 1 each serve a signer first, and are shown different heads. Node 2 counts the votes."""

    def __init__(self, sealcast: str, folder: Path, slot_seconds: float, slots_per_epoch: int, split: bool) -> None:
        self.sealcast, self.folder, self.length, self.epoch, self.split = (
            sealcast,
            folder,
            slot_seconds,
            slots_per_epoch,
            split,
        )
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.posted_at: dict[int, float] = {}
        self.is_over = False
        self.genesis = int(time.time()) + 3
        (folder / "token").touch(0o600)
        (folder / "token").write_text(TOKEN)
        self.call(
            f"network new network.toml --interop {KEYS} --committees 8 --external-feed --genesis-time {self.genesis} "
            f"--slot-ms {slot_seconds * 1000:.0f} --slots-per-epoch {slots_per_epoch}"
        )
        for n in range(3):
            peer, own = self.call(f"identity new {n}.id"), f" --validators 0-{KEYS - 1}" * (n == 0)
            self.call(
                f"network add-node network.toml --before-start --peer-id {peer} --address /ip4/127.0.0.1/udp/{9000 + n}{own}"
            )

    def __enter__(self) -> Self:
        for name in [*MEMBERS, "node0", "node1", "node2"]:
            self.start(name)
        threading.Thread(target=self.play_chain, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over = True
        for name in list(self.running):
            self.stop(name)

    def call(self, line: str) -> str:
        return subprocess.check_output([self.sealcast, *line.split()], cwd=self.folder, text=True).strip()

    def start(self, name: str, more: str = "") -> None:
        kind, n = name[:-1], int(name[-1])
        if kind == "etcd":
            line = member_command(name)
        elif kind == "node":
            line = f"{self.sealcast} node --identity {n}.id --data-dir {name} --api 127.0.0.1:{5000 + n} --chain-token-file token"
        else:
            line = (
                f"{self.sealcast} signer --data-dir {name} --interop-keys 0-{KEYS - 1} --metrics 127.0.0.1:{9100 + n} "
                f"--node http://127.0.0.1:{5000 + n} --node http://127.0.0.1:{5001 - n}"
            ) + f" --shared-record {','.join(MEMBERS.values())}" * (kind == "signer")
        with (self.folder / f"{name}.log").open("a") as log:
            self.running[name] = subprocess.Popen(f"{line} {more}".split(), cwd=self.folder, stderr=log)

    def stop(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        process = self.running.pop(name)
        process.send_signal(how)
        process.wait()

    def slot(self) -> int:
        return int((time.time() - self.genesis) // self.length)

    def sleep_until(self, slot: float) -> None:
        time.sleep(max(0.0, self.genesis + slot * self.length - time.time()))

    def play_chain(self) -> None:
        while not self.is_over:
            slot = self.slot() + 1
            self.sleep_until(slot)
            epoch, states = max(slot, 0) // self.epoch, {}
            for node in range(3):
                for it in range(epoch, epoch + 3):
                    http(api(node, "chain/epochs"), {"epoch": str(it), "seed": f"0x{it:064x}", "changes_before": "0"})
                states[node] = http(api(node, "chain"))
            source, target = ({"epoch": str(it), "root": f"0x{it:064x}"} for it in (max(epoch - 1, 0), epoch))
            vote = {"slot": str(slot), "index": "0", "source": source, "target": target}
            heads = [vote | {"beacon_block_root": f"0x{2 * slot + it:064x}"} for it in range(1 + self.split)]
            self.sleep_until(slot + 0.1)
            self.posted_at[slot] = time.time()
            for node in [0, 1, 2] if slot % 2 else [1, 0, 2]:
                if slot >= 0 and states[node]:
                    post = {"nonce": states[node]["data"]["nonce"], "slot": str(slot)}
                    http(api(node, "chain/slots"), post | {"values": heads[::-1] if node == 1 else heads})

    def wait(self, what: str, is_so: Callable[[], object]) -> None:
        until = time.time() + 30 + 4 * self.epoch * self.length
        while not is_so():
            assert time.time() < until, f"gave up waiting for {what}"
            time.sleep(0.05)

    def wait_until_whole(self) -> None:
        """Both signers could carry on alone, with every member."""

        def is_whole(port: int) -> bool:
            with contextlib.suppress(OSError):
                text = OPENER.open(f"http://127.0.0.1:{port}/metrics", timeout=1).read().decode()
                return [line[-1] for line in text.splitlines() if line.startswith("sealcast_shared_record")] == [
                    "1"
                ] * 4
            return False

        self.wait("both signers", lambda: is_whole(9100) and is_whole(9101))

    def member(self, is_leader: bool) -> str:
        status = {name: http(f"{url}/v3/maintenance/status", {}) for name, url in MEMBERS.items()}
        return random.choice(
            [name for name, it in status.items() if (it["leader"] == it["header"]["member_id"]) == is_leader]
        )

    def lost_since(self, first: int) -> dict[int, int]:
        """The votes that node 2 lacks in each slot up to this one. It fails if any key is counted for two values."""
        last, lost = self.slot(), {}
        self.sleep_until(last + 1.1)
        for slot in range(first, last + 1):
            voters: dict[str, int] = {}
            for aggregate in http(api(2, f"aggregates/{slot}"))["data"]:
                bits = int.from_bytes(bytes.fromhex(aggregate["aggregation_bits"][2:]), "little")
                bits ^= 1 << bits.bit_length() - 1
                assert not voters.get(aggregate["committee_index"], 0) & bits, f"a double vote in slot {slot}"
                voters[aggregate["committee_index"]] = voters.get(aggregate["committee_index"], 0) | bits
            due = int(http(api(2, f"validator_sets/{slot}"))["data"]["validators"])
            lost[slot] = due - sum(bits.bit_count() for bits in voters.values())
        return {slot: votes for slot, votes in lost.items() if votes}

    def strike(self, fault: str) -> dict[int, int]:
        """Half of the faults come within 30 ms of the head, while the votes are being decided."""
        self.wait_until_whole()
        is_member = fault.startswith(("follower", "leader"))
        name = self.member(fault.startswith("leader")) if is_member else f"signer{random.randrange(2)}"
        first = self.slot() + 1
        self.sleep_until(first + random.choice([random.random(), 0.1 + random.random() * 0.03 / self.length]))
        if fault.endswith("paused"):
            self.running[name].send_signal(signal.SIGSTOP)
            time.sleep(2 * self.length)
            self.running[name].send_signal(signal.SIGCONT)
        else:
            self.stop(name, signal.SIGTERM if fault.endswith("upgraded") else signal.SIGKILL)
            if fault.endswith("wiped"):
                shutil.rmtree(self.folder / name)
            if fault.endswith("killed"):
                time.sleep(1.5 * self.length)
            self.start(name)
        self.wait_until_whole()
        return self.lost_since(first)


FAULTS = [
    "signer killed",
    "signer paused",
    "signer wiped",
    "signer upgraded",
    "follower killed",
    "follower paused",
    "leader killed",
]


def faults(stage: Stage, rounds: int) -> list[tuple[str, dict[int, int]]]:
    stage.start("signer0")
    stage.start("signer1")
    losses = []
    for fault in FAULTS * rounds:
        losses.append((fault, stage.strike(fault)))
        print(f"{fault}: lost {losses[-1][1] or 'nothing'}", flush=True)
    return losses


def latency(stage: Stage, slots: int) -> None:
    """From the post of the head to two thirds of the votes at node 0, in four turns for each kind of record."""
    kinds = {
        "a local record": ["local0"],
        "shared, one signer": ["signer0"],
        "shared, two signers": ["signer0", "signer1"],
    }
    took: dict[str, list[float]] = {kind: [] for kind in kinds}
    for kind, names in [*kinds.items()] * 4:
        for name in names:
            stage.start(name)
        stage.sleep_until(max(stage.slot(), 0) + 6 + 2 * stage.epoch)
        first = stage.slot() + 1
        with OPENER.open(api(0, "events?topics=quorum"), timeout=30) as events:
            for slot in (int(line[3:]) for line in events if line.startswith(b"id:")):
                if slot >= first + slots // 4:
                    break
                took[kind] += [1000 * (time.time() - stage.posted_at[slot])] * (slot >= first)
        for name in names:
            stage.stop(name, signal.SIGTERM)
    for kind, times in took.items():
        times.sort()
        shares = ", ".join(f"p{share} {times[(len(times) - 1) * share // 100]:.1f}" for share in (50, 90, 99, 100))
        print(f"{kind}: {len(times)} of {slots // 4 * 4} slots, {shares} ms")


if __name__ == "__main__":
    binary, is_timing = str(Path(sys.argv[1]).resolve()), sys.argv[2] == "latency"
    count = int(sys.argv[3]) if len(sys.argv) > 3 else 400 if is_timing else 3
    epoch = int(sys.argv[4]) if len(sys.argv) > 4 else 1
    place = Path(tempfile.mkdtemp(prefix="two-signers-"))
    print(f"logs in {place}", flush=True)
    with Stage(binary, place, 0.5 if is_timing else 2, epoch, split=not is_timing) as played:
        if is_timing:
            latency(played, count)
        else:
            sys.exit(any(lost for _, lost in faults(played, count)))
