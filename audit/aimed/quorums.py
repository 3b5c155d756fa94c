"""`--aimed quorums`: the `quorum` event is never early and comes once, and a certificate says only what is true."""

import contextlib
import http.client
import json
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import eth
from workload import BATCHES

from .restored import Machines, Verdicts
from .stage import deposit
from .unseen import cut

NODES = 3
HEAVY = (0, 110, 220)  # one at each operator
STAKES = [2**63 - 1 if validator in HEAVY else 1 for validator in range(330)]
TOTAL = sum(STAKES)  # it needs 65 bits
LIGHT = tuple(validator for validator, stake in enumerate(STAKES) if stake == 1)
ALMOST, LAST = (*HEAVY[:2], *LIGHT[:217]), LIGHT[217]  # together they have exactly two thirds


def stake_of(validators: Iterable[int]) -> int:
    return sum(STAKES[validator] for validator in set(validators))


class Staked(Machines):
    """Each node has a subscriber, which reconnects as `EventSource` does."""

    def __init__(self, folder: Path, port: int, seed: int) -> None:
        super().__init__(folder, port, seed, NODES)
        self.sent: list[tuple[float, dict, tuple[int, ...]]] = []
        self.events: list[tuple[float, int, dict]] = []
        for node in range(NODES):
            self.boot(node)
            threading.Thread(target=self.subscribe, args=[node], daemon=True).start()

    def make_file(self, validators: int, more: str) -> None:
        deposits = [deposit(eth.secret(v)) | {"stake": str(STAKES[v])} for v in range(validators)]
        (self.folder / "deposits.json").write_text(json.dumps(deposits))
        self.run(f"network new network.toml --deposits deposits.json --genesis-time {self.genesis} {more}")

    def subscribe(self, node: int, last_id: str = "") -> None:
        while not self.is_over:
            link = http.client.HTTPConnection("127.0.0.1", self.api(node))
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(link):
                link.request("GET", "/sealcast/v1/events?topics=quorum", headers={"Last-Event-ID": last_id})
                fields = {}
                for line in link.getresponse():
                    name, _, fields[name] = line.decode().strip().partition(": ")
                    if not name and "data" in fields:
                        event, last_id = json.loads(fields.pop("data")), fields["id"]
                        self.events.append((self.now(), node, event))
                        self.record.add("quorum", node=node, event=event)
            time.sleep(0.01)

    def cast(self, node: int, slot: int, validators: tuple[int, ...], head: int = 0) -> None:
        self.singles(slot, validators, head)
        self.sent.append((self.now(), self.chain.value(slot, head), validators))
        while self.post(node, slot, validators, head)[0] != 200 and self.now() < slot + 0.9:
            time.sleep(0.05)

    def batch(self, node: int, slot: int, validators: tuple[int, ...]) -> None:
        value = self.chain.value(slot, 0)
        self.sent.append((self.now(), value, validators))
        self.call(self.api(node), BATCHES, [self.chain.batch(0, list(validators), value)])

    def sent_by(self, moment: float, value: dict) -> set[int]:
        return {v for at, data, validators in self.sent if at <= moment and data == value for v in validators}

    def certificates(self, node: int, slot: int) -> list[dict]:
        status, reply = self.call(self.api(node), f"/sealcast/v1/certificates/{slot}?proofs=true")
        return reply["data"] if status == 200 else []

    def root(self, node: int, slot: int) -> str:
        return self.call(self.api(node), f"/sealcast/v1/validator_sets/{slot}")[1]["data"]["root"]

    def verify(self, certificates: list[dict], root: str) -> int:
        (self.folder / "certificates.json").write_text(json.dumps({"data": certificates}))
        return self.run(f"certificate verify certificates.json --root {root}", check=False).returncode


def signers(certificate: dict) -> set[int]:
    mask, size = eth.parse_bitlist(certificate["signers"])
    return {validator for validator in range(size) if mask >> validator & 1}


def judge(net: Staked, slots: Iterable[int], owed: Iterable[int], nodes: Iterable[int] = range(NODES)) -> Verdicts:
    """All is held against what the client had sent by then. The `owed` slots must have their event."""
    for node in nodes:
        events = [(at, event) for at, whose, event in net.events if whose == node]
        told = [int(event["slot"]) for _, event in events]
        yield None if told == sorted(set(told)) and set(owed) <= set(told) else f"node {node} told {told}, of {owed}"
        for at, event in events:
            stake, slot = int(event["stake"]), int(event["slot"])
            is_true = 2 * TOTAL <= 3 * stake <= 3 * stake_of(net.sent_by(at, event["data"]))
            yield None if is_true and int(event["total_stake"]) == TOTAL else f"node {node} was early: {event}"
            all_of_it = net.certificates(node, slot)
            is_proved = any(it["data"] == event["data"] and int(it["stake"]) >= stake for it in all_of_it)
            is_proved &= net.verify(all_of_it, net.root(0, slot)) == 0
            yield None if is_proved else f"node {node} cannot prove its event of slot {slot}"
        for slot in slots:
            for it in net.certificates(node, slot):
                who = signers(it)
                is_true = who <= net.sent_by(net.now(), it["data"]) and int(it["stake"]) == stake_of(who)
                is_true &= it["signature"] == eth.sign(who, net.chain.messages.vote(it["data"]))
                yield None if is_true else f"node {node} has a false certificate of slot {slot}"


