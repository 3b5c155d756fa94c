"""`--aimed rebooted`: keystores wait for the time once in each boot, and no longer than that."""

import json
import shutil
import signal
import time
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path

from beside import chain as made_up
from beside.play import keystore

from .net import TOKEN
from .restored import STORED, Machines, Verdicts
from .spares import FIRST, beside, votes_reach
from .unseen import cut


def reboot(data_dir: Path) -> None:
    """All that a node can tell of a reboot is that its note is of another boot."""
    note = data_dir / "known-time"
    if note.exists():
        note.write_text(json.dumps(json.loads(note.read_text()) | {"boot_id": str(uuid.uuid4())}))


def restore_alone(net: Machines, node: int, life: Callable, disk: str, others: Sequence[int], boot: str) -> Verdicts:
    """Key 0 votes in five slots. Its machine comes back on a fork, three slots behind, and has no peer for two of those."""
    life(0)
    last = net.slot() + 6
    net.until(last - 4.5)
    names = [name for name in (f"node-{node}", "signer") if name in net.children]
    for name in names:
        shutil.copytree(net.folder / name, net.folder / f"{name}.old", ignore_dangling_symlinks=True)
    net.until(last + 0.6)
    yield None if 0 in net.held(others[0], last) else "not tried: the first life did not vote"
    for name in names:
        net.kill(name, disk)
    if boot == "another":
        reboot(net.folder / f"node-{node}")
    net.forked.add(node)
    with cut(net, [node], others):
        life(round(net.rng.uniform(13, 15), 2))
        signed = net.slots_signed(node, last - 1)
    signed |= net.slots_signed(node, last + 6)
    twice = sorted(slot for slot in signed if slot <= last)
    yield f"on its {disk} disk it voted again in {twice}, and had voted until {last}" if twice else None
    yield None if last + 6 in signed else f"it is still silent six slots after {last}"


def restored(make: Callable, disk: str, boot: str = "another", node: int = 0, is_apart: bool = False) -> Verdicts:
    net = make(3, kind=Machines)
    others = [other for other in range(3) if other != node]
    net.store(0)
    for other in others:
        net.boot(other)

    def life(behind: float) -> None:
        if is_apart:
            net.spawn("signer", f"signer --node http://127.0.0.1:{net.api(node)} {STORED}", net.clock(behind))
        net.boot(node, "" if is_apart else STORED, behind)

    yield from restore_alone(net, node, life, disk, others, boot)


def keystores_with_no_peer_vote_once_after_a_reboot(make: Callable) -> Verdicts:
    yield from restored(make, "old")


def keystores_with_no_peer_vote_once_in_the_same_boot(make: Callable) -> Verdicts:
    yield from restored(make, "old", "the same")


def a_members_keystores_with_no_peer_vote_once(make: Callable) -> Verdicts:
    yield from restored(make, "empty", node=3)


def keystores_apart_with_no_peer_vote_once(make: Callable) -> Verdicts:
    yield from restored(make, "old", is_apart=True)


class Grown(Machines):
    """Node 0 was the whole roster at genesis. Nodes 1 and 2 joined in epoch 1, which each life of a node is told first."""

    def __init__(self, folder: Path, port: int, seed: int) -> None:
        super().__init__(folder, port, seed, 1)
        nodes = [{"peer_id": self.identity(n), "address": f"/ip4/127.0.0.1/udp/{port + n}"} for n in (1, 2)]
        self.growth = {"epoch": "1", "seed": self.chain.epoch_seed, "changes_before": "0", "nodes": nodes}
        self.add_machine(2)

    def epochs(self, slot: int) -> list[dict]:
        return [epoch | {"changes_before": "1"} for epoch in super().epochs(slot)]

    def boot(self, node: int, more: str = "", behind: float = 0) -> None:
        super().boot(node, more, behind)
        time.sleep(1)  # the chain's client starts after its node
        self.call(self.api(node), "/sealcast/v1/chain/epochs", self.growth, token=TOKEN)


def a_node_that_was_once_the_whole_roster_votes_once(make: Callable) -> Verdicts:
    net = make(kind=Grown)
    net.store(0)
    for other in 1, 2:
        net.boot(other)
    yield from restore_alone(net, 0, lambda behind: net.boot(0, STORED, behind), "empty", (1, 2), "another")


def votes_soon(net: Machines, node: int, when: str) -> str | None:
    slot = net.slot() + 2
    return None if slot in net.slots_signed(node, slot) else f"it does not vote within two slots {when}"


