"""`--aimed members`: only a true credential makes a member, and a member's votes arrive."""

import secrets
import socket
import struct
import time
from collections.abc import Callable

import eth
import hosts
from link import CHALLENGE, HELLO, WELCOME, Pair, public_key

from .rebooted import reboot
from .restored import STORED, Machines, Verdicts

CREDENTIAL, REFUSAL = bytes.fromhex("53430001"), 0x1C
IDENTITY = eth.from_hex(eth.IDENTITY)
REASONS = ["no_room", "bad_signature", "not_active", "untimely", "key_in_use", "busy", "banned"]


def credential(net: Machines, secret: bytes, validator: int, age: float = 0, domain: bytes = CREDENTIAL) -> bytes:
    issued = int((time.time() - age) * 1000)
    root = eth.digest(eth.merkle([public_key(secret), eth.leaf(issued)]) + domain + net.chain.messages.fork)
    return struct.pack("<QQ", validator, issued) + eth.from_hex(eth.sign([validator], root))


def refusals(net: Machines, secret: bytes, shown: bytes) -> set[str]:
    """Calls node 0 for half a second."""
    pair, cookie, heard = Pair(secret, public_key(hosts.secret(net.folder, 0)), {}), bytes(16), {"no welcome"}
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.connect(("127.0.0.1", net.port))
        link.settimeout(0.1)
        for _ in range(5):
            link.send(pair.seal(HELLO, shown, pair.public + cookie))
            try:
                while packet := link.recv(1500):
                    if packet[0] == CHALLENGE:
                        pair.network, cookie = packet[1:4], packet[16:32]
                    elif packet[0] == WELCOME:
                        heard.discard("no welcome")
                    elif packet[0] == REFUSAL:
                        heard.add(REASONS[packet[16]])
            except TimeoutError:
                continue
    net.record.add("credential", shown=shown.hex(), heard=sorted(heard))
    return heard


def only_a_true_credential_makes_a_member(make: Callable) -> Verdicts:
    """The first is true, and so is the last, which is later. All of it is played again after a restart."""
    net = make(1, kind=Machines)
    for _ in range(2):
        net.boot(0)
        net.until(net.slot() + 1.1)
        owner, other = secrets.token_bytes(32), secrets.token_bytes(32)
        true = credential(net, owner, 5, age=60)
        for what, secret, shown, due in [
            ("a true one", owner, true, set()),
            ("an earlier one", other, credential(net, other, 5, age=120), {"key_in_use"}),
            ("a copy of one in use", other, true, {"key_in_use"}),
            ("a copy", other, credential(net, owner, 5), {"bad_signature"}),
            ("another validator's number", owner, b"\6" + true[1:], {"bad_signature"}),
            ("a vote's domain", other, credential(net, other, 7, domain=eth.VOTE), {"bad_signature"}),
            ("the identity point", other, credential(net, other, 5)[:16] + IDENTITY, {"bad_signature"}),
            ("an unknown validator", other, credential(net, other, net.size), {"not_active"}),
            ("an expired one", other, credential(net, other, 7, age=86401), {"untimely"}),
            ("one that is dated ahead", other, credential(net, other, 7, age=-60), {"untimely"}),
            ("a later one", other, credential(net, other, 5), set()),
        ]:
            heard = refusals(net, secret, shown)
            yield None if heard == due else f"{what} gets {heard}"
        net.kill("node-0")


def arrives(net: Machines, slot: int, when: str) -> Verdicts:
    net.until(slot + 2 / 3)
    for node in net.honest:
        yield None if 0 in net.held(node, slot) else f"node {node} lacks the vote of slot {slot}, {when}"


def nat(net: Machines, node: int) -> None:
    """Each peer sees the node at a port of its own, and nothing comes in but replies."""
    port = net.port + node
    out = f"type nat hook postrouting priority 100; udp sport {port} snat to 127.0.0.9:40000-50000 random;"
    # On loopback, a packet that was dropped on its way in would already have opened a flow.
    inward = f"type filter hook output priority 0; udp dport {port} ct direction original drop;"
    hosts.shell(f"nft 'table ip nat{port} {{ chain out {{ {out} }}; chain in {{ {inward} }}; }}'")


def behind_nat(make: Callable, node: int) -> Verdicts:
    net = make(3, kind=Machines)
    net.store(0)
    nat(net, node)
    for other in set(net.honest) - {node}:
        net.boot(other)
    for when in "its first start", "a reboot":
        net.boot(node, STORED)
        yield from arrives(net, net.slot() + 2, f"two after {when}")
        net.kill(f"node-{node}")
        reboot(net.folder / f"node-{node}")


def a_member_behind_nat_votes(make: Callable) -> Verdicts:
    yield from behind_nat(make, 3)


def a_roster_node_behind_nat_votes(make: Callable) -> Verdicts:
    yield from behind_nat(make, 0)


def one_key_on_two_nodes_loses_no_vote(make: Callable) -> Verdicts:
    """A signer apart has one key and two nodes off the roster. Each is killed in turn, and comes back on an empty disk."""
    net = make(3, kind=Machines)
    net.store(0)
    net.add_machine(4)
    for node in range(5):
        net.boot(node)
    net.spawn("signer", f"signer {STORED} " + " ".join(f"--node http://127.0.0.1:{net.api(n)}" for n in (3, 4)))
    yield from arrives(net, net.slot() + 2, "with both nodes up")
    for victim in 3, 4:
        most = max(net.metric(node, "members ") for node in net.honest)
        yield None if most == 1 else f"one key makes {most} members"
        net.kill(f"node-{victim}", "empty")
        yield from arrives(net, net.slot() + 1, f"without node {victim}")
        net.boot(victim)
        yield from arrives(net, net.slot() + 1, f"once node {victim} is back")


CLAUSES = [
    only_a_true_credential_makes_a_member,
    a_member_behind_nat_votes,
    a_roster_node_behind_nat_votes,
    one_key_on_two_nodes_loses_no_vote,
]
