"""`--aimed honest`: a node may say that it does not know, but not to an honest client when it does, nor for long."""

import base64
import http.client
import json
import signal
import socket
import struct
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import eth
import tap
from workload import BATCHES, SINGLES

from .harsh import GUARDED, many_files
from .net import TOKEN, Net
from .play import public_key
from .stage import EMBEDDED, Stage

HEALTH = "/eth/v1/node/health"
ABSENT = 63  # it never votes. A node that has lost much of the roster may refuse to say so, and is asked about a voter


def start(net, node, keys):
    """A node beyond the roster is a builder."""
    net.identity(node)
    net.node(node, f"--interop-keys {keys[node]}" if node < len(keys) and keys[node] else "")


def refusals(net, node, slot, validator):
    """Of all that a builder or a client asks in a slot."""
    calls = [(HEALTH, None), ("/eth/v1/node/syncing", None), (f"/sealcast/v1/homes?id=0&slot={slot}", None)]
    calls += [(f"/eth/v1/validator/duties/attester/{slot + 1}", ["0"])]
    calls += [
        (f"/sealcast/v1/{what}/{one}", None) for what in ("aggregates", "attestations") for one in (slot - 1, slot)
    ]
    calls += [(f"/sealcast/v1/voted/{slot - 1}", [public_key(validator)])]
    for one in [slot - 1, slot] if validator == ABSENT else [slot - 1]:
        calls += [(f"/eth/v1/validator/liveness/{one}", [str(validator)])]
        calls += [(f"/sealcast/v1/votes/{one}?id={validator}", None)]
    for path, body in calls:
        status, reply = net.call(net.api(node), path, body)
        if status != 200 or "'unknown'" in str(reply) or "'is_syncing': True" in str(reply):
            yield f"node {node} at {net.record.now() / net.slot_s:.3f}, {path}: {status} {str(reply)[:150]}"


def answers_throughout(net, nodes, first, slots, validator=ABSENT):
    """One case for each node and slot, in which it is asked over and over, from the slot's first moment on."""
    for slot in range(first, first + slots):
        net.until(slot + 0.0001)
        refused = {node: [] for node in nodes}
        while net.slot() == slot:
            for node in net.rng.sample(list(nodes), len(nodes)):
                refused[node] += refusals(net, node, slot, validator)
            net.until(min(slot + 1, net.record.now() / net.slot_s + 0.04))
        yield from (f"{len(some)} refusals: {some[0]}" if some else None for some in refused.values())


