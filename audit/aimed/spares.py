"""`--aimed spares`: a node has two beacon nodes. While one is well, each vote must reach that one within its slot."""

import http.client
import socket

from beside import chain as made_up
from world import SLOT, at

from .reorgs import Beside

FIRST = made_up.EPOCH  # the signers sit out the epoch of their start
PASSWORD = "a-beacon-nodes-password"


def beside(make, owned):
    net = make(owned, slot_ms=int(SLOT * 1000), kind=Beside)
    for chain in net.chains:
        chain.reorgs = []
    net.given, add = [], net.record.add
    net.record.add = lambda kind, **fields: (
        net.given.append(add(kind, **fields)) if kind == "given" else add(kind, **fields)
    )
    return net


def started(make, spare="127.0.0.1", **options):
    """Half of the keys are in the node, and half in a signer apart."""
    net, half = beside(make, [f"0-{made_up.VALIDATORS - 1}"]), made_up.VALIDATORS // 2
    urls = [
        f"--beacon-node http://user:{PASSWORD}@{host}:{net.port + 40 + n}"
        for n, host in enumerate(["127.0.0.1", spare])
    ]
    net.node(0, f"--interop-keys 0-{half - 1} {' '.join(urls)}", **options)
    net.spawn("signer", f"signer --interop-keys {half}-{made_up.VALIDATORS - 1} --node http://127.0.0.1:{net.api(0)}")
    return net


def votes_reach(net, beacon, slots, when):
    for slot in slots:
        net.until(slot + 1)
        lots = (entry for entry in net.given if entry["port"] == beacon.port and entry["at"] < at(slot + 1))
        value = beacon.chain.value(slot, at(slot, 0.5))
        came = {int(item["attester_index"]) for entry in lots for item in entry["items"] if item["data"] == value}
        owed = {v for committee in beacon.chain.committees(slot, at(slot)) for v in committee}
        yield f"{when}: {len(owed - came)} of {len(owed)} votes did not come in slot {slot}" if owed - came else None


def a_first_beacon_node_that_fails_costs_no_vote(make):
    net = started(make)
    first, spare = net.beacons
    yield from votes_reach(net, first, [FIRST], "before any fault")
    for slot, fault, amiss in (FIRST + 1, "up", False), (FIRST + 6, "hangs", True):
        net.until(slot + 0.9)
        setattr(first, fault, amiss)
        yield from votes_reach(net, spare, range(slot + 1, slot + 4), f"{fault} is {amiss}")
        setattr(first, fault, not amiss)


def a_spare_whose_clock_is_ahead_costs_no_vote(make):
    net = started(make)
    first, spare = net.beacons
    yield from votes_reach(net, first, [FIRST], "before any fault")
    for slot, ahead in (FIRST + 1, 2 * SLOT), (FIRST + 5, 3600):
        spare.ahead = ahead
        yield from votes_reach(net, first, range(slot, slot + 4), f"the spare is {ahead} s ahead")


def a_spares_silent_name_server_costs_no_vote(make):
    """The node has a `resolv.conf` of its own, whose server takes each question and never answers."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.53", 53))
        script = 'echo nameserver 127.0.0.53 > resolv.conf; mount --bind resolv.conf /etc/resolv.conf; exec "$@"'

        def make_with_script(*owned, **more):
            net = make(*owned, **more)
            (net.folder / "silent").write_text(script)
            return net

        net = started(make_with_script, "spare.example", before="unshare --mount sh -e silent")
        yield from votes_reach(net, net.beacons[0], range(FIRST, FIRST + 10), "with a silent name server")
        server.setblocking(False)
        yield None if b"spare" in server.recv(512) else "the name was not looked up"


def a_beacon_nodes_address_stays_secret(make):
    """From a web page whose name has been rebound to loopback; and its password from logs, replies and `doctor`."""
    net = started(make)
    net.until(2)
    link = http.client.HTTPConnection("127.0.0.1", net.api(0), timeout=5)
    # The least that a browser sends: a page can drop its referrer and name another agent, but not drop the language.
    headers = {"Host": f"page.example:{net.api(0)}", "User-Agent": "curl/8", "Accept-Language": "*"}
    for path in "/sealcast/v1/beacon", "/eth/v1/config/spec":
        link.request("GET", path, headers=headers)
        reply = link.getresponse()
        reply.read()
        yield f"a page reads {path}" if reply.status == 200 else None
    given = f"--beacon-node http://user:{PASSWORD}@127.0.0.1"
    lines = [
        f"doctor --api 127.0.0.1:{net.api(0)} {given}:{net.port + 40}",
        f"node {given}:port",
        f"network new x {given}:1",
    ]
    said = {line: repr(net.run(line, check=False)).split("returncode")[1] for line in lines}
    said |= {path: str(net.call(net.api(0), path)) for path in ("/sealcast/v1/beacon", "/sealcast/v1/node", "/metrics")}
    for where, text in (said | {"the log": net.log("node-0")}).items():
        yield f"the password is shown by {where}" if PASSWORD in text else None


CLAUSES = [
    a_first_beacon_node_that_fails_costs_no_vote,
    a_spare_whose_clock_is_ahead_costs_no_vote,
    a_spares_silent_name_server_costs_no_vote,
    a_beacon_nodes_address_stays_secret,
]
