"""A node's first start, under `strace`: it needs no sync, and confirms nothing before the folders above it are synced."""

import contextlib
import re
import signal
import subprocess
import time

import pytest

from network import SEALCAST, Node, free_ports, sealcast, wait_for
from test_keymanager import PATH, Signer

SYNCS = "fsync,fdatasync"


@contextlib.contextmanager
def traced(process, log, *more):
    command = ["strace", "-f", "-y", "-o", log, "-e", f"trace={SYNCS}", *more, "-p", str(process.pid)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.terminate()
            tracer.communicate()


@contextlib.contextmanager
def started_while_syncs_fail(folder, meanwhile, *flags):
    """Calls `meanwhile`, and then mends the disk. Gives a set that at the end has all that was synced from then on."""
    port, synced = free_ports(1)[0], set()
    command = ["sh", "-c", 'read _; exec "$@"', "sh", SEALCAST, "node", "--api", f"127.0.0.1:{port}", *map(str, flags)]
    with subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE) as process:
        try:
            with traced(process, "/dev/null", "-e", f"inject={SYNCS}:error=EIO"):
                process.stdin.close()
                wait_for("the node", lambda: process.poll() is not None or Node(port).get("/eth/v1/node/version").ok)
                assert process.poll() is None, "it has ended"
                meanwhile(Node(port))
                # So that no sync falls between the two tracers.
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.5)
            with traced(process, folder / "syncs"):
                process.send_signal(signal.SIGCONT)
                yield Node(port), synced
            synced.update(re.findall(r"sync\(\d+<([^>]*)>", (folder / "syncs").read_text()))
        finally:
            process.kill()


def test_a_signer_waits_for_its_disk_and_then_syncs_its_folders_and_votes(tmp_path):
    sealcast("network", "new", tmp_path / "network.toml", "--interop", 8, "--slot-ms", 1000)
    entry = ["--peer-id", sealcast("identity", "new", tmp_path / "a.key"), "--address", f"/ip4/127.0.0.1/udp/{free_ports(1)[0]}"]
    sealcast("network", "add-node", tmp_path / "network.toml", "--before-start", *entry, "--validators", "0-7")
    metric = lambda node, name: float(re.search(rf"^sealcast_{name} (.*)", node.get("/metrics").text, re.M)[1])

    def nobody_votes(node):
        first = wait_for("a slot", lambda: metric(node, "slot"))
        wait_for("more slots", lambda: metric(node, "slot") > first + 2)
        assert not metric(node, "slot_coverage_ratio") > 0

    flags = ["--identity", "a.key", "--interop-keys", "0-7", "--data-dir", "new/data"]
    with started_while_syncs_fail(tmp_path, nobody_votes, *flags) as (node, synced):
        wait_for("all votes", lambda: metric(node, "slot_coverage_ratio") == 1)
    assert synced >= {str(tmp_path.resolve() / it) for it in ["", "new", "new/data", "new/data/signer"]}


@pytest.mark.parametrize("has_key", [False, True])
def test_the_keymanager_api_starts_and_changes_nothing_until_its_folder_is_synced(tmp_path, has_key):
    signer = Signer(tmp_path)
    keystores = tmp_path / ("old" if has_key else "new/keystores")
    flags = ["--keystores", keystores, "--password-file", "password"]
    flags += ["--keymanager-api", f"127.0.0.1:{signer.port}", "--keymanager-token-file", "token"]

    def nothing_is_confirmed(node):
        signer.api_port = node.url.rsplit(":")[-1]
        # Its port opens after the node's. Only a failed connection is tried again, so its first answer is judged.
        [keys] = wait_for("the Keymanager API", lambda: [signer.api.data(PATH)], seconds=2)
        assert bool(keys) == has_key
        assert [signer.add().get("code"), signer.remove().get("code")] == [500, 500]

    with started_while_syncs_fail(tmp_path, nothing_is_confirmed, *flags) as (_, synced):
        assert signer.add()["data"] == [{"status": "duplicate" if has_key else "imported"}]
    assert synced >= {str(it.resolve()) for it in [keystores, *[keystores.parent] * (not has_key)]}


def assert_the_password_was_synced_first(log, password, keystores):
    synced = re.findall(r"sync\(\d+<([^>]*)>", log.read_text())
    first_keystore = next(at for at, it in enumerate(synced) if it.startswith(f"{keystores.resolve()}/"))
    assert {str(password.resolve()), str(password.resolve().parent)} <= set(synced[:first_keystore]), synced


def test_377_keys_new_syncs_the_password_before_any_keystore(tmp_path):
    (password := tmp_path / "secrets/password").parent.mkdir()
    password.write_text("hush")
    command = [SEALCAST, "keys", "new", "--kdf", "pbkdf2", "--password-file", password]
    subprocess.run(["strace", "-f", "-y", "-o", "syncs", "-e", f"trace={SYNCS}", *command], cwd=tmp_path, check=True)
    assert_the_password_was_synced_first(tmp_path / "syncs", password, tmp_path / "keystores")


def test_377_so_does_the_keymanager_api(tmp_path):
    signer = Signer(tmp_path)
    with signer.running("password") as process, traced(process, tmp_path / "syncs"):
        assert signer.add()["data"] == [{"status": "imported"}]
    assert_the_password_was_synced_first(tmp_path / "syncs", tmp_path / "password", signer.state / "keystores")


def test_a_node_with_a_chain_of_its_own_syncs_its_folders_before_it_confirms_a_change(tmp_path):
    file = tmp_path / "network.toml"
    sealcast("network", "new", file, "--interop", 8)
    file.write_text(file.read_text().replace('feed = "development"', 'feed = "external"'))
    (tmp_path / "token").write_text("sesame")
    change = {"epoch": "5", "seed": "0x" + "00" * 32, "changes_before": "0", "exits": ["0"]}
    give = lambda node: node.post("/sealcast/v1/chain/epochs", change, auth=("chain", "sesame")).status_code

    def it_is_refused(node):
        assert give(node) >= 500

    with started_while_syncs_fail(tmp_path, it_is_refused, "--chain-token-file", "token") as (node, synced):
        assert give(node) == 200
    assert synced >= {str(tmp_path.resolve()), str(tmp_path.resolve() / "data")}
