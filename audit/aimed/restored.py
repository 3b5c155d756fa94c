"""`--aimed restored`: machines that come back with old disks and slow clocks, and keys whose record is lost or has left."""

import json
import shutil
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from beside.play import PASSWORD, keystore

from .keys import last_target
from .net import TOKEN
from .play import public_key
from .stage import Stage

Verdicts = Iterator[str | None]
STORED = "--keystores keystores --password-file password"


class Machines(Stage):
    """Each node has a clock and a chain client of its own, which are `behind` alike. Signers are started by hand."""

    def __init__(self, folder: Path, port: int, seed: int, nodes: int) -> None:
        super().__init__(folder, port, seed, nodes, {})
        self.behind: dict[int, float] = {}
        self.justified: int | None = None  # if set, the chain has stalled there
        (folder / "keystores").mkdir()
        for node in range(nodes + 1):
            self.add_machine(node)

    def add_machine(self, node: int) -> None:
        self.identity(node)
        threading.Thread(target=self.feed, args=[node], daemon=True).start()

    def clock(self, behind: float) -> str:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        return f"env LD_PRELOAD={library} FAKETIME={-behind:+} FAKETIME_DONT_FAKE_MONOTONIC=1" if behind else ""

    def boot(self, node: int, more: str = "", behind: float = 0) -> None:
        self.behind[node] = behind
        self.node(node, f"--chain-token-file token {more}", before=self.clock(behind))

    def slot_at(self, node: int) -> int:
        return int((time.time() - self.behind[node] - self.genesis) / self.slot_s)

    def epochs(self, slot: int) -> list[dict]:
        return [{"epoch": str(slot + n), "seed": self.chain.epoch_seed, "changes_before": "0"} for n in range(3)]

    def feed(self, node: int) -> None:
        told = None
        while not self.is_over:
            time.sleep(0.01)
            child = self.children.get(f"node-{node}")
            if not child or child.returncode is not None or told == (child, slot := self.slot_at(node)):
                continue
            epochs = self.epochs(slot)
            if all(self.call(self.api(node), "/sealcast/v1/chain/epochs", it, token=TOKEN)[0] == 200 for it in epochs):
                heads = (2,) if node in self.forked else (0, 1)
                self.post_slot(self.api(node), slot, [self.chain.value(slot, h, self.justified) for h in heads], TOKEN)
                told = child, slot

    def store(self, validator: int) -> None:
        (self.folder / f"keystores/{validator}.json").write_text(keystore(validator))

    def manager(self) -> str:
        return f"{STORED} --keymanager-api 127.0.0.1:{self.port + 40} --keymanager-token-file token"

    def manage(self, method: str, body: object) -> tuple:
        self.wait(self.port + 40, "/eth/v1/keystores")
        return self.call(self.port + 40, "/eth/v1/keystores", body, method, TOKEN, 30)

    def has_signed(self, node: int, slot: int, validator: int = 0) -> bool:
        """By the node's own account, which it gives even of a slot that it does not serve."""
        status, reply = self.call(self.api(node), f"/sealcast/v1/votes/{slot}?id={validator}")
        is_submitted = status == 200 and reply["data"][0]["submitted_ms"] is not None
        return is_submitted or validator in self.held(node, slot)

    def slots_signed(self, node: int, until: int) -> set[int]:
        """Watches until that slot is nearly over by the node's clock."""
        signed = set()
        while time.time() - self.behind[node] < self.genesis + (until + 0.9) * self.slot_s:
            slot = self.slot_at(node)
            signed |= {slot} if self.has_signed(node, slot) else set()
            time.sleep(0.2)
        return signed

    def history(self, name: str, target: int) -> None:
        root = self.constants["genesis_validators_root"]
        votes = [{"source_epoch": "0", "target_epoch": str(target)}]
        data = [{"pubkey": public_key(0), "signed_blocks": [], "signed_attestations": votes}]
        about = {"interchange_format_version": "5", "genesis_validators_root": root}
        (self.folder / name).write_text(json.dumps({"metadata": about, "data": data}))

    def votes_in_a_life(self, node: int, more: str = STORED) -> bool:
        self.boot(node, more)
        slot = int(self.now() + 0.3) + 1
        self.until(slot + 0.6)
        has_voted = self.has_signed(node, slot)
        self.kill(f"node-{node}")
        self.until(slot + 1.05)
        return has_voted


