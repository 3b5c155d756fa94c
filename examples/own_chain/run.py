#!/usr/bin/env python3
"""Runs a chain of six operators, each with a Sealcast node and a client, and a seventh that joins, through faults.

It exits with 1 if two operators differ on a final block, or if any is without a new one for 10 s after a fault ends.
"""

import argparse
import itertools
import json
import os
import random
import secrets
import shutil
import subprocess
import sys
import time
from pathlib import Path

from chain import DELAY, Block, Json
from client import ask
from relay import Relay
from sealcast import BINARY, Node

STAKES = [25, 18, 16, 14, 12, 10, 5]  # Percent, once the last has joined.
JOINER = len(STAKES) - 1
PATIENCE_SECONDS = 10
DOWN_SECONDS = 3
CLIENT = Path(__file__).resolve().with_name("client.py")


def sealcast(line: str) -> str:
    done = subprocess.run([BINARY, *line.split()], capture_output=True, text=True, check=False)
    return done.stdout.strip() if done.returncode == 0 else sys.exit(done.stderr)


def new_key(operator: int, stake: int) -> Json:
    keys = f"--keystores {operator}/keys --password-file password"
    sealcast(f"keys new {keys} --kdf pbkdf2")
    sealcast(f"keys deposits {operator}/deposit.json {keys}")
    file = Path(f"{operator}/deposit.json")
    deposit = json.loads(file.read_text())[0] | {"stake": str(stake)}
    file.write_text(json.dumps([deposit]))
    return deposit


