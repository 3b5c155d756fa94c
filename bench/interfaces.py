#!/usr/bin/env python3
"""Times a node's HTTP interfaces on small and large inputs, in a network of 400,000 validators.

Each node is alone on its roster. Ports 5052, 5053, 9000 and 9001 must be free.
"""

import argparse
import contextlib
import hashlib
import json
import os
import signal
import struct
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

VALIDATORS, PORT, SECRET = 400_000, 5052, "0123456789abcdef" * 2
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
JSON, SSZ = "application/json", "application/octet-stream"
GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
# Of AES-128-CTR, under the key and counter that all keystores here have.
KEYSTREAM = 0xF327F44827D4F2B1DEE8CB4A7BE642A36AC5D1A9C72E45E57E0FA4E2DFD7E1D1
KEYS = (5000, 50_000)
Json = dict[str, Any]
Process = subprocess.Popen[bytes]


def request(path: str, body: object = None, port: int = PORT) -> urllib.request.Request:
    headers = {"Content-Type": SSZ if isinstance(body, bytes) else JSON, "Authorization": f"Bearer {SECRET}"}
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    return urllib.request.Request(f"http://127.0.0.1:{port}{path}", data, headers)


def ask(path: str, body: object = None, port: int = PORT) -> Json:
    reply: Json = json.load(OPENER.open(request(path, body, port)))
    return reply


def show(name: str, seconds: float) -> None:
    print(f"{1000 * seconds:6.0f} ms  {name}", flush=True)


def timed(name: str, *requests: urllib.request.Request) -> None:
    """Sends them all at once, and prints when the last reply was complete."""

    def read(one: urllib.request.Request) -> None:
        with OPENER.open(one, timeout=60) as reply:
            while reply.readinto(scratch):
                pass

    scratch, began = bytearray(1 << 20), time.monotonic()
    with ThreadPoolExecutor(len(requests)) as pool:
        list(pool.map(read, requests))
    show(name, time.monotonic() - began)


