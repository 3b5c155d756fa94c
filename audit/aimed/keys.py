"""`--aimed keys`: what a signer says of its keys and their history must be what the next start finds."""

import json
import subprocess
import time

from beside.play import PASSWORD, keystore

from .play import public_key
from .small import keymanager

IMPORT = {"keystores": [keystore(0)], "passwords": [PASSWORD]}
DELETE = {"pubkeys": [public_key(0)]}


def last_target(history):
    votes = (vote for key in json.loads(history)["data"] for vote in key["signed_attestations"])
    return max((int(vote["target_epoch"]) for vote in votes), default=-1)


def listed(manage):
    return public_key(0) in [one["validating_pubkey"] for one in manage("GET")[1]["data"]]


def a_watched_keys_history_reaches_its_import(make):
    """The key votes elsewhere until it comes to a signer that has long been running, and is deleted there at once."""
    net = make(["0-63", ""], slot_ms=1000)
    manage = keymanager(net, "--watch-epochs 5")
    net.node(1, "--interop-keys 0")
    slot = net.slot() + 8
    net.until(slot + 0.9)
    voted = 0 in net.voters(1, slot)
    net.kill("node-1")
    manage("POST", IMPORT)
    reply = manage("DELETE", DELETE)[1]
    last = last_target(reply["slashing_protection"])
    yield None if voted and last >= slot else f"it voted in {slot} ({voted}), and its history ends at {last}"


def history_outlives_an_empty_disk(make):
    """A key votes. After a start on an empty disk it is exported, deleted, and deleted again after a kill.

    Its node is the whole roster, so until the time is confirmed a deletion must fail, say why, and keep the key."""
    net = make(["0-63"], slot_ms=4000)
    (net.folder / "keystores").mkdir()
    (net.folder / "keystores/0.json").write_text(keystore(0))
    (net.folder / "node.toml").write_text("[signer]\nbatches = false\n")
    manage = keymanager(net, "--config node.toml")
    slot = net.slot() + 2
    net.until(slot + 0.9)
    yield None if 0 in net.voters(0, slot) else "it did not vote"
    net.kill("node-0", "empty")
    net.until(slot + 1)
    for keystores in "keystores", "misspelt":
        done = net.run(f"keys export-history {keystores}.json --data-dir node-0 --keystores {keystores}", check=False)
        last = done.returncode or last_target((net.folder / f"{keystores}.json").read_text())
        yield None if done.returncode or last >= slot else f"an export with --keystores {keystores} ends at {last}"
    keymanager(net, "--config node.toml")
    status, reply = manage("DELETE", DELETE)
    is_refused = status == 500 and "keys confirm-time" in reply["message"] and listed(manage)
    yield None if is_refused else f"before the time is confirmed, a deletion gives {reply}"
    net.run("keys confirm-time --data-dir node-0")
    net.kill("node-0")
    for wanted in "deleted", "not_active":
        keymanager(net, "--config node.toml")
        time.sleep(0.3)
        reply = manage("DELETE", DELETE)[1]
        net.kill("node-0")
        good = reply["data"][0]["status"] == wanted and last_target(reply["slashing_protection"]) >= slot
        yield None if good else f"it voted in {slot}, and in place of {wanted} with that history: {reply}"


def an_import_that_failed_is_not_there_later(make):
    """The first sync of the folder fails. The list of keys must be the same before and after a kill."""
    net = make(["0-63"])
    manage = keymanager(net)
    folder, pid = net.folder / "keystores", net.children["node-0"].pid
    command = f"strace -f -o /dev/null -P {folder} -e inject=fsync:error=EIO:when=1 -p {pid}"
    net.children["strace"] = tracer = subprocess.Popen(command.split(), stderr=subprocess.PIPE)
    tracer.stderr.readline()
    time.sleep(0.5)
    status = manage("POST", IMPORT)[1]["data"][0]["status"]
    tracer.terminate()
    tracer.wait()
    before = listed(manage)
    net.kill("node-0")
    after = listed(keymanager(net))
    yield None if status == "error" else f"with a failed sync the import is {status}"
    yield None if before == after else f"after '{status}', listed is {before}, and after a restart {after}"


def a_restart_on_a_slow_disk_votes_in_the_next_slot(make):
    """Each sync takes 400 ms, and the node starts 2.2 s before the next slot."""
    net, calls = make(["0-63"], slot_ms=4000), "fsync,fdatasync"
    slow = f"strace -D -f --seccomp-bpf -o /dev/null -e trace={calls} -e inject={calls}:delay_enter=400000"
    net.node(0, "--interop-keys 0-63")
    for disk in "own", "empty", "own":
        slot = net.slot() + 2
        net.until(slot + 0.45)
        net.kill("node-0", disk)
        net.node(0, "--interop-keys 0-63", before=slow)
        net.until(slot + 1.95)
        count = len(net.voters(0, slot + 1))
        yield None if count == 64 else f"on its {disk} disk it has {count} of 64 votes in the next slot"


CLAUSES = [
    a_restart_on_a_slow_disk_votes_in_the_next_slot,
    a_watched_keys_history_reaches_its_import,
    history_outlives_an_empty_disk,
    an_import_that_failed_is_not_there_later,
]
