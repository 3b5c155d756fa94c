"""One operator's client for the chain in chain.py. It runs beside a Sealcast node, and run.py starts both.

Usage: client.py NUMBER, in a folder with the chain.json that run.py writes

Clients trust each other's certificates only after checking them. They take a proposal on its sender's word, so anyone
could stall this chain: a real one signs its blocks, and decides who may change its validators.
"""

import itertools
import json
import logging
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPException
from pathlib import Path

from chain import GENESIS, Block, Certified, Chain, Json, digest, only_tips_certified, tips
from sealcast import Node, are_quorums

LOG = logging.getLogger("client")
NO_BLOCK = GENESIS
NO_BLOCK_AT = 0.4  # Of a slot.


def ask(port: int, message: Json) -> Json:
    """One line of JSON each way."""
    with socket.create_connection(("127.0.0.1", port), timeout=2) as link, link.makefile("rb") as reply:
        link.sendall(json.dumps(message).encode() + b"\n")
        line = reply.readline()
    if not line.endswith(b"\n"):
        raise ConnectionError(f"no reply from port {port}")
    return json.loads(line)


@contextmanager
def outages() -> Iterator[None]:
    """Any node or peer may be down. Every step is tried again in the next slot."""
    try:
        yield
    except (OSError, HTTPException) as error:
        LOG.info("%s", error)


def in_background(job: Callable[..., object], *args: object) -> None:
    def run() -> None:
        with outages():
            job(*args)

    threading.Thread(target=run, daemon=True).start()


