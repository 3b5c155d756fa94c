"""Two signers of 5,000 keys that share a record in three etcd members, and are shown different heads."""

import json
import shutil
import subprocess
import tomllib

import pytest
from faulty_beacon_nodes import EPOCH, Rig
from network import GIVEN_PORTS, SEALCAST, free_ports
from two_signers import MEMBERS, TOKEN, Stage, faults, http, member_command

VERSION = "0x05000000"
SHARED = f"--shared-record {','.join(MEMBERS.values())}"


@pytest.fixture
def stage(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with Stage(SEALCAST, tmp_path, 2, 1, split=True) as stage:
        yield stage
    for log in sorted(tmp_path.glob("signer*.log")):
        print(f"--- {log.name}\n{log.read_text()}")


def refusal(stage, line):
    ended = subprocess.run(
        [SEALCAST, *line.split()], check=False, cwd=stage.folder, capture_output=True, text=True, timeout=30
    )
    assert ended.returncode == 2, ended.stderr
    return ended.stderr


def test_no_vote_is_lost_with_one_signer_or_one_member_and_none_is_signed_without_the_store(stage):
    assert [(fault, lost) for fault, lost in faults(stage, 1) if lost] == []

    stage.stop("etcd1")
    stage.stop("etcd2")
    stage.sleep_until(stage.slot() + 1)
    first = stage.slot()
    stage.sleep_until(first + 1)
    assert stage.lost_since(first) == {first: 5000, first + 1: 5000}
    health = subprocess.check_output(["curl", "-s", "--noproxy", "*", "http://127.0.0.1:9100/health"], text=True)
    assert '"reason":"shared_record"' in health and "Connection refused" in health

    stage.start("etcd1")
    stage.start("etcd2")
    stage.wait_until_whole()
    stage.sleep_until(stage.slot() + 1)
    assert http("http://127.0.0.1:9100/health") == {"state": "ready"}
    assert stage.lost_since(stage.slot()) == {}


def test_keys_have_one_kind_of_record_at_a_time(stage):
    (stage.folder / "password").write_text("a long passphrase")
    stage.call("keys new --password-file password --kdf pbkdf2")
    stage.wait("the store", lambda: http(f"{MEMBERS['etcd1']}/v3/kv/range", {"key": "AA=="}))
    signer = "signer --keystores keystores --password-file password"
    (stage.folder / "empty.json").write_text('{"metadata": {"interchange_format_version": "5"}, "data": []}')

    stage.call("keys import-history empty.json")
    assert "move it there" in refusal(stage, f"{signer} {SHARED}")
    stage.call("keys export-history local.json")
    stage.call(f"keys import-history local.json {SHARED}")
    for line in [signer, "keys import-history local.json", "keys export-history other.json"]:
        for folder in ["data", "fresh"]:
            assert "these keys have a shared signing record" in refusal(stage, f"{line} --data-dir {folder}")

    settings = stage.call(f"node --keystores keystores --password-file password {SHARED} --print-config")
    (stage.folder / "node.toml").write_text(settings)
    stage.stop("etcd3")
    report = subprocess.run([SEALCAST, "doctor", "-c", "node.toml"], cwd=stage.folder, capture_output=True, check=False)
    assert b"12379 of the shared record's store answers" in report.stdout
    assert b"32379: Connection refused" in report.stdout

    stage.call(f"keys export-history shared.json {SHARED}")
    stage.call("keys import-history shared.json")
    assert "secret" not in refusal(stage, "signer --print-config --shared-record https://me:secret@127.0.0.1")


def moved_in(stage):
    """One key in `keystores`, with a shared record."""
    (stage.folder / "password").write_text("a long passphrase")
    key = stage.call("keys new --password-file password --kdf pbkdf2")
    stage.wait("the store", lambda: http(f"{MEMBERS['etcd1']}/v3/kv/range", {"key": "AA=="}))
    (stage.folder / "empty.json").write_text('{"metadata": {"interchange_format_version": "5"}, "data": []}')
    stage.call(f"keys import-history empty.json {SHARED}")
    return key


def test_1161_an_export_to_a_name_that_cannot_be_written_stops_no_key(stage):
    moved_in(stage)
    stored = lambda: http(f"{MEMBERS['etcd1']}/v3/kv/range", {"key": "AA==", "range_end": "AA=="})["kvs"]
    before = stored()
    (stage.folder / "taken.seals.json").touch()
    assert "cannot write" in refusal(stage, f"keys export-history no/such/folder.json {SHARED}")
    assert "exists already" in refusal(stage, f"keys export-history taken.json {SHARED}")
    assert stored() == before


def test_1162_keystores_that_are_copied_by_keys_import_keep_their_kind_of_record(stage):
    key = moved_in(stage)
    stage.call("keys import keystores --keystores copy --password-file password")
    line = "keys import-history empty.json --keystores copy --data-dir fresh"
    assert "these keys have a shared signing record" in refusal(stage, line)

    stage.call("keys new --keystores local --password-file password --kdf pbkdf2")
    assert "shared signing record" in refusal(stage, "keys import keystores --keystores local --password-file password")
    assert not (stage.folder / "local" / f"{key}.json").exists()
    stage.call(f"keys export-history shared.json {SHARED}")
    stage.call("keys import keystores --keystores local --password-file password")


def test_a_key_that_is_deleted_at_one_signer_stops_in_the_other_until_it_is_posted_again(stage):
    (stage.folder / "password").write_text("a long passphrase")
    key = stage.call("keys new --password-file password --kdf pbkdf2")
    keystore = (stage.folder / "keystores" / f"{key}.json").read_text()
    shutil.copytree(stage.folder / "keystores", stage.folder / "copy")
    stage.start(
        "signer0",
        "--keystores keystores --password-file password --keymanager-api 127.0.0.1:5009 --keymanager-token-file token",
    )
    stage.start("signer1", "--keystores copy --password-file password --signing-api 127.0.0.1:9200")
    stage.wait_until_whole()
    root = tomllib.loads((stage.folder / "network.toml").read_text())["chain"]["genesis_validators_root"]

    def call(method, url, body):
        headers = ["-H", f"Authorization: Bearer {TOKEN}", "-H", "Content-Type: application/json"]
        headers += ["-H", "Accept: text/plain"] * ("/sign/" in url)
        line = ["curl", "-s", "--noproxy", "*", "-X", method, *headers, "-d", json.dumps(body), url]
        return subprocess.check_output(line, text=True)

    def propose():
        stage.sleep_until(stage.slot() + 1.3)
        header = {"slot": str(stage.slot()), "proposer_index": "0"} | dict.fromkeys(
            ["parent_root", "state_root", "body_root"], root
        )
        fork = {"previous_version": VERSION, "current_version": VERSION, "epoch": "0"}
        body = {"type": "BLOCK_V2", "fork_info": {"fork": fork, "genesis_validators_root": root}}
        return call(
            "POST",
            f"http://127.0.0.1:9200/api/v1/eth2/sign/{key}",
            body | {"beacon_block": {"version": "ELECTRA", "block_header": header}},
        )

    assert propose().startswith("0x")
    proposed, keys = stage.slot(), "http://127.0.0.1:5009/eth/v1/keystores"
    history = json.loads(call("DELETE", keys, {"pubkeys": [key]}))["slashing_protection"]
    assert json.loads(history)["data"][0]["signed_blocks"] == [{"slot": str(proposed)}]
    assert "left: " in propose()
    post = {"keystores": [keystore], "passwords": ["a long passphrase"], "slashing_protection": history}
    # Bug 1163: whoever is told of an error would run the key elsewhere.
    in_the_way = stage.folder / "keystores" / f"{key}.json"
    in_the_way.mkdir()
    assert '"error"' in call("POST", keys, post)
    stage.sleep_until(stage.slot() + 2)
    assert "left: " in propose()
    in_the_way.rmdir()
    assert '"imported"' in call("POST", keys, post)
    stage.sleep_until(stage.slot() + 2)
    assert propose().startswith("0x")


def test_two_nodes_beside_different_forks_of_a_beacon_chain_vote_alike_and_one_may_die(tmp_path):
    GIVEN_PORTS.update([22379, 22380])  # The second member's, which lie in the range that is drawn from.
    with Rig(tmp_path, free_ports(4)) as rig:
        for name in MEMBERS:
            rig.start(name, *member_command(name).split())
        main, fork = rig.beacon_nodes("main", "fork")
        rig.network(main, "ab")
        rig.node(main, name="a", more=SHARED.split())
        rig.node(fork, name="b", more=SHARED.split())
        rig.until(EPOCH + 1.9)
        rig.started["a"].kill()
        rig.until(2 * EPOCH)
        for slot in range(EPOCH, 2 * EPOCH):
            votes = {(int(it["attester_index"]), it["signature"]) for it in main.votes(slot) + fork.votes(slot)}
            assert sorted(validator for validator, _ in votes) == main.members(slot)