def restart(net: Staked, node: int, disk: str = "own") -> None:
    net.kill(f"node-{node}", disk)
    net.boot(node)


def a_quorum_is_told_once_and_never_early(make: Callable) -> Verdicts:
    """Each slot lacks one unit of stake, and gets it after a fault. The last slot never does."""
    net = make(kind=Staked)
    first = net.slot() + 2
    for slot, fault in enumerate(["empty", "own", "pause", "own"], first):
        net.until(slot + 0.05)
        net.cast(0, slot, ALMOST)
        net.until(slot + net.rng.uniform(0.2, 0.45))
        if fault == "pause":
            net.children["node-2"].send_signal(signal.SIGSTOP)
            time.sleep(0.8)
            net.children["node-2"].send_signal(signal.SIGCONT)
        else:
            restart(net, slot % NODES, fault)
        net.until(slot + 0.6)
        if slot < first + 3:
            net.cast(1, slot, (LAST,))
    net.until(first + 4.3)
    yield from judge(net, range(first, first + 4), range(first, first + 3))


def a_quorum_that_was_told_outlives_a_kill(make: Callable) -> Verdicts:
    """Each node in turn is killed as its event comes, and is back at once, cut off until the slot has ended."""
    net = make(kind=Staked)
    first = net.slot() + 2
    slots = range(first, first + 2 * NODES, 2)
    for victim, slot in enumerate(slots):
        others = [node for node in range(NODES) if node != victim]
        net.until(slot + 0.05)
        net.cast(others[0], slot, (*ALMOST, LAST))
        while not any(at > slot and node == victim for at, node, _ in net.events) and net.now() < slot + 0.8:
            time.sleep(0.001)
        net.kill(f"node-{victim}")
        with cut(net, [victim], others):
            net.boot(victim)
            net.until(slot + 1.2)
    net.until(slots[-1] + 1.6)
    yield from judge(net, slots, slots)


def stake_that_votes_twice_counts_once_for_each_value(make: Callable) -> Verdicts:
    """Two values lack a unit each; then both have a quorum; then two sides of a cut hold batches that share a third."""
    net = make(kind=Staked)
    first = net.slot() + 2
    for slot, voters in (first, ALMOST), (first + 1, (*ALMOST, LAST)):
        net.until(slot + 0.05)
        with cut(net, [0], [1, 2]):  # a node refuses a client's second vote
            for head in 0, 1:
                net.cast(head * 2, slot, voters, head)
    net.until(first + 2.05)
    with cut(net, [0], [1, 2]):
        net.batch(0, first + 2, tuple(range(50)))
        net.batch(1, first + 2, (*range(50, 100), 0))
        net.until(first + 2.4)
        restart(net, 0)
    net.until(first + 3.3)
    yield from judge(net, range(first, first + 3), [first + 1])
    shown = [it for node in range(NODES) for it in net.certificates(node, first + 1)]
    heads = {it["data"]["beacon_block_root"] for it in shown if 3 * int(it["stake"]) == 2 * TOTAL}
    yield None if len(heads) == 2 else f"all nodes together show {len(heads)} quorums"


def altered(whole: object) -> Iterator[object]:
    """Copies that each differ in one number or byte string, or lack or repeat the end of one list."""
    if isinstance(whole, str):
        is_hex = whole.startswith("0x")
        yield f"{whole[:5]}{int(whole[5], 16) ^ 1:x}{whole[6:]}" if is_hex else str(int(whole) ^ 1)
    elif isinstance(whole, dict):
        yield from (whole | {name: other} for name, part in whole.items() for other in altered(part))
    elif isinstance(whole, list) and whole:
        yield from (whole[:-1], whole + whole[-1:])
        yield from ([*whole[:-1], other] for other in altered(whole[-1]))


def a_tampered_certificate_is_refused(make: Callable) -> Verdicts:
    """Their proofs list the absent, nobody, and the signers. The fourth is no quorum."""
    net = make(kind=Staked)
    first = net.slot() + 2
    for slot, voters in enumerate([(*ALMOST, LAST), HEAVY + LIGHT, HEAVY, ALMOST], first):
        net.until(slot + 0.05)
        net.cast(0, slot, voters)
    net.until(first + 4.1)
    for slot in range(first, first + 4):
        [true], root = net.certificates(2, slot), net.root(1, slot)
        yield None if net.verify([true], root) == (slot == first + 3) else f"the verdict on slot {slot} is wrong"
        yield None if net.verify([true], net.root(1, slot + 1)) == 1 else "it passes under another slot's root"
        doubled = true | {"stake": str(int(true["stake"]) + STAKES[0])}
        doubled["signature"] = eth.sign([0, *signers(true)], net.chain.messages.vote(true["data"]))
        for nth, false in enumerate([doubled, *altered(true)]):
            yield None if net.verify([false], root) in (1, 2) else f"change {nth} of slot {slot} is not refused"


CLAUSES = [
    a_quorum_is_told_once_and_never_early,
    a_quorum_that_was_told_outlives_a_kill,
    stake_that_votes_twice_counts_once_for_each_value,
    a_tampered_certificate_is_refused,
]