@contextlib.contextmanager
def running(command: list[str], folder: str) -> Iterator[Process]:
    with subprocess.Popen(command, cwd=folder, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def network(
    binary: str, number: int, chain: str, flags: str, validators: int = VALIDATORS
) -> Iterator[Callable[..., contextlib.AbstractContextManager[Process]]]:
    """Gives what starts its only node, or another command beside it."""
    with tempfile.TemporaryDirectory() as folder:

        def run(line: str) -> str:
            return subprocess.check_output([binary, *line.split()], cwd=folder, text=True).strip()

        Path(folder, "secret").write_text(SECRET)
        run(f"network new network.toml --interop {validators} {chain}")
        entry = f"--peer-id {run('identity new key')} --address /ip4/127.0.0.1/udp/{9000 + number}"
        run(f"network add-node network.toml --before-start {entry} --validators 0-{validators - 1}")
        own = f"node --identity key --api 127.0.0.1:{PORT + number} {flags}"
        yield lambda command=own: running([binary, *command.split()], folder)


@contextlib.contextmanager
def node(binary: str, number: int, chain: str, flags: str, validators: int = VALIDATORS) -> Iterator[Process]:
    with network(binary, number, chain, flags, validators) as start, start() as process:
        while process.poll() is None:
            with contextlib.suppress(OSError):
                ask("/eth/v1/beacon/genesis", port=PORT + number)
                break
            time.sleep(0.05)
        yield process


def next_slot(genesis: int, seconds: int) -> int:
    slot = max(0, int(time.time() - genesis) // seconds + 1)
    time.sleep(genesis + slot * seconds + 0.2 - time.time())
    return slot


def as_ssz(single: Json) -> bytes:
    data = single["data"]
    numbers = (single["committee_index"], single["attester_index"], data["slot"], data["index"])
    parts = [struct.pack("<4Q", *map(int, numbers)), bytes.fromhex(data["beacon_block_root"][2:])]
    for checkpoint in (data["source"], data["target"]):
        parts += [struct.pack("<Q", int(checkpoint["epoch"])), bytes.fromhex(checkpoint["root"][2:])]
    return b"".join([*parts, bytes.fromhex(single["signature"][2:])])


def singles(binary: str) -> None:
    """Another node of the same chain signs them. It stands still during the posts, since it has work of its own."""
    genesis, seconds, counts = int(time.time()) + 10, 14, (1, 1000, 5000, 20_000)
    chain, voters = f"--genesis-time {genesis} --slot-ms {seconds}000", [str(it) for it in range(sum(counts))]
    flags = f"--signer-endpoints --interop-keys 0-{voters[-1]}"
    with node(binary, 0, chain, ""), node(binary, 1, chain, flags) as signer:
        for form in ("JSON", "SSZ"):
            slot = next_slot(genesis, seconds)
            data = ask(f"/eth/v1/validator/attestation_data?slot={slot}")["data"]
            signed = ask("/sealcast/v1/signer/vote", {"validators": voters, "data": data}, PORT + 1)["data"]
            duties = ask(f"/eth/v1/validator/duties/attester/{slot}", voters)["data"]
            votes = [
                {
                    "committee_index": duty["committee_index"],
                    "attester_index": duty["validator_index"],
                    "data": data,
                    "signature": answer["signature"],
                }
                for duty, answer in zip(duties, signed, strict=True)
            ]
            signer.send_signal(signal.SIGSTOP)
            for count in counts:
                some, votes = votes[:count], votes[count:]
                body = some if form == "JSON" else b"".join(map(as_ssz, some))
                timed(f"{count} singles, {form}", request("/eth/v2/beacon/pool/attestations", body))
            signer.send_signal(signal.SIGCONT)


def readers(binary: str) -> None:
    genesis, seconds = int(time.time()) + 4, 4
    with node(binary, 0, f"--genesis-time {genesis}", f"--interop-keys 0-{VALIDATORS * 99 // 100}"):
        while (slot := next_slot(genesis, seconds) - 1) < 3:
            pass
        for path in (
            f"/eth/v1/beacon/states/head/committees?slot={slot}",
            f"/sealcast/v1/aggregates/{slot}",
            f"/sealcast/v1/attestations/{slot}",
            f"/sealcast/v1/certificates/{slot}",
            "/sealcast/v1/status",
            "/metrics",
        ):
            name = path.removesuffix(f"/{slot}").split("?")[0].rsplit("/", 1)[1]
            timed(name, request(path))
            timed(f"{name} x 200", *(request(path) for _ in range(200)))
        timed("certificates with proofs", request(f"/sealcast/v1/certificates/{slot}?proofs=true"))
        timed("slots", request("/sealcast/v1/slots"))
        for count, at_once in ((1, 1), (30_000, 1), (30_000, 20)):
            ids = [str(it) for it in range(count)]
            for name, path, body in (
                ("duties", f"/eth/v1/validator/duties/attester/{slot}", ids),
                ("validators", "/eth/v1/beacon/states/head/validators", {"ids": ids}),
                ("homes", "/sealcast/v1/homes", {"ids": ids}),
            ):
                timed(f"{name} of {count} x {at_once}", *(request(path, body) for _ in range(at_once)))
        slot = next_slot(genesis, seconds)
        time.sleep(1)
        timed("running aggregates x 200", *(request(f"/sealcast/v1/aggregates/{slot}") for _ in range(200)))
        timed("liveness of 30000", request(f"/eth/v1/validator/liveness/{slot - 1}", ids))


def keystore(index: int, public_key: str) -> str:
    """That of a development key. It takes no time to open, so that all else shows."""
    secret = int.from_bytes(hashlib.sha256(index.to_bytes(32, "little")).digest(), "little") % GROUP_ORDER
    key, sealed = hashlib.pbkdf2_hmac("sha256", SECRET.encode(), bytes(32), 2), (secret ^ KEYSTREAM).to_bytes(32)
    kdf = {"dklen": 32, "c": 2, "prf": "hmac-sha256", "salt": bytes(32).hex()}
    crypto = {
        "kdf": {"function": "pbkdf2", "params": kdf, "message": ""},
        "checksum": {"function": "sha256", "params": {}, "message": hashlib.sha256(key[16:] + sealed).hexdigest()},
        "cipher": {"function": "aes-128-ctr", "params": {"iv": bytes(16).hex()}, "message": sealed.hex()},
    }
    return json.dumps({"version": 4, "uuid": str(uuid.uuid4()), "path": "", "pubkey": public_key[2:], "crypto": crypto})


def imports(binary: str) -> None:
    flags = f"--keystores keys --password-file secret --keymanager-api 127.0.0.1:{PORT + 1}"
    with node(binary, 0, "", f"{flags} --keymanager-token-file secret"):
        time.sleep(1)
        found = ask("/eth/v1/beacon/states/head/validators", {"ids": [str(it) for it in range(3201)]})["data"]
        keystores = [keystore(int(it["index"]), it["validator"]["pubkey"]) for it in found]
        for count in (1, 100, 3000, 100):
            body = {"keystores": [keystores.pop() for _ in range(count)], "passwords": [SECRET] * count}
            timed(f"import of {count} keys", request("/eth/v1/keystores", body, PORT + 1))
        held = [it["validating_pubkey"] for it in ask("/eth/v1/keystores", port=PORT + 1)["data"]]
        removal = request("/eth/v1/keystores", {"pubkeys": held}, PORT + 1)
        removal.method = "DELETE"
        timed(f"removal of {len(held)} keys", removal)


def has_its_keys() -> bool:
    with contextlib.suppress(OSError):
        return b"sealcast_signer_keystores_digest" in OPENER.open(request("/metrics")).read()
    return False


def starts(binary: str) -> None:
    """The first start writes the key cache, and the others open it. A signer can vote as soon as its keys are open."""
    with node(binary, 0, "", ""):
        pages = ([str(it) for it in range(first, first + 10_000)] for first in range(0, max(KEYS), 10_000))
        found = [it for ids in pages for it in ask("/eth/v1/beacon/states/head/validators", {"ids": ids})["data"]]
    for count in KEYS:
        with tempfile.TemporaryDirectory() as keys:
            for index, it in enumerate(found[:count]):
                Path(keys, f"{index}.json").write_text(keystore(index, it["validator"]["pubkey"]))
            with network(binary, 0, "", f"--keystores {keys} --password-file secret", count) as start:
                for name in ("first start", "restart", "restart", "restart"):
                    began = time.monotonic()
                    with start() as process:
                        while process.poll() is None and not has_its_keys():
                            time.sleep(0.02)
                        show(f"{name} with {count} keystores", time.monotonic() - began)


def streams(binary: str) -> None:
    """A remote signer votes, and readers wait for the quorum, of whom a node takes 64. Times are from the slot's start."""
    for count in KEYS:
        genesis, seconds = int(time.time()) + 4, 4
        with (
            network(binary, 0, f"--genesis-time {genesis}", "", count) as start,
            start(),
            start(f"signer --interop-keys 0-{count - 1} --data-dir signer"),
        ):
            while next_slot(genesis, seconds) < 4:
                pass
            for readers in (1, 60, 1, 60):
                slot = next_slot(genesis, seconds) + 1
                time.sleep(seconds - 1)
                with ThreadPoolExecutor(readers) as pool:
                    heard = max(pool.map(quorum_heard, [slot] * readers))
                show(f"quorum of {count} remote keys, at {readers} streams", heard - genesis - slot * seconds)


def quorum_heard(slot: int) -> float:
    """When a stream of all events has told of the quorum in this slot, or a later one."""
    topic = b""
    with OPENER.open(request("/sealcast/v1/events?topics=aggregate,quorum"), timeout=60) as events:
        for line in events:
            if line.startswith(b"data:") and b"quorum" in topic and int(json.loads(line[5:])["slot"]) >= slot:
                break
            topic = line if line.startswith(b"event:") else topic
    return time.time()


def main() -> None:
    parts = {part.__name__: part for part in (singles, readers, imports, starts, streams)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--only", choices=list(parts))
    options = parser.parse_args()
    os.umask(0o077)
    for name, part in parts.items():
        if options.only in (None, name):
            try:
                part(str(options.binary.resolve()))
            except urllib.error.HTTPError as error:
                print(f"{name} ended at {error.url}: {error.read(300).decode()}")


if __name__ == "__main__":
    main()