class Client:
    def __init__(self, me: int, settings: Json) -> None:
        self.me, self.operators = me, settings["operators"]
        self.genesis_time, self.slot_seconds = settings["genesis_time"], settings["slot_ms"] / 1000
        self.proposers = settings["proposers"]
        self.others = [it for it in range(len(self.operators)) if it != me]
        self.node = Node(self.operators[me]["api"], Path("chain.token").read_text())
        self.chain = Chain(Path(f"{me}/disk/blocks"))
        self.lock = threading.RLock()  # For `chain`, and for the epochs that follow from it.
        self.proposal: Block | None = None
        self.wanted_changes: dict[int, Json] = {}
        self.has_caught_up = False

    def slot(self) -> int:
        return int((time.time() - self.genesis_time) // self.slot_seconds)

    def sleep_until(self, slot: float) -> None:
        time.sleep(max(0, self.genesis_time + slot * self.slot_seconds - time.time()) + 0.001)

    def send(self, peer: int, **message: object) -> Json:
        return ask(self.operators[peer]["client_address"], {"from": self.me, **message})

    def run(self) -> None:
        for job in self.serve, self.follow_quorums, self.follow_peers, self.follow_epochs:
            in_background(job)
        while True:
            slot = self.slot()
            with outages():
                self.tell_slot(slot, [])
            if slot >= 0 and slot % self.proposers == self.me and self.has_caught_up:
                self.propose(slot)
            self.sleep_until(slot + NO_BLOCK_AT)
            if not self.proposal or self.proposal["slot"] != slot:
                with outages():
                    self.tell_slot(slot, [NO_BLOCK])
            self.sleep_until(slot + 1)

    def tell_slot(self, slot: int, values: list[str]) -> None:
        nonce = self.node.nonce()
        if slot == self.slot() >= 0:
            self.node.tell_slot(nonce, slot, values)

    def follow_epochs(self) -> None:
        while True:
            with outages():
                with self.lock:
                    missing = self.node.tell_epochs(self.slot(), self.chain.changes)
                for epoch in missing if self.has_caught_up else []:
                    with self.lock:
                        self.node.tell_epoch(epoch, self.chain.changes)
            time.sleep(self.slot_seconds / 4)

    def propose(self, slot: int) -> None:
        with self.lock:
            block = self.chain.propose(slot, self.wanted_changes)
        for peer in self.others:
            in_background(lambda peer: self.send(peer, proposal=block), peer)
        in_background(self.vote, block, self.me)

    def vote(self, block: Block, sender: int) -> None:
        if block["slot"] != self.slot() or block["slot"] % self.proposers != sender:
            return
        if block["parent"] not in self.chain.blocks:
            self.pull_from(sender)
        with self.lock:
            if block["validator_set"] != self.chain.set_in(block["slot"]):
                return  # Our node would weigh its votes by other stakes.
            self.proposal = block
            is_good = self.has_caught_up and self.chain.may_vote_for(block)
        self.tell_slot(block["slot"], [digest(block)] if is_good else [NO_BLOCK, digest(block)])

    def follow_quorums(self) -> None:
        """Our own node has verified these. Those that we miss come from our peers, with their blocks."""
        while True:
            with outages():
                for vote in self.node.quorums():
                    if (block := self.proposal) and digest(block) == vote["value"]:
                        found = [it for it in self.node.certificates(block["slot"]) if it["data"] == vote]
                        with self.lock:
                            if found and self.set_root(block["validator_set"]):
                                self.chain.add([Certified(block=block, certificate=found[0])])
            time.sleep(0.1)

    def follow_peers(self) -> None:
        """A disk may be old or empty, and the lock with it. So it votes only once it has asked all who answer."""
        stakes = [it["stake"] for it in self.operators]
        while not self.has_caught_up:
            any(map(self.pull_from, self.others))  # One of them gives most of it.
            with ThreadPoolExecutor(len(self.others)) as pool:
                heard = list(itertools.compress(self.others, pool.map(self.pull_from, self.others)))
            self.has_caught_up = 3 * sum(stakes[it] for it in [self.me, *heard]) >= 2 * sum(stakes)
            time.sleep(0.1)
        for peer in itertools.cycle(self.others):
            self.sleep_until(self.slot() + 1.8)
            self.pull_from(peer)

    def pull_from(self, peer: int) -> bool:
        with self.lock:
            final = self.chain.final_slot()
            held = list(self.chain.after(final))
        with outages():
            return self.take(self.send(peer, after=final, but=held)["certified"])
        return False

    def take(self, offered: list[Certified]) -> bool:
        """Adds blocks, which are in order of slot. Those of one validator set tell it of the next."""
        new = [it for it in offered if digest(it["block"]) not in self.chain.blocks]
        for number, of_set in itertools.groupby(new, lambda it: it["block"]["validator_set"]):
            group, root = list(of_set), self.set_root(number)
            needed = tips(group)
            to_check = [it for it in group if digest(it["block"]) in needed]
            votes = [{"slot": str(it["block"]["slot"]), "value": digest(it["block"])} for it in to_check]
            certificates = [it["certificate"] or {} for it in to_check]
            if not root or [it.get("data") for it in certificates] != votes or not are_quorums(certificates, root):
                LOG.info("cannot verify the blocks from slot %s on", group[0]["block"]["slot"])
                return False
            with self.lock:
                self.chain.add(group)
        return True

    def set_root(self, number: int) -> str | None:
        """It has no slot in it. So our node gives that of an old set for the running slot, until we tell it more."""
        with self.lock:
            slot = self.slot()
            if number not in self.chain.set_roots and number == self.chain.set_in(slot):
                self.node.forget_all_but(self.chain.changes)
                self.node.tell_epochs(slot, self.chain.changes)
                self.chain.add_set_root(number, self.node.set_root(slot))
        return self.chain.set_roots.get(number)

    def serve(self) -> None:
        with socket.create_server(("127.0.0.1", self.operators[self.me]["client_listens"])) as server:
            while True:
                in_background(self.answer, server.accept()[0])

    def answer(self, link: socket.socket) -> None:
        with link, link.makefile("rb") as lines:
            message, reply = json.loads(lines.readline() or "{}"), Json()
            if "proposal" in message:
                in_background(self.vote, message["proposal"], message["from"])
            if "change" in message:
                self.wanted_changes[message["number"]] = message["change"]
            if "after" in message:
                with self.lock:
                    later = self.chain.after(message["after"])
                reply["certified"] = only_tips_certified([it for at, it in later.items() if at not in message["but"]])
            if "final" in message:
                reply["final"] = [self.chain.blocks[root] for root in self.chain.final[1:]]
            link.sendall(json.dumps(reply).encode() + b"\n")


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    Client(int(sys.argv[1]), json.loads(Path("chain.json").read_text())).run()
