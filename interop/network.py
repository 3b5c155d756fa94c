"""Starts real nodes with the commands that an operator would use, and talks to them over HTTP."""

import contextlib
import json
import os
import random
import socket
import subprocess
import time
from pathlib import Path

import requests

SEALCAST = os.environ["SEALCAST"]
HERE = Path(__file__).parent
REPO = HERE.parent
# A copy. Pytest changes the real one between tests, and a process that a thread starts just then fails with EFAULT.
ENVIRONMENT = dict(os.environ)
SSZ = "application/octet-stream"


def sealcast(*args):
    return subprocess.check_output([SEALCAST, *map(str, args)], env=ENVIRONMENT, text=True).strip()


def doctor(folder, data_dir, node, *flags):
    """Its report. It exits with 1 exactly when a check has failed."""
    command = [SEALCAST, "doctor", "--data-dir", data_dir, "--api", node.url, *flags]
    done = subprocess.run(command, cwd=folder, env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
    assert done.returncode == int("FAIL" in done.stdout), done.stdout + done.stderr
    return done.stdout


def wait_for(what, attempt, seconds=30):
    """Repeats `attempt` until it gives something true."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        with contextlib.suppress(requests.ConnectionError):
            if result := attempt():
                return result
        time.sleep(0.05)
    raise TimeoutError(f"waited {seconds} s for {what}")


GIVEN_PORTS = set()


def free_ports(count):
    """From below the range that outgoing connections use, so that none is taken before its node starts.

    Each is free for both TCP and UDP. None is given twice, since its first holder may be yet to start, or to start again.
    """
    ports = []
    for port in random.sample(sorted(set(range(20000, 32000)) - GIVEN_PORTS), count + 1000):
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp, contextlib.suppress(OSError):
            tcp.bind(("0.0.0.0", port))
            udp.bind(("0.0.0.0", port))
            ports.append(port)
        if len(ports) == count:
            GIVEN_PORTS.update(ports)
            return ports
    raise OSError("no free ports")


def events(response):
    """The (name, body) pairs of a stream of server-sent events. A comment gives (None, None)."""
    name = None
    for line in response.iter_lines(chunk_size=None, decode_unicode=True):
        if line.startswith("event:"):
            name = line.removeprefix("event:").strip()
        elif line.startswith("data:"):
            yield name, json.loads(line.removeprefix("data:"))
        elif line.startswith(":"):
            yield None, None


class Node:
    def __init__(self, port):
        self.url = f"http://127.0.0.1:{port}"
        self.http = requests.Session()
        self.http.trust_env = False

    def get(self, path, **options):
        return self.http.get(self.url + path, timeout=30, **options)

    def post(self, path, body, **options):
        """Posts bytes as SSZ, and anything else as JSON."""
        if isinstance(body, bytes):
            return self.http.post(self.url + path, body, headers={"Content-Type": SSZ}, timeout=30, **options)
        return self.http.post(self.url + path, json=body, timeout=30, **options)

    def data(self, path, **params):
        response = self.get(path, params=params)
        assert response.status_code == 200, response.text
        return response.json()["data"]

    def ssz(self, path, **params):
        response = self.get(path, params=params, headers={"Accept": SSZ})
        assert (response.status_code, response.headers["Content-Type"]) == (200, SSZ), response.text
        return response.content


class Network:
    """Operators with equal ranges of the validators, and one builder. Use it in a `with`.

    `flags` go to `sealcast network new`. The first `signing` operators vote by themselves; the others hold no keys.
    """

    def __init__(self, folder, validators, *flags, operators=2, signing=0, protocol=""):
        self.folder, self.file = folder, folder / "network.toml"
        sealcast("network", "new", self.file, "--interop", validators, *flags)
        text = self.file.read_text().replace("values = 1", "values = 2")
        self.file.write_text(text + (f"\n[protocol]\n{protocol}\n" if protocol else ""))

        ports, self.nodes, self.commands = iter(free_ports(2 * operators + 1)), [], []
        for index in range(operators + 1):
            api = next(ports)
            command = [SEALCAST, "node", "--network", self.file, "--api", f"127.0.0.1:{api}"]
            command += ["--data-dir", folder / f"data{index}"]
            if index < operators:
                identity = folder / f"node{index}.identity"
                owned = f"{validators * index // operators}-{validators * (index + 1) // operators - 1}"
                sealcast(
                    *("network", "add-node", self.file, "--before-start", "--peer-id", sealcast("identity", "new", identity)),
                    *("--address", f"/ip4/127.0.0.1/udp/{next(ports)}"),
                    *(["--validators", owned] if 'homes = "operator"' in text else []),
                )
                command += ["--identity", identity]
                command += ["--interop-keys", owned, "--signer-endpoints"] if index < signing else []
            self.nodes.append(Node(api))
            self.commands.append(command)
        self.builder = self.nodes[-1]

    def __enter__(self):
        self.processes = []
        with contextlib.ExitStack() as running:
            for command in self.commands:
                process = running.enter_context(subprocess.Popen(command))
                running.callback(process.kill)
                self.processes.append(process)
            for node in self.nodes:
                wait_for(f"{node.url} to be ready", lambda: node.get("/eth/v1/node/health").status_code == 200)
            self.genesis = self.builder.data("/eth/v1/beacon/genesis")
            self.slot_seconds = int(self.builder.data("/eth/v1/config/spec")["SLOT_DURATION_MS"]) / 1000
            # A node is owed votes from the first slot that begins 2 s after it started.
            time.sleep(2)
            self.running = running.pop_all()
        return self

    def __exit__(self, *_):
        self.running.close()

    def slot(self):
        return int((time.time() - int(self.genesis["genesis_time"])) // self.slot_seconds)

    def sleep_until(self, slot):
        """Sleeps until this moment, in slots: 7.5 is half way through slot 7."""
        time.sleep(max(0, int(self.genesis["genesis_time"]) + slot * self.slot_seconds - time.time()))

    def next_slot(self):
        """The next slot, with at least half a slot left to prepare for it."""
        slot = self.slot()
        if time.time() > int(self.genesis["genesis_time"]) + (slot + 0.5) * self.slot_seconds:
            slot += 1
            self.sleep_until(slot + 0.01)
        return slot + 1
