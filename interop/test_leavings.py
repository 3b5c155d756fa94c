"""Keys that have left a shared record stay away, and the others keep to it. A number in a test's name is that of its page in the journal."""

import contextlib
import json
import os
import shutil
import subprocess
import time
import tomllib
from urllib.request import Request

import pytest
from network import SEALCAST, free_ports
from two_signers import OPENER, http

PASSWORD, TOKEN = "a long passphrase", "t" * 32
IS_SHARED = "these keys have a shared signing record"


def wait(what, is_so):
    until = time.time() + 30
    while not is_so():
        assert time.time() < until, f"gave up waiting for {what}"
        time.sleep(0.05)


def call(method, url, body):
    """The JSON of a successful reply, or None."""
    headers = {"Authorization": f"Bearer {TOKEN}"} | dict.fromkeys(["Accept", "Content-Type"], "application/json")
    with contextlib.suppress(OSError):
        return json.load(OPENER.open(Request(url, json.dumps(body).encode(), headers, method=method), timeout=30))
    return None


class Site:
    """One etcd member, one node, and three keys in the folders `a` and `b`. Signer X has the keystores X and the data X.data."""

    def __init__(self, folder):
        self.folder, self.running, self.ports = folder, {}, {}
        self.env = os.environ | {"XDG_STATE_HOME": str(folder / "state")}
        self.store, self.peer, api, listen = free_ports(4)
        self.shared, self.node = f"--shared-record http://127.0.0.1:{self.store}", f"http://127.0.0.1:{api}"
        (folder / "password").write_text(PASSWORD)
        (folder / "token").write_text(TOKEN)
        self.keys = self.run("keys new --count 3 --keystores a --password-file password --kdf pbkdf2").stdout.split()
        shutil.copytree(folder / "a", folder / "b")
        self.run("keys deposits deposits.json --keystores a --password-file password")
        self.run("network new network.toml --deposits deposits.json --committees 1 --slot-ms 500")
        self.root = tomllib.loads((folder / "network.toml").read_text())["chain"]["genesis_validators_root"]
        self.node_line = f"{SEALCAST} node --data-dir node --api 127.0.0.1:{api} --listen 127.0.0.1:{listen}"

    def run(self, line, code=0, before=()):
        ended = subprocess.run(
            [*before, SEALCAST, *line.split()],
            check=False,
            cwd=self.folder,
            env=self.env,
            capture_output=True,
            text=True,
            timeout=60,
        )
        assert ended.returncode == code, f"{line}: {ended.stderr}"
        return ended

    def history(self, verb, file, name, more="", code=0, **how):
        return self.run(
            f"keys {verb}-history {file} --keystores {name} --data-dir {name}.data {more}", code, **how
        ).stderr

    def spawn(self, name, line):
        with (self.folder / f"{name}.log").open("a") as log:
            self.running[name] = subprocess.Popen(line.split(), cwd=self.folder, env=self.env, stderr=log)

    def stop(self, *names):
        for name in names:
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def start_store(self):
        client, peer = (f"http://127.0.0.1:{port}" for port in (self.store, self.peer))
        self.spawn(
            "etcd",
            f"etcd --data-dir etcd --heartbeat-interval 20 --election-timeout 100 --listen-client-urls {client} "
            f"--advertise-client-urls {client} --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} "
            f"--initial-cluster default={peer}",
        )
        wait("the store", lambda: http(f"{client}/v3/kv/range", {"key": "AA=="}))

    def start_node(self, more=""):
        self.spawn("node", f"{self.node_line} {more}")
        wait("the node", lambda: http(f"{self.node}/sealcast/v1/node"))
        self.run("keys confirm-time --data-dir node")

    def empty_store(self):
        self.stop("etcd")
        shutil.rmtree(self.folder / "etcd")
        self.start_store()

    def signer(self, name):
        return f"signer --node {self.node} --keystores {name} --data-dir {name}.data --password-file password"

    def start(self, name, more=None):
        manager, signing = self.ports[name] = free_ports(2)
        apis = f"--keymanager-api 127.0.0.1:{manager} --keymanager-token-file token --signing-api 127.0.0.1:{signing}"
        log = self.folder / f"{name}.log"
        log.write_text("")
        self.spawn(name, f"{SEALCAST} {self.signer(name)} {apis} {self.shared if more is None else more}")
        wait("the signer", lambda: "signer started" in log.read_text())

    def manage(self, name, method, body):
        return call(method, f"http://127.0.0.1:{self.ports[name][0]}/eth/v1/keystores", body)

    def delete(self, name, key):
        wait("the deletion", lambda: self.manage(name, "DELETE", {"pubkeys": [key]}))

    def post(self, name, key):
        keystore = (self.folder / "b" / f"{key}.json").read_text()
        assert (
            self.manage(name, "POST", {"keystores": [keystore], "passwords": [PASSWORD]})["data"][0]["status"]
            != "error"
        )

    def signing(self, name):
        """The keys with which it reveals a RANDAO."""
        fork = {"previous_version": "0x05000000", "current_version": "0x05000000", "epoch": "0"}
        body = {"type": "RANDAO_REVEAL", "randao_reveal": {"epoch": "0"}}
        body["fork_info"] = {"fork": fork, "genesis_validators_root": self.root}
        url = f"http://127.0.0.1:{self.ports[name][1]}/api/v1/eth2/sign"
        return [key for key in self.keys if call("POST", f"{url}/{key}", body)]

    def signing_after_a_start(self, name, more=None):
        self.start(name, more)
        keys = self.signing(name)
        self.stop(name)
        return keys

    def delete_the_first_key_while_b_is_down(self):
        self.start("a")
        self.delete("a", self.keys[0])
        self.stop("a")

    def refusal(self, name):
        return self.run(self.signer(name), 2).stderr


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    try:
        site.start_store()
        site.start_node()
        yield site
    finally:
        site.stop(*list(site.running))