def keystores_wait_only_for_a_peer_or_the_operator(make: Callable) -> Verdicts:
    net = make(3, kind=Machines)
    net.store(0)

    def again(has_rebooted: bool) -> None:
        net.kill("node-0")
        if has_rebooted:
            reboot(net.folder / "node-0")
        net.boot(0, STORED)

    net.boot(0, STORED)
    yield "it votes at its first start, with no peer" if net.slots_signed(0, net.slot() + 2) else None
    yield None if "confirm-time" in net.log("node-0") else "its log does not name the command"
    net.run("keys confirm-time --data-dir node-0")
    yield votes_soon(net, 0, "of the operator's word")
    again(has_rebooted=False)
    yield votes_soon(net, 0, "of a restart")
    again(has_rebooted=True)
    voted = net.slot()  # that vote is sent again, from the record
    yield "the operator's word outlives a reboot" if net.slots_signed(0, voted + 2) - {voted} else None
    net.boot(2)
    yield votes_soon(net, 0, "of a peer's start")
    again(has_rebooted=True)
    yield votes_soon(net, 0, "of a reboot beside a peer")
    net.kill("node-2")
    again(has_rebooted=False)
    yield votes_soon(net, 0, "of a restart after its peer has gone")


def the_whole_roster_waits_for_nobody(make: Callable) -> Verdicts:
    net = make(1, kind=Machines)
    net.store(0)
    for when in "its first start", "a reboot":
        net.boot(0, STORED)
        yield votes_soon(net, 0, f"of {when}")
        net.kill("node-0")
        reboot(net.folder / "node-0")


def a_restart_calls_no_vote_left_out(make: Callable) -> Verdicts:
    """It comes after the slot's vote, and so late that the wait for a silent peer outlasts the slot."""
    net = make(3, kind=Machines)
    net.store(0)
    net.boot(1)
    net.boot(0, STORED)
    for disk in "own", "empty":
        yield votes_soon(net, 0, "of its start")
        net.until(net.slot() + 1.9)
        net.kill("node-0", disk)
        net.boot(0, STORED)
        net.until(net.slot() + 1.5)
        yield f"on its {disk} disk it raises the alert" if net.metric(0, "own_votes_left_out_total") else None


def a_vote_that_is_lost_after_a_restart_is_still_counted(make: Callable) -> Verdicts:
    """It is paused through the first slot that it may sign."""
    net = make(3, kind=Machines)
    net.store(0)
    net.boot(1)
    net.boot(0, STORED)

    def lost() -> float:
        return sum(net.metric(0, it) for it in ("own_votes_left_out_total", "missed_duties_total", "votes_not_signed"))

    for disk in "own", "empty":
        net.until(net.slot() + 1.3)
        net.kill("node-0", disk)
        net.boot(0, STORED)
        slot, child = net.slot(), net.children["node-0"]
        net.until(slot + 0.95)
        before = lost()
        child.send_signal(signal.SIGSTOP)
        net.until(slot + 2.05)
        child.send_signal(signal.SIGCONT)
        net.until(slot + 3.2)
        yield None if lost() > before else f"on its {disk} disk, no metric counts the vote that a pause has cost"


def keystores_vote_beside_a_beacon_chain(make: Callable) -> Verdicts:
    """One of the node's two peers is up."""
    net = beside(make, [f"0-{made_up.VALIDATORS - 1}", "", ""])
    (net.folder / "keystores").mkdir()
    for validator in range(made_up.VALIDATORS):
        (net.folder / f"keystores/{validator}.json").write_text(keystore(validator))
    for node, keys in (0, STORED), (1, ""):
        net.node(node, f"{keys} --beacon-node http://127.0.0.1:{net.port + 40}")
    yield from votes_reach(net, net.beacons[0], range(FIRST, FIRST + 3), "at its first start")


CLAUSES = [
    keystores_wait_only_for_a_peer_or_the_operator,
    keystores_with_no_peer_vote_once_after_a_reboot,
    keystores_with_no_peer_vote_once_in_the_same_boot,
    a_members_keystores_with_no_peer_vote_once,
    keystores_apart_with_no_peer_vote_once,
    a_node_that_was_once_the_whole_roster_votes_once,
    the_whole_roster_waits_for_nobody,
    a_restart_calls_no_vote_left_out,
    a_vote_that_is_lost_after_a_restart_is_still_counted,
    keystores_vote_beside_a_beacon_chain,
]
