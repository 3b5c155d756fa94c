"""Six nodes beside two beacon nodes. Signers are killed after voting, lose their disks, and export their history."""

import asyncio
import contextlib
import hashlib
import json
import os
import shutil
import signal
import time
import uuid

import aiohttp
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

import eth
import hosts
from client import FAILURES
from record import Record
from world import SLOT, at

from .beacon import Beacon
from .chain import APART, EPOCH, EPOCHS, NODES, VICTIMS, keys, public_key, signer_of

BEACON_PORTS, PEER_PORT, API_PORT, KEYMANAGER_PORT = [9596, 9597], 12000, 12100, 12200
PASSWORD = "a passphrase for the audit"
READINGS = [0.32, 0.64, 2 / 3, 1.0]


def keystore(validator):
    """EIP-2335, and cheap to open."""
    salt, iv = os.urandom(32), os.urandom(16)
    key = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), salt, 2)
    sealed = Cipher(algorithms.AES(key[:16]), modes.CTR(iv)).encryptor().update(eth.secret(validator).to_bytes(32))
    kdf = {"dklen": 32, "c": 2, "prf": "hmac-sha256", "salt": salt.hex()}
    crypto = {
        "kdf": {"function": "pbkdf2", "params": kdf, "message": ""},
        "checksum": {"function": "sha256", "params": {}, "message": eth.digest(key[16:] + sealed).hex()},
        "cipher": {"function": "aes-128-ctr", "params": {"iv": iv.hex()}, "message": sealed.hex()},
    }
    about = {"pubkey": public_key(validator)[2:], "path": "", "uuid": str(uuid.uuid4()), "version": 4}
    return json.dumps({"crypto": crypto, **about})


def make_processes(binary, folder, record):
    hosts.shell(f"{binary} network new network.toml --beacon-node http://127.0.0.1:{BEACON_PORTS[0]}", folder)
    hosts.shell(f"umask 077; echo {PASSWORD} > password; echo {hosts.API_TOKEN} > keymanager.token", folder)
    commands, feeds = {}, [f"--beacon-node=http://127.0.0.1:{port}" for port in BEACON_PORTS]
    for node in NODES:
        peer = (
            f"--peer-id $({binary} identity new {node}.key 2>/dev/null) --address /ip4/127.0.0.1/udp/{PEER_PORT + node}"
        )
        owned = f"--validators {keys(node)[0]}-{keys(node)[-1]}"
        hosts.shell(f"{binary} network add-node network.toml {peer} {owned} --before-start 2>/dev/null", folder)
        (folder / f"keys-{node}").mkdir()
        for validator in keys(node):
            (folder / f"keys-{node}/{validator}.json").write_text(keystore(validator))
        signing = [f"--keystores=keys-{node}", "--password-file=password", "--no-key-cache"]
        signing += [f"--keymanager-api=127.0.0.1:{KEYMANAGER_PORT + node}", "--keymanager-token-file=keymanager.token"]
        commands[f"node-{node}"] = [
            binary,
            "node",
            f"--identity={node}.key",
            f"--api=127.0.0.1:{API_PORT + node}",
            *feeds,
        ]
        if node in APART:
            commands[f"signer-{node}"] = [binary, "signer", f"--node=http://127.0.0.1:{API_PORT + node}", *signing]
        else:
            commands[f"node-{node}"] += ["--signer-endpoints", *signing]
    processes = {name: hosts.Process(name, command, folder, record) for name, command in commands.items()}
    for node in VICTIMS:
        processes[signer_of(node)].own_clock()
    return processes