def restore(
    net: Machines, node: int, first_life: Callable, second_life: Callable, others: Sequence[int] = (1, 2, 3)
) -> Verdicts:
    """Key 0 votes in five slots. Its machine then comes back on a fork, up to four slots behind, and must sit those out."""
    for other in others:
        net.boot(other)
    first_life()
    last = net.slot() + 6
    net.until(last - 4.5)  # what the copy holds may be sent again, so the slow clock must not go back to it
    names = [name for name in (f"node-{node}", "signer") if name in net.children]
    for name in names:
        shutil.copytree(net.folder / name, net.folder / f"{name}.old", ignore_dangling_symlinks=True)
    net.until(last + 0.6)
    yield None if 0 in net.held(others[0], last) else "not tried: the first life did not vote"
    disk = net.rng.choice(["old", "empty"])
    for name in names:
        net.kill(name, disk)
    net.forked.add(node)
    second_life(round(net.rng.uniform(10, 15), 2))
    signed = net.slots_signed(node, last + 3)
    twice = sorted(slot for slot in signed if slot <= last)
    yield f"on its {disk} disk it voted again in {twice}, and had voted until {last}" if twice else None
    yield None if last + 3 in signed else f"it is still silent three slots after {last}"


def a_restored_node_votes_once(make: Callable) -> Verdicts:
    net = make(4, kind=Machines)
    yield from restore(
        net, 0, lambda: net.boot(0, "--interop-keys 0-9"), lambda s: net.boot(0, "--interop-keys 0-9", s)
    )


def a_restored_node_with_one_peer_left_votes_once(make: Callable) -> Verdicts:
    net = make(7, kind=Machines)
    keys = "--interop-keys 0-9"
    yield from restore(net, 0, lambda: net.boot(0, keys), lambda s: net.boot(0, keys, s), others=[5])


def a_restored_stranger_votes_once(make: Callable) -> Verdicts:
    net = make(4, kind=Machines)
    keys = "--interop-keys 0-9"
    yield from restore(net, 4, lambda: net.boot(4, keys), lambda s: net.boot(4, keys, s), others=range(4))


def a_restored_signer_apart_votes_once(make: Callable) -> Verdicts:
    """It starts before its node, on the same machine."""
    net = make(4, kind=Machines)

    def life(behind: float = 0) -> None:
        net.spawn("signer", f"signer --node http://127.0.0.1:{net.api(0)} --interop-keys 0-9", net.clock(behind))
        net.boot(0, behind=behind)

    yield from restore(net, 0, life, life)


def a_key_that_is_posted_to_a_restored_node_votes_once(make: Callable) -> Verdicts:
    """The node has come back with no keys."""
    net = make(4, kind=Machines)

    def second_life(behind: float) -> None:
        net.boot(0, net.manager(), behind)
        time.sleep(1.5)
        net.manage("POST", {"keystores": [keystore(0)], "passwords": [PASSWORD]})

    yield from restore(net, 0, lambda: net.boot(0, "--interop-keys 0"), second_life)


def history_from_a_restored_node_covers_its_earlier_life(make: Callable) -> Verdicts:
    net = make(4, kind=Machines)
    net.store(0)
    for node in 1, 2, 3:
        net.boot(node)
    for wait in 0, 1.5:
        net.boot(0, STORED)
        last = net.slot() + 2
        net.until(last + 0.6)
        yield None if 0 in net.held(1, last) else "not tried: the first life did not vote"
        net.kill("node-0", "empty")
        net.boot(0, net.manager(), behind=30)
        time.sleep(wait)
        status, reply = net.manage("DELETE", {"pubkeys": [public_key(0)]})
        end = last_target(reply["slashing_protection"]) if status == 200 else last
        yield None if end >= last else f"it voted in {last}, and its history ends at {end}"
        net.kill("node-0", "empty")
        # A deleted key's keystore that is only put back stays silent.
        (net.folder / "again.json").write_text(keystore(0))
        net.run("keys import again.json --keystores keystores --password-file password")


def one_peers_clock_costs_no_vote(make: Callable) -> Verdicts:
    """One peer of three is an hour ahead. Then two are, and are put right: the signer must go on by itself."""
    net = make(4, kind=Machines)
    for node, behind in (1, -3600), (2, 0), (3, 0):
        net.boot(node, behind=behind)
    yield None if net.votes_in_a_life(0, "--interop-keys 0") else "one wrong clock of three holds it back"
    net.kill("node-2")
    net.boot(2, behind=-3600)
    net.boot(0, "--interop-keys 0")
    net.until(net.slot() + 2)
    for node in 1, 2:
        net.kill(f"node-{node}", "empty")
        net.boot(node)
    slot = net.slot() + 3
    yield None if slot in net.slots_signed(0, slot) else "it is silent three slots after the clocks were put right"