@pytest.mark.parametrize("goes_on_sharing", [True, False])
def test_1200_an_export_and_its_import_revive_no_key_that_was_deleted_at_the_other_signer(site, goes_on_sharing):
    site.delete_the_first_key_while_b_is_down()
    flags = site.shared * goes_on_sharing
    site.history("export", "backup.json", "b", site.shared)
    site.history("import", "backup.json", "b", flags)
    assert site.signing_after_a_start("b", flags) == site.keys[1:]


def test_1200_neither_an_old_history_nor_a_second_export_revives_keys_that_have_moved_out(site):
    site.signing_after_a_start("a", "")
    site.history("export", "local.json", "a")
    site.history("import", "local.json", "a", site.shared)
    time.sleep(0.5)
    site.history("export", "shared.json", "a", site.shared)
    assert "do not sign here" in site.history("import", "local.json", "b", site.shared)
    assert site.signing_after_a_start("b") == []
    site.history("export", "second.json", "b", site.shared)
    site.history("import", "second.json", "b", site.shared, code=2)
    assert site.signing_after_a_start("b") == []
    assert site.keys[0] in site.history("import", "shared.json", "b", site.shared)
    assert site.signing_after_a_start("b") == site.keys


def test_1201_a_leaving_outlasts_the_store_and_every_signers_life(site):
    site.start("b")
    site.delete_the_first_key_while_b_is_down()
    wait("the leaving", lambda: site.signing("b") == site.keys[1:])
    site.stop("b")
    site.empty_store()
    shutil.rmtree(site.folder / "b.data")
    assert site.signing_after_a_start("b") == site.keys[1:]


def test_1201_the_signer_that_deleted_its_last_key_tells_an_emptied_store(site):
    site.start("a")
    for key in site.keys:
        site.delete("a", key)
    site.stop("a")
    site.empty_store()
    site.start("a")
    site.start("b")
    wait("the leavings", lambda: site.signing("b") == [])