class Play:
    def __init__(self, binary, chain, record, folder):
        self.binary, self.chain, self.record, self.folder = binary, chain, record, folder
        self.beacons = [Beacon(chain, record, port) for port in BEACON_PORTS]
        self.http, self.processes = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=3 * SLOT)), {}

    async def call(self, kind, port, node, path, method="GET", body=None, **notes):
        sent, status, reply = self.record.now(), 0, None
        headers = {"Authorization": f"Bearer {hosts.API_TOKEN}"} if port == KEYMANAGER_PORT else {}
        with contextlib.suppress(*FAILURES):
            async with self.http.request(
                method, f"http://127.0.0.1:{port + node}{path}", json=body, headers=headers
            ) as r:
                reply, status = await r.json(), r.status
        return self.record.add(kind, node=node, body=body, sent=sent, status=status, reply=reply, **notes)

    async def watch(self, node, slot):
        for fraction in READINGS:
            await self.record.until(at(slot, fraction))
            await self.call("read", API_PORT, node, f"/sealcast/v1/aggregates/{slot}", slot=slot)
        await self.call("committees", API_PORT, node, f"/eth/v1/beacon/states/head/committees?slot={slot}", slot=slot)

    async def tempt(self, node, slot, fraction=0.9):
        """Once the signer has had its chance, asks all its keys for what each beacon node now says."""
        await self.record.until(at(slot, fraction))
        for beacon in self.beacons:
            data = self.chain.value(slot, self.record.now(), beacon.justified)
            body = {"validators": [str(v) for v in keys(node)], "data": data}
            await self.call("vote", API_PORT, node, "/sealcast/v1/signer/vote", "POST", body)

    async def export(self, node, disk):
        """From copies of its disk and keystores, so that the stopped signer learns nothing by it and meets no lock."""
        process, sent = self.processes[signer_of(node)], self.record.now()
        copy = self.folder / f"export-{node}-{process.life}"
        shutil.copytree(process.disk, copy) if process.disk.exists() else copy.mkdir()
        keystores = shutil.copytree(self.folder / f"keys-{node}", f"{copy}.keys")

        async def command():
            line = ["keys", "export-history", f"{copy}.json", f"--data-dir={copy}", f"--keystores={keystores}"]
            pipes = {"stdout": asyncio.subprocess.DEVNULL, "stderr": asyncio.subprocess.PIPE}
            child = await asyncio.create_subprocess_exec(self.binary, *line, cwd=self.folder, **pipes)
            _, said = await child.communicate()
            history = None if child.returncode else json.loads(copy.with_suffix(".json").read_text())
            fields = {"keys": list(keys(node)), "history": history, "said": said.decode()}
            self.record.add("export", how="command", node=node, disk=disk, sent=sent, **fields)

        self.tasks.create_task(command())

    async def delete(self, node, disk, validator):
        """Takes one key from a signer that has just started, as soon as it will give it up."""
        body, give_up = {"pubkeys": [public_key(validator)]}, self.record.now() + 2 * SLOT
        self.record.add("deleting", validator=validator)
        while self.record.now() < give_up:
            entry = await self.call("delete", KEYMANAGER_PORT, node, "/eth/v1/keystores", "DELETE", body)
            if entry["status"] == 200 and entry["reply"]["data"][0]["status"] in ("deleted", "not_active"):
                history = json.loads(entry["reply"]["slashing_protection"])
                fields = {"sent": entry["sent"], "keys": [validator], "history": history}
                self.record.add("export", how="delete", node=node, disk=disk, **fields)
                return
            await asyncio.sleep(0.05)

    def delete_a_voter(self, node, disk, slot):
        held = sorted(int(file.stem) for file in (self.folder / f"keys-{node}").glob("*.json"))
        voted = [v for committee in self.chain.committees(slot, at(slot)) for v in committee if v in held]
        self.tasks.create_task(self.delete(node, disk, (voted or held)[0]))

    async def restart(self, node, slot, disk, slow):
        process = self.processes[signer_of(node)]
        await self.record.until(at(slot, 0.45))
        await process.end(signal.SIGKILL)
        process.swap_disk(disk, self.chain.draw("disk", slot, node))
        await self.export(node, disk)
        if slow:
            process.set_clock(-EPOCH * SLOT)
        await process.start(disk)
        self.delete_a_voter(node, disk, slot)
        if slow:
            await asyncio.sleep(0.4 * SLOT)
            process.set_clock(0)

    async def episode(self, kind, slot):
        print(f"slot {slot:3}: {kind}", flush=True)
        self.record.add("episode", fault=kind, slot=slot)
        rng, (first, second) = self.chain.draw("faults", slot), self.beacons
        if kind == "pause":
            await self.record.until(at(slot, rng.uniform(0, 0.3)))
            for node in VICTIMS:
                self.processes[signer_of(node)].pause()
            await asyncio.sleep(rng.uniform(1, EPOCH) * SLOT)
            for node in VICTIMS:
                self.processes[signer_of(node)].resume()
            return
        disks = rng.sample(["old", "empty"], 2) + rng.sample(["old", "empty"], 2)
        for node, disk in zip(VICTIMS, disks):
            self.tasks.create_task(self.restart(node, slot, disk, kind == "slow clock"))
        if kind == "justified less":
            await self.record.until(at(slot, 0.44))
            first.up, second.justified = False, max(slot // EPOCH - 3, 0)
            self.record.add("behind")
            await self.record.until(at(slot + 2 * EPOCH - 2, 0.5))
            first.up, second.justified = True, None
            self.record.add("caught up")

    async def play(self):
        for beacon in self.beacons:
            await beacon.serve()
        self.processes = await asyncio.to_thread(make_processes, self.binary, self.folder, self.record)
        async with asyncio.TaskGroup() as self.tasks:
            for process in self.processes.values():
                await process.start("empty")
            for slot in range(EPOCHS * EPOCH):
                await self.record.until(at(slot))
                self.record.add("load", load=os.getloadavg()[0])
                if slot % (3 * EPOCH) == EPOCH + 1:
                    for node in VICTIMS:
                        self.processes[signer_of(node)].back_up()
                if slot in self.chain.episodes:
                    self.tasks.create_task(self.episode(self.chain.episodes[slot], slot))
                for node in NODES:
                    self.tasks.create_task(self.watch(node, slot))
                    if node not in APART:
                        self.tasks.create_task(self.tempt(node, slot))
        await asyncio.gather(*(process.end(signal.SIGTERM) for process in self.processes.values()))
        await self.http.close()
        for beacon in self.beacons:
            beacon.up = False


def run(chain, folder, play=Play, **about):
    folder.mkdir(parents=True)
    binary = shutil.copy(os.environ["SEALCAST"], folder)
    hosts.shell("mount -t tmpfs none /dev/shm; ip link set lo up")
    record = Record(folder / "record.jsonl", int(time.time()) + 6)
    about |= {"commit": hosts.commit(), "cores": os.cpu_count()}
    record.add("run", seed=chain.seed, beacon=True, slots=EPOCHS * EPOCH, **about)

    async def main():
        await play(binary, chain, record, folder).play()

    asyncio.run(main())
    record.close()
    os.remove(binary)