def healthy_nodes_refuse_nothing(make, keys=("0-20", "21-41", "42-62"), voting=True, slot_ms=4000):
    net = make(keys, slot_ms=slot_ms)
    for node in range(len(keys) + 1):
        start(net, node, keys if voting else ())
    return answers_throughout(net, range(len(keys) + 1), net.slot() + 3, 24000 // slot_ms)


def idle_nodes_refuse_nothing(make):
    return healthy_nodes_refuse_nothing(make, ("0-31", "32-62"), voting=False)


def nodes_with_long_slots_refuse_nothing(make):
    return healthy_nodes_refuse_nothing(make, ("0-31", "32-62"), slot_ms=12000)


def survivors_refuse_nothing(make):
    """Six nodes of eight die, every merger among them. The two others and a builder are asked from the next slot but one."""
    keys = [""] * 6 + ["0-31", "32-62"]
    net = make(keys, slot_ms=4000)
    for node in range(9):
        start(net, node, keys)
    slot = net.slot() + 2
    net.until(slot + net.rng.random())
    for node in range(6):
        net.kill(f"node-{node}")
    return answers_throughout(net, [6, 7, 8], slot + 2, 5, 0)


def nodes_that_come_back_answer_again(make):
    """All restart or stand still together, or one restarts beside a single peer. Each is ready by two-thirds of the
    first slot that begins 2 s later, and in the slot after that refuses nothing."""
    keys = ["0-31", "32-62", ""]
    net = make(keys, slot_ms=4000)
    nodes = [0, 1, 2, 3]
    for node in nodes:
        start(net, node, keys)
    for fault in "all restart", "all stand still", "one peer is left":
        net.until(net.slot() + 1 + net.rng.random())
        if fault == "all stand still":
            for what, wait in (signal.SIGSTOP, 5), (signal.SIGCONT, 0):
                for node in nodes:
                    net.children[f"node-{node}"].send_signal(what)
                time.sleep(wait)
        else:
            victims = nodes[:] if fault == "all restart" else [nodes.pop(2), 0]
            for node in victims:
                net.kill(f"node-{node}", net.rng.choice(["own", "empty"]))
            for node in set(victims) & set(nodes):
                start(net, node, keys)
        slot = int((net.record.now() + 2) / net.slot_s) + 1
        net.until(slot + 2 / 3)
        for node in nodes:
            health, count = net.call(net.api(node), HEALTH)[0], len(net.voters(node, slot))
            yield None if (health, count) == (200, 63) else f"{fault}: node {node} says {health}, with {count} votes"
        answers = answers_throughout(net, nodes, slot + 1, 1, ABSENT if 2 in nodes else 0)
        yield from (one and f"{fault}: {one}" for one in answers)


def singles(net, slot, validators):
    """Signed for the node's value, once it has one."""
    net.until(slot + 0.08)
    value = net.call(net.api(0), f"/eth/v1/validator/attestation_data?slot={slot}", token=TOKEN)[1]["data"]
    asked = [str(v) for v in validators]
    duties = net.call(net.api(0), f"/eth/v1/validator/duties/attester/{slot}", asked, token=TOKEN)[1]["data"]
    message = eth.Messages(tomllib.loads((net.folder / "network.toml").read_text())["chain"]).vote(value)
    return [
        {"committee_index": duty["committee_index"], "attester_index": duty["validator_index"], "data": value}
        | {"signature": eth.sign([int(duty["validator_index"])], message)}
        for duty in duties
    ]


def a_busy_node_knows_who_did_not_vote(make):
    """As each slot ends, the node is checking 200 votes that have just come. One validator never votes."""
    net = make(["0-200", "201-231"], 232, 2000)
    net.node(0, **GUARDED)
    net.node(1, "--interop-keys 201-231")
    for slot in range(net.slot() + 3, net.slot() + 23):
        votes = singles(net, slot, range(200))
        net.until(slot + 1 - net.rng.uniform(0.001, 0.008))
        net.call(net.api(0), SINGLES, votes, token=TOKEN)
        net.until(slot + 1.05)
        reply = net.call(net.api(0), f"/eth/v1/validator/liveness/{slot}", ["200"], token=TOKEN)
        yield None if reply == (200, {"data": [{"index": "200", "is_live": False}]}) else f"slot {slot}: {reply}"


def votes_that_are_sent_again_are_still_owed(make):
    """A batch comes in time, and is refused for an overlap. Its client sends the rest as singles, sooner or later."""
    net = make(5, {}, kind=Stage)
    batches = [net.keys[3][EMBEDDED + first :][:3] for first in (0, 2)]
    rest = batches[1][1:]
    for slot, again in enumerate([0.31, 0.36, 0.42, 0.5, 0.55], net.start() + 1):
        signed = [net.chain.batch(0, list(members), net.chain.value(slot, 0)) for members in batches]
        for fraction, batch in zip([0.1, 0.28], signed):
            net.until(slot + fraction)
            status, _ = net.call(net.api(3), BATCHES, [batch])
        net.until(slot + again)
        net.post(3, slot, rest)
        net.until(slot + 2 / 3 - 0.004)
        lacking = [node for node in net.running if not set(rest) <= net.held(node, slot)]
        yield (
            f"after a {status}, and singles at {again}, nodes {lacking} lack them" if lacking or status != 400 else None
        )


def ssz(item):
    data = item["data"]
    ends = [part for end in ("source", "target") for part in (int(data[end]["epoch"]), eth.from_hex(data[end]["root"]))]
    numbers = int(item["committee_index"]), int(item["attester_index"]), int(data["slot"]), int(data["index"])
    return struct.pack(
        "<4Q32sQ32sQ32s96s", *numbers, eth.from_hex(data["beacon_block_root"]), *ends, eth.from_hex(item["signature"])
    )


def raw(net, head, *parts):
    """Sends each part by itself. Gives the status and the body."""
    with socket.create_connection(("127.0.0.1", net.api(0)), 10) as link:
        link.sendall(head.encode() + b"\r\n\r\n")
        for part in parts:
            time.sleep(0.02)
            link.sendall(part)
        reply = http.client.HTTPResponse(link)
        reply.begin()
        body = reply.read()
    net.record.add("raw", head=head, status=reply.status, reply=repr(body[:300]))
    return reply.status, body


def every_way_to_send_a_vote_counts(make):
    """As the HTTP libraries of different languages send it. Then a list with one false vote, and a reading as SSZ."""
    net = make(["0-63"], slot_ms=4000)
    net.node(0, **GUARDED)
    basic, kind = base64.b64encode(f"anyone:{TOKEN}".encode()).decode(), "Content-Type"
    ways = {
        "HTTP/1.0": {},
        "chunked": {"Transfer-Encoding": "chunked", "Content-Length": None},
        "after 100 Continue": {"Expect": "100-continue"},
        "with a charset": {kind: "application/json; charset=UTF-8"},
        "with no type": {kind: None},
        "SSZ": {kind: "application/octet-stream", "Eth-Consensus-Version": "electra"},
        "a password": {"Authorization": f"Basic {basic}"},
        "in lower case": {
            "Authorization": None,
            "authorization": f"bearer {TOKEN}",
            "eth-consensus-version": "ELECTRA",
        },
        "by fetch": {"Host": "sealcast:5052", "Accept-Language": "*", "Sec-Fetch-Mode": "cors", "User-Agent": "node"},
        "offering an upgrade": {
            "Connection": "Upgrade, HTTP2-Settings",
            "Upgrade": "h2c",
            "HTTP2-Settings": "AAMAAABk",
        },
    }
    slot = net.slot() + 2
    votes = singles(net, slot, range(len(ways) + 3))
    for (way, more), vote in zip(ways.items(), votes):
        body = ssz(vote) if way == "SSZ" else json.dumps([vote], indent=2, sort_keys=True).encode()
        headers = {"Host": "localhost", "Authorization": f"Bearer {TOKEN}", kind: "application/json"}
        lines = [f"{k}: {v}" for k, v in (headers | {"Content-Length": len(body)} | more).items() if v]
        parts = [body[:100], body[100:]]
        parts = [b"%x\r\n%s\r\n" % (len(part), part) for part in [*parts, b""]] if way == "chunked" else parts
        reply = raw(net, "\r\n".join([f"POST {SINGLES} {way if '/' in way else 'HTTP/1.1'}", *lines]), *parts)
        good = reply[0] == 200 and int(vote["attester_index"]) in net.voters(0, slot, token=TOKEN)
        yield None if good else f"a vote that is sent {way}: {reply}"
    first, false, last = votes[-3:]
    status, reply = net.call(
        net.api(0), SINGLES, [first, false | {"signature": last["signature"]}, last, first], token=TOKEN
    )
    counted = net.voters(0, slot, token=TOKEN)
    wanted = {int(vote["attester_index"]) for vote in votes if vote is not false}
    good = status == 400 and [one["index"] for one in reply["failures"]] == [1] and counted == wanted
    yield None if good else f"a list with one false vote: {status} {reply}, and {counted} are counted"
    path, accept = f"/sealcast/v1/aggregates/{slot}", "Accept: application/octet-stream;q=1,application/json;q=0.9"
    _, body = raw(net, f"GET {path} HTTP/1.1\r\nHost: localhost\r\n{accept}")
    for one in net.call(net.api(0), path)[1]["data"]:
        fixed = eth.from_hex(one["signature"])
        place = body.find(fixed)
        same = place > 0 and tap.decode_value(body[place - 128 : place]) == one["data"]
        yield None if same and body[place + 96 :].startswith(eth.from_hex(one["aggregation_bits"])) else "SSZ differs"


def many_honest_clients_are_all_answered(make):
    """In each of three slots 300 clients connect at once, with the token. Each votes, and then reads what a client does."""
    many_files()
    net = make(["0-299"], 300, 4000)
    net.node(0, **GUARDED)

    def client(vote):
        slot, index = vote["data"]["slot"], vote["attester_index"]
        calls = [(SINGLES, [vote]), (f"/eth/v1/validator/duties/attester/{slot}", [index])]
        calls += [
            (f"/eth/v1/beacon/states/head/validators?id={index}", None),
            (f"/sealcast/v1/aggregates/{slot}", None),
        ]
        calls += [(f"/eth/v1/validator/liveness/{int(slot) - 1}", [index])]
        replies = {path: net.call(net.api(0), path, body, token=TOKEN) for path, body in calls}
        return next((f"{path}: {reply}" for path, reply in replies.items() if reply[0] != 200), None)

    for _ in range(3):
        slot = net.slot() + 2
        with ThreadPoolExecutor(300) as pool:
            yield from pool.map(client, singles(net, slot, range(300)))
        count = len(net.voters(0, slot, token=TOKEN))
        yield None if count == 300 else f"{count} of 300 votes are counted"


def a_slow_disk_holds_up_no_client(make):
    """Each sync takes 400 ms, and the node's peers are well. A client sends 20 votes, each after the last one's reply."""
    net, calls = make(["0-63", "", "", ""], slot_ms=4000), "fsync,fdatasync"
    net.node(0, before=f"strace -D -f --seccomp-bpf -o /dev/null -e trace={calls} -e inject={calls}:delay_enter=400000")
    for node in range(1, 4):
        net.node(node)
    for slot in range(net.slot() + 3, net.slot() + 6):
        refused = [
            reply
            for vote in singles(net, slot, range(20))
            if (reply := net.call(net.api(0), SINGLES, [vote]))[0] != 200
        ]
        net.until(slot + 2 / 3)
        count = len(net.voters(3, slot))
        yield None if count == 20 and not refused else f"{count} of 20 votes came in slot {slot}: {refused[:1]}"


def a_modest_stranger_is_answered(make):
    """A builder with no token reads 8,192 votes ten times a second, off loopback, and follows the heads."""
    net = make(["0-8191"], 8192, 4000, 64)
    net.node(0, "--api-token-file token --interop-keys 0-8191", "0.0.0.0")
    first = net.slot() + 3
    net.until(first - 0.2)
    heads = http.client.HTTPConnection("127.0.0.1", net.api(0), timeout=10)
    heads.request("GET", "/eth/v1/events?topics=head")
    for tick in range(3 * 40):
        net.until(first + tick / 40 + 0.0001)
        status, reply = net.call(net.api(0), f"/sealcast/v1/attestations/{net.slot()}", timeout=net.slot_s / 3)
        yield None if status == 200 else f"at {tick / 40}: {status} {reply}"
    slots = []
    for line in heads.getresponse():
        slots += [int(json.loads(line[5:])["slot"])] if line.startswith(b"data:") else []
        if slots and slots[-1] >= first + 2:
            break
    yield None if slots[-3:] == [first, first + 1, first + 2] else f"from slot {first} on, heads came for {slots}"


class Unborn(Net):
    def make_file(self, validators, more):
        self.genesis = self.record.genesis = int(time.time()) + 6
        super().make_file(validators, more)


def nodes_that_start_before_genesis_answer(make):
    """From slot 0 on they serve the running slot, and from slot 2 on refuse nothing."""
    keys = ["0-31", "32-62"]
    net = make(keys, slot_ms=4000, kind=Unborn)
    for node in range(3):
        start(net, node, keys)
    for slot in range(2):
        net.until(slot + 2 / 3)
        for node in range(3):
            health, (status, voters) = net.call(net.api(node), HEALTH)[0], net.reading(node, slot)
            good = health == status == 200 and (len(voters) == 63 or not slot)
            yield None if good else f"node {node} in slot {slot}: {health}, {status}, and {len(voters)} votes"
    yield from answers_throughout(net, range(3), 2, 1)


CLAUSES = [
    nodes_that_come_back_answer_again,
    nodes_with_long_slots_refuse_nothing,
    a_busy_node_knows_who_did_not_vote,
    healthy_nodes_refuse_nothing,
    idle_nodes_refuse_nothing,
    survivors_refuse_nothing,
    nodes_that_start_before_genesis_answer,
    votes_that_are_sent_again_are_still_owed,
    every_way_to_send_a_vote_counts,
    many_honest_clients_are_all_answered,
    a_slow_disk_holds_up_no_client,
    a_modest_stranger_is_answered,
]