def test_1202_a_deleted_key_comes_back_by_its_keystore_alone_and_only_once(site):
    site.delete_the_first_key_while_b_is_down()
    site.start("b")
    assert "left the shared record" in site.run("keys import b --keystores b --password-file password", 2).stderr
    site.run(f"keys import a/{site.keys[0]}.json.deleted --keystores a --password-file password")
    site.start("a")
    wait("the return", lambda: site.signing("a") == site.signing("b") == site.keys)
    site.stop("a")
    site.delete("b", site.keys[0])
    site.start("a")
    time.sleep(1)
    assert site.signing("a") == site.keys[1:]


def test_1203_an_export_stops_only_its_own_keys_and_none_if_it_cannot_retire_them(site):
    for key in site.keys[1:]:
        (site.folder / "b" / f"{key}.json").unlink()
    site.delete_the_first_key_while_b_is_down()
    site.start("b")
    site.post("b", site.keys[0])
    (site.folder / "none").mkdir()
    assert "holds no keystore" in site.history("export", "none.json", "none", site.shared, code=2)
    read_only = ["unshare", "--mount", "--map-root-user", "sh", "-c", 'mount --bind -o ro a a && exec "$@"', "sh"]
    if subprocess.run([*read_only, "true"], cwd=site.folder, check=False).returncode == 0:
        site.history("export", "failed.json", "a", site.shared, code=2, before=read_only)
        assert site.signing_after_a_start("a") == site.keys[1:]
    site.history("export", "out.json", "a", site.shared)
    assert {it["pubkey"] for it in json.loads((site.folder / "out.json").read_text())["data"]} == set(site.keys[1:])
    site.stop("b")
    assert site.signing_after_a_start("b") == site.keys[:1]


def test_1203_keys_that_a_failed_export_has_stopped_leave_with_the_next(site):
    site.signing_after_a_start("a")
    in_the_way = site.folder / "a" / "sealcast-history.draft"
    in_the_way.mkdir()
    assert "may have stopped" in site.history("export", "out.json", "a", site.shared, code=2)
    in_the_way.rmdir()
    site.history("export", "out.json", "a", site.shared)
    site.history("import", "out.json", "a", site.shared)
    assert site.signing_after_a_start("a") == site.keys


def test_1204_the_marker_follows_its_keys_and_no_others(site):
    site.signing_after_a_start("a")
    shutil.copytree(site.folder / "a", site.folder / "a.bak")
    site.run("keys import a.bak --keystores restored --password-file password")
    # With no other note on the machine.
    site.env["XDG_STATE_HOME"] += "-2"
    shutil.copytree(site.folder / "a", site.folder / "visible", ignore=shutil.ignore_patterns(".*"))
    assert IS_SHARED in site.refusal("restored") and IS_SHARED in site.refusal("visible")

    # As keystores that were read-only, and have moved.
    site.env["XDG_STATE_HOME"] = str(site.folder / "state")
    assert IS_SHARED in site.refusal("b")
    for folder in ["a", "a.data"]:
        shutil.rmtree(site.folder / folder)
    site.keys = site.run("keys new --keystores a --password-file password --kdf pbkdf2").stdout.split()
    assert site.signing_after_a_start("a", "") == site.keys


def test_1204_a_key_that_was_deleted_may_begin_a_local_record_on_the_same_machine(site):
    site.signing_after_a_start("b")
    site.delete_the_first_key_while_b_is_down()
    site.run(f"keys import a/{site.keys[0]}.json.deleted --keystores c --password-file password")
    assert site.signing_after_a_start("c", "") == site.keys[:1]


