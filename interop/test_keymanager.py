"""The Keymanager API: with Lodestar's client, and with the node killed at each disk call. And the watch, beside a beacon chain."""

import contextlib
import itertools
import json
import shutil
import signal
import subprocess

import pytest
import requests

from made_up_chain import BeaconNode, Chain
from network import HERE, SEALCAST, Node, free_ports, sealcast, wait_for
from programs import Programs

TOKEN, PASSWORD, PATH = "sesame", "hush", "/eth/v1/keystores"
TARGET = "77"


class Signer:
    """A node with no keys of its own yet, whose slot is so long that only the API makes it write."""

    def __init__(self, folder):
        self.folder, self.state, [self.api_port, port] = folder, folder / "state", free_ports(2)
        (folder / "password").write_text(PASSWORD)
        (folder / "token").write_text(TOKEN)
        self.key = sealcast("keys", "new", "--kdf", "pbkdf2", "--keystores", folder / "old", "--password-file", folder / "password")
        self.keystore = folder / "old" / f"{self.key}.json"
        sealcast("network", "new", folder / "network.toml", "--interop", 8, "--slot-ms", 3_600_000)
        (self.state / "passwords").mkdir(parents=True)
        self.port, self.api = port, Node(port)
        self.api.http.headers["Authorization"] = f"Bearer {TOKEN}"

    @contextlib.contextmanager
    def running(self, passwords="state/passwords"):
        flags = ["--network", self.folder / "network.toml", "--data-dir", self.state, "--api", f"127.0.0.1:{self.api_port}"]
        flags += ["--keystores", self.state / "keystores", "--password-file", self.folder / passwords]
        flags += ["--keymanager-api", f"127.0.0.1:{self.port}", "--keymanager-token-file", self.folder / "token"]
        with subprocess.Popen([SEALCAST, "node", *flags]) as process:
            try:
                wait_for("the node to start again", lambda: self.api.get(PATH).ok)
                yield process
            finally:
                process.kill()

    def has_key(self):
        return bool(self.api.data(PATH))

    def add(self):
        root = Node(self.api_port).data("/eth/v1/beacon/genesis")["genesis_validators_root"]
        votes = [{"source_epoch": "0", "target_epoch": TARGET}]
        history = {
            "metadata": {"interchange_format_version": "5", "genesis_validators_root": root},
            "data": [{"pubkey": self.key, "signed_blocks": [], "signed_attestations": votes}],
        }
        body = {"keystores": [self.keystore.read_text()], "passwords": [PASSWORD]}
        return self.api.post(PATH, body | {"slashing_protection": json.dumps(history)}).json()

    def remove(self):
        return self.api.http.delete(self.api.url + PATH, json={"pubkeys": [self.key]}, timeout=30).json()


def test_lodestars_client_adds_and_removes_a_key(tmp_path):
    signer = Signer(tmp_path)
    with signer.running():
        arguments = [signer.api.url, TOKEN, signer.keystore, PASSWORD]
        subprocess.run(["node", HERE / "keymanager.mjs", *arguments], check=True, timeout=60)


def reply_if_killed_at(process, call, nth, request):
    """Makes the request, and kills the process as one of its threads enters this system call for the nth time."""
    command = ["strace", "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={nth}", "-p", str(process.pid)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        assert "attached" in tracer.stderr.readline()
        try:
            return request()
        except requests.ConnectionError:
            assert process.wait(10) == -signal.SIGKILL
        finally:
            tracer.kill()


@pytest.mark.parametrize("change", ["add", "remove"])
def test_wherever_a_change_is_killed_a_key_has_its_history_and_a_reply_holds(tmp_path, change):
    signer, before, kills, outcomes = Signer(tmp_path), tmp_path / "before", 0, set()
    with signer.running():
        assert change == "add" or signer.add()["data"] == [{"status": "imported"}]
    shutil.copytree(signer.state, before)
    for call in ["openat", "pwrite64", "fdatasync", "fsync", "/^rename", "/^unlink"]:
        for nth in itertools.count(1):
            shutil.rmtree(signer.state)
            shutil.copytree(before, signer.state)
            with signer.running() as process:
                reply = reply_if_killed_at(process, call, nth, getattr(signer, change))
            with signer.running():
                has_key, history = signer.has_key(), json.loads(signer.remove()["slashing_protection"])
                targets = [vote["target_epoch"] for key in history["data"] for vote in key["signed_attestations"]]
                assert targets == [TARGET] or (change == "add" and not has_key), f"{call} {nth}"
            if reply:
                assert has_key == (change == "add"), f"{call} {nth}"
                break
            kills, outcomes = kills + 1, outcomes | {has_key}
    print(f"killed at {kills} points")
    assert outcomes == {False, True}, "the kills did not fall on both sides of the change"


class SeesValidatorTwo(BeaconNode):
    def reply(self, path, query, request):
        if path[:2] == ["validator", "liveness"]:
            return {"data": [{"index": index, "is_live": index == "2"} for index in json.loads(request.body)]}
        if path[:2] == ["beacon", "headers"]:
            name = self.head()[1] if path[2] == "head" else path[2]
            slot = next(max(0, int(at)) for at, block in self.chain.blocks if block == name)
            return {"data": {"root": name, "header": {"message": {"slot": str(slot), "parent_root": self.chain.head(slot)[1]}}}}
        if path[:2] == ["beacon", "blocks"]:
            return {"data": []}
        return super().reply(path, query, request)


def test_the_watch_sees_a_key_that_votes_only_on_the_beacon_chain(tmp_path):
    with Programs(tmp_path) as programs:
        beacon_node, file, [p2p, api, metrics] = programs.enter_context(SeesValidatorTwo(Chain())), tmp_path / "network.toml", free_ports(3)
        sealcast("network", "new", file, "--beacon-node", beacon_node.url)
        peer = sealcast("identity", "new", tmp_path / "node.key")
        sealcast("network", "add-node", file, "--peer-id", peer, "--address", f"/ip4/127.0.0.1/udp/{p2p}", "--validators", "0-7")
        flags = ["--identity", "node.key", "--api", f"127.0.0.1:{api}", "--beacon-node", beacon_node.url]
        programs.start("node", SEALCAST, "node", *flags, "--interop-keys", "4-7", "--watch-epochs", 1)
        flags = ["--node", Node(api).url, "--data-dir", "apart", "--metrics", f"127.0.0.1:{metrics}"]
        programs.start("signer", SEALCAST, "signer", *flags, "--interop-keys", "0-3", "--watch-epochs", 1)
        for port, state in [(api, "signing"), (metrics, "withheld")]:
            wait_for(f"four keys to be {state}", lambda: f'signer_keys{{state="{state}"}} 4' in Node(port).get("/metrics").text)