def imported_history_follows_the_keys(make: Callable) -> Verdicts:
    """To an old disk, through `keys import` to another folder, and through `DELETE` and `POST`."""
    net = make(1, kind=Machines)
    net.store(0)
    yield None if net.votes_in_a_life(0) else "not tried: the key never voted"
    shutil.copytree(net.folder / "node-0", net.folder / "node-0.old")
    net.history("far.json", net.slot() + 1000)
    net.run("keys import-history far.json --data-dir node-0")
    net.kill("node-0", "old")
    yield "it votes on an old disk" if net.votes_in_a_life(0) else None
    net.kill("node-0", "empty")
    net.run("keys import keystores --keystores moved --password-file password")
    moved = STORED.replace("keystores keystores", "keystores moved")
    yield "it votes from the folder that it was imported to" if net.votes_in_a_life(0, moved) else None
    net.kill("node-0", "empty")
    net.boot(0, net.manager())
    end = last_target(net.manage("DELETE", {"pubkeys": [public_key(0)]})[1]["slashing_protection"])
    yield None if end > net.slot() + 900 else f"on an empty disk its history ends at {end}"
    net.kill("node-0", "empty")
    net.boot(0, net.manager())
    net.manage("POST", {"keystores": [keystore(0)], "passwords": [PASSWORD]})
    yield "it votes once it is posted again" if net.slots_signed(0, net.slot() + 2) else None


def exported_keys_stay_retired(make: Callable) -> Verdicts:
    """On any disk, and after an older history. They come back with their own, and only where it is imported."""
    net = make(3, kind=Machines)
    net.store(0)
    net.boot(2)  # with no peer, keystores would be silent anyway
    yield None if net.votes_in_a_life(0) else "not tried: the key never voted"
    shutil.copytree(net.folder / "node-0", net.folder / "node-0.old")
    net.history("older.json", net.slot() - 5)
    net.run("keys export-history out.json --data-dir node-0")
    for disk in "own", "old", "empty":
        net.kill("node-0", disk)
        yield f"it votes on its {disk} disk" if net.votes_in_a_life(0) else None
    net.run("keys import-history older.json --data-dir node-0")
    yield "an older history brings it back" if net.votes_in_a_life(0) else None
    net.run("keys import-history out.json --data-dir node-1")
    yield "it votes where it left" if net.votes_in_a_life(0) else None
    yield None if net.votes_in_a_life(1) else "it does not vote where its history was imported"
    net.run("keys export-history again.json --data-dir node-1")
    net.run("keys import-history again.json --data-dir third")
    yield "after a second move it votes where it first left" if net.votes_in_a_life(0) else None


def no_record_is_begun_for_a_key_that_has_voted(make: Callable) -> Verdicts:
    """Whether its node is well, down or restored. On a chain that has stalled the key then stays silent."""
    net = make(4, kind=Machines)
    net.store(0)
    for node in 1, 2, 3:
        net.boot(node)
    yield None if net.votes_in_a_life(0) else "not tried: the key never voted"
    net.kill("node-0", "empty")
    net.justified = net.slot() - 3

    def begin(node: int, how: str) -> str | None:
        done = net.run(f"keys begin-record --data-dir node-0 --node http://127.0.0.1:{net.api(node)}", check=False)
        return None if done.returncode else f"it is begun through a node that is {how}"

    yield begin(1, "well")
    yield begin(0, "down")
    net.kill("node-3", "empty")
    net.boot(3, behind=60)
    yield begin(3, "restored")
    net.boot(0, STORED)
    time.sleep(1.5)
    yield None if net.run("keys vouch --data-dir node-0", check=False).returncode else "it is vouched for"
    yield "it votes from an old source" if net.slots_signed(0, net.slot() + 2) else None


CLAUSES = [
    exported_keys_stay_retired,
    a_restored_node_votes_once,
    a_restored_node_with_one_peer_left_votes_once,
    a_restored_stranger_votes_once,
    a_restored_signer_apart_votes_once,
    a_key_that_is_posted_to_a_restored_node_votes_once,
    history_from_a_restored_node_covers_its_earlier_life,
    one_peers_clock_costs_no_vote,
    imported_history_follows_the_keys,
    no_record_is_begun_for_a_key_that_has_voted,
]