def test_1204_read_only_keystores_begin_no_local_record_after_an_export_at_the_other_signer(site):
    assert site.signing_after_a_start("a") == site.signing_after_a_start("b")
    site.history("export", "out.json", "a", site.shared)
    shutil.rmtree(site.folder / "b.data")
    for note in [it for it in (site.folder / "b").iterdir() if not it.name.startswith("0x")]:
        note.unlink()
    assert IS_SHARED in site.refusal("b")

    # This export cannot find the marker among the notes, which then binds no more.
    site.env["XDG_STATE_HOME"] += "-2"
    site.history("export", "second.json", "b", site.shared)
    site.env["XDG_STATE_HOME"] = str(site.folder / "state")
    site.history("import", "out.json", "b")
    assert site.signing_after_a_start("b", "") == site.keys


def test_1205_earlier_releases_cannot_read_the_folders_until_the_keys_have_moved_out(site):
    files = [site.folder / it / "sealcast-history" for it in ["a", "a.data/signer"]]
    site.signing_after_a_start("a")
    assert [json.loads(it.read_text())["version"] for it in files] == [3, 3]
    site.history("export", "out.json", "a", site.shared)
    assert [json.loads(it.read_text())["version"] for it in files] == [2, 2]


def test_1206_an_export_under_another_networks_file_is_refused(site):
    site.signing_after_a_start("a")
    site.run("network new other.toml --interop 4")
    wrong = f"{site.shared} --network other.toml"
    assert "another network" in site.history("export", "out.json", "a", wrong, code=2)
    # As release a1767648 left them.
    for folder in ["a", "a.data/signer"]:
        (site.folder / folder / ".sealcast-shared-record").write_text("These keys sign with --shared-record.\n")
    assert "--network" in site.history("export", "out.json", "a", wrong, code=2)
    assert IS_SHARED in site.refusal("a")


def test_1207_a_data_folder_from_before_the_move_in_has_a_way_on_and_a_copy_signs_on_any(site):
    site.signing_after_a_start("a", "")
    shutil.copytree(site.folder / "a.data", site.folder / "old.data")
    site.history("export", "local.json", "a")
    site.history("import", "local.json", "a", site.shared)
    shutil.rmtree(site.folder / "a.data")
    (site.folder / "old.data").rename(site.folder / "a.data")
    assert "export-history --shared-record" in site.run(f"{site.signer('a')} {site.shared}", 2).stderr
    site.history("export", "both.json", "a", site.shared)
    site.run(f"keys import-history both.json --keystores a --data-dir new.data {site.shared}")
    shutil.copytree(site.folder / "a", site.folder / "copy")
    assert site.signing_after_a_start("copy") == site.keys


def test_1208_a_key_that_is_posted_to_a_signer_with_a_watch_stays_stopped_in_the_others_meanwhile(site):
    site.delete_the_first_key_while_b_is_down()
    site.start("a", f"{site.shared} --watch-epochs 100000")
    site.post("a", site.keys[0])
    assert site.signing_after_a_start("b") == site.keys[1:]
    site.stop("a")
    site.start("a")
    site.start("b")
    wait("the return", lambda: site.signing("b") == site.keys)


def test_1209_a_request_reaches_a_signer_of_another_user_and_no_password_is_printed(site):
    (site.folder / "a.data" / "signer").mkdir(parents=True)
    request = site.folder / "a.data" / "signer" / "vouch"
    asking = subprocess.Popen([SEALCAST, "keys", "vouch", "--data-dir", "a.data"], cwd=site.folder, umask=0o077)
    try:
        wait("the request", request.exists)
        assert request.stat().st_mode & 0o777 == 0o644
    finally:
        asking.kill()
        asking.wait()
    wait("genesis", lambda: "slot ended" in (site.folder / "node.log").read_text())
    assert "hunter2" not in site.run("keys begin-record --keystores a --node http://me:hunter2@127.0.0.1:1", 2).stderr