class Network:
    """Makes its files in the current folder."""

    def __init__(self, slot_ms: int, development_keys: int) -> None:
        Path("password").write_text(secrets.token_hex())
        Path("chain.token").write_text(secrets.token_hex())
        self.operators: list[Json] = []
        for number, stake in enumerate(STAKES):
            Path(str(number)).mkdir()
            ports = {"node_address": 9000, "node_listens": 9100, "client_address": 7000, "client_listens": 7100}
            self.operators.append(
                {name: port + number for name, port in ports.items()}
                | {"stake": stake, "api": f"http://127.0.0.1:{5052 + number}"}
                | {"peer_id": sealcast(f"identity new {number}/identity")}
            )
        self.deposit = new_key(JOINER, STAKES[JOINER] * max(development_keys // 100, 1))
        self.keys = [f"--keystores {it}/keys --password-file password" for it in range(len(STAKES))]
        if development_keys:
            ends = [0, *(development_keys * it // 100 for it in itertools.accumulate(STAKES[:JOINER]))]
            ranges = [f"{first}-{end - 1}" for first, end in itertools.pairwise(ends)]
            validators, runs = f"--interop {ends[-1]}", [f"--validators {it}" for it in ranges]
            self.keys[:JOINER] = [f"--interop-keys {it}" for it in ranges]
        else:
            for number in range(JOINER):
                new_key(number, STAKES[number])
            files = [f"{it}/deposit.json" for it in range(JOINER)]
            validators, runs = f"--deposits {' '.join(files)}", [f"--deposits {it}" for it in files]

        self.genesis_time, self.slot_seconds = int(time.time()) + 3, slot_ms / 1000
        timing = f"--slot-ms {slot_ms} --genesis-time {self.genesis_time}"
        sealcast(f"network new network.toml --external-feed --committees 2 {timing} {validators}")
        for number, it in enumerate(runs):
            node = "--peer-id {peer_id} --address {address}".format(**self.roster_entry(number))
            sealcast(f"network add-node network.toml --before-start {node} {it}")
        settings = {"genesis_time": self.genesis_time, "slot_ms": slot_ms, "proposers": JOINER}
        Path("chain.json").write_text(json.dumps(settings | {"operators": self.operators}))
        self.relay = Relay(self.operators)
        self.running: dict[int, list[subprocess.Popen[bytes]]] = {}
        self.final: list[Block] = []

    def roster_entry(self, number: int) -> Json:
        operator = self.operators[number]
        return {"peer_id": operator["peer_id"], "address": f"/ip4/127.0.0.1/udp/{operator['node_address']}"}

    def slot(self) -> int:
        return int((time.time() - self.genesis_time) // self.slot_seconds)

    def start(self, group: list[int]) -> None:
        for number in group:
            Path(f"{number}/disk").mkdir(exist_ok=True)
            operator = self.operators[number]
            node = f"node --identity {number}/identity --data-dir {number}/disk/node {self.keys[number]} "
            node += f"--listen 127.0.0.1:{operator['node_listens']} --api {operator['api'].removeprefix('http://')} "
            node += "--chain-token-file chain.token"
            commands = {"node": [BINARY, *node.split()], "client": [sys.executable, "-B", str(CLIENT), str(number)]}
            for name, command in commands.items():
                with open(f"{number}/{name}.log", "a") as log:
                    self.running.setdefault(number, []).append(subprocess.Popen(command, stderr=log))

    def kill(self, group: list[int]) -> None:
        processes = [process for number in group for process in self.running.pop(number)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def final_slots(self) -> list[int]:
        """The last at each operator that runs. It holds them against all that anyone has ever called final."""
        slots = []
        for number in self.running:
            try:
                final = ask(self.operators[number]["client_listens"], {"final": True})["final"]
            except OSError:
                final = []
            if final[: len(self.final)] != self.final[: len(final)]:
                sys.exit(f"FAILED: operator {number} has other final blocks")
            self.final = max(self.final, final, key=len)
            slots.append(final[-1]["slot"] if final else -1)
        return slots

    def expect_finality(self, after: str, first_slot: int | None = None) -> None:
        """Waits until a block that is yet to be made is final at every operator."""
        slot = max(self.slot() + 1, 0) if first_slot is None else first_slot
        began = time.time() if first_slot is None else max(time.time(), self.genesis_time + slot * self.slot_seconds)
        while min(self.final_slots()) < slot:
            if time.time() > began + PATIENCE_SECONDS:
                sys.exit(f"FAILED: {after}, nothing new is final everywhere in {PATIENCE_SECONDS} s; see the logs")
            time.sleep(0.1)
        took = time.time() - began
        print(f"slot {self.slot()}: {after}, a new block is final everywhere in {took:.1f} s", flush=True)

    def join(self) -> None:
        self.start([JOINER])
        entry = self.roster_entry(JOINER)
        change = {"nodes": [entry], "deposits": [self.deposit | {"operator": entry["peer_id"]}]}
        for operator in self.operators[:JOINER]:
            ask(operator["client_listens"], {"number": 0, "change": change})
        while not (taken := [it["slot"] for it in self.final if it["change"]]):
            self.expect_finality("while a seventh operator waits to join")
        self.expect_finality("with its stake", taken[0] + DELAY + 1)
        node, until = Node(self.operators[0]["api"], Path("chain.token").read_text()), time.time() + PATIENCE_SECONDS
        while not any(it["stake"] == it["total_stake"] for it in node.certificates(self.final_slots()[0])):
            if time.time() > until:
                sys.exit("FAILED: no final block has the votes of all seven")
            time.sleep(0.1)

    def split(self) -> None:
        self.relay.cut_off, slot = {0, 2, 5}, self.slot()
        time.sleep(2 * DOWN_SECONDS)
        if max(self.final_slots()) >= slot:
            sys.exit("FAILED: half of the stake has finalised a block")
        self.relay.cut_off = set()
        self.expect_finality("after a split in half")

    def restart(self, group: list[int], loses_disks: bool = False) -> None:
        time.sleep(random.uniform(0, self.slot_seconds))
        share = f"{sum(STAKES[it] for it in group) / sum(STAKES[it] for it in self.running):.0%} of the stake"
        self.kill(group)
        for number in group if loses_disks else []:
            shutil.rmtree(f"{number}/disk")
        time.sleep(DOWN_SECONDS)
        self.start(group)
        self.expect_finality(f"after {share} {'lost its disks' if loses_disks else 'was killed'}")

    def lose_blocks(self, number: int) -> None:
        self.kill([number])
        os.remove(f"{number}/disk/blocks")
        self.start([number])
        self.expect_finality("after a client lost its blocks")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for keys, data and logs")
    parser.add_argument("--slot-ms", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=1, help="of the faults")
    parser.add_argument("--development-keys", type=int, default=0, help="so many in all, in place of a keystore each")
    args = parser.parse_args()
    if args.folder.exists():
        parser.error(f"{args.folder} exists; name a new folder")
    os.environ["SEALCAST"] = BINARY  # For the clients, which run in that folder.
    os.umask(0o077)
    args.folder.mkdir(parents=True)
    os.chdir(args.folder)
    network = Network(args.slot_ms, args.development_keys)
    try:
        network.start(list(range(JOINER)))
        network.expect_finality("from genesis", 0)
        network.join()
        for _ in range(args.rounds):
            network.split()
            network.restart([0, 1])
            network.restart(list(network.running))
            network.restart([0, 1], loses_disks=True)
            network.lose_blocks(5)
        print(f"PASSED: all operators agree on {len(network.final)} final blocks")
    finally:
        network.kill(list(network.running))


if __name__ == "__main__":
    main()