def test_1440_a_key_that_has_left_and_votes_elsewhere_raises_no_alarm_unless_it_is_asked_back(site):
    # Only a node of the roster can say that a key has not voted.
    site.stop("node")
    shutil.rmtree(site.folder / "node")
    peer, port = site.run("identity new node.key").stdout.strip(), site.node_line.rsplit(":", 1)[1]
    address = f"--peer-id {peer} --address /ip4/127.0.0.1/udp/{port}"
    site.run(f"network add-node network.toml {address} --deposits deposits.json --before-start")
    site.start_node("--identity node.key")

    site.delete_the_first_key_while_b_is_down()
    site.run(f"keys import a/{site.keys[0]}.json.deleted --keystores c --password-file password")
    site.start("c", "")
    site.start("b", f"{site.shared} --watch-epochs 3")
    wait("the other keys", lambda: site.signing("b") == site.keys[1:])
    log = site.folder / "b.log"
    assert "RISK OF SLASHING" not in log.read_text()
    site.post("b", site.keys[0])
    wait("the alarm", lambda: "RISK OF SLASHING" in log.read_text())
    assert site.signing("b") == site.keys[1:]


def test_1441_an_export_on_a_slow_clock_is_not_undone_by_an_older_one(site):
    site.signing_after_a_start("a")
    site.history("export", "old.json", "a", site.shared)
    site.history("import", "old.json", "a", site.shared)
    # Half a minute passes for all but this machine's clock, which has stood still since that export.
    note = json.loads((site.folder / "node" / "known-time").read_text())
    note["booted_at"]["secs"] += 30
    began = time.time() - 1
    (site.folder / "a.data" / "known-time").write_text(json.dumps(note))
    site.history("export", "new.json", "a", site.shared)
    [leaving] = json.loads((site.folder / "a" / ".sealcast-moves").read_text())
    assert leaving["word"]["at"] / 1000 > began + 30
    assert "do not sign here" in site.history("import", "old.json", "b", site.shared)
    assert site.signing_after_a_start("b") == []


def test_1442_a_request_ends_only_the_leaving_that_its_folder_knew_of(site):
    site.delete_the_first_key_while_b_is_down()
    site.start("b")
    site.post("b", site.keys[0])
    site.delete("b", site.keys[0])
    site.run(f"keys import a/{site.keys[0]}.json.deleted --keystores a --password-file password")
    site.start("a")
    time.sleep(1)
    assert site.signing("a") == site.keys[1:]
    site.stop("a")
    site.run(f"keys import a/{site.keys[0]}.json --keystores a --password-file password")
    site.start("a")
    wait("the return", lambda: site.signing("a") == site.keys)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing that b can reach tells of the export")
def test_known_issue_1201_a_signer_that_was_down_for_an_export_stays_stopped_on_an_emptied_store(site):
    site.history("export", "out.json", "a", f"{site.shared} --new-keystores")
    site.empty_store()
    if site.signing_after_a_start("b"):
        pytest.fail("the keys sign again")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the copy is like any other folder of keystores")
def test_known_issue_1204_an_unmarked_copy_begins_no_local_record_on_another_machine(site):
    site.signing_after_a_start("a")
    site.env["XDG_STATE_HOME"] += "-2"
    if site.signing_after_a_start("b", ""):
        pytest.fail("the keys have two records")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the export dates its leaving after that return")
def test_known_issue_1443_an_exports_own_file_brings_its_keys_back_after_a_return_by_a_fast_clock(site):
    site.signing_after_a_start("a")
    [listed] = json.loads(next((site.folder / "state").rglob(".sealcast-shared-record")).read_text())
    listed["word"] = {"at": int(time.time() + 3600) * 1000, "has_left": False}
    (site.folder / "a" / ".sealcast-moves").write_text(json.dumps([listed | {"keys": site.keys[:1]}]))
    site.history("export", "out.json", "a", site.shared)
    with contextlib.suppress(AssertionError):
        site.history("import", "out.json", "a", site.shared)
    if not site.signing_after_a_start("a"):
        pytest.fail("the keys stay stopped")
