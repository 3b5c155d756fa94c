"""docs/datagrams.md is enough to talk to crates/net: its vectors, and a real socket."""

import re
import socket
import subprocess
from pathlib import Path

import pytest

from datagrams import CHALLENGE, CONSTANTS, HELLO, PAYLOAD, WELCOME, Message, Pair, key_between, public_key, unix_micros
from network import SEALCAST

ROOT = Path(__file__).parent.parent
ECHO = Path(SEALCAST).parent / "examples" / "echo"
A, B, GUEST = bytes(range(32)), bytes(range(32, 64)), bytes(range(64, 96))
NETWORK = {"slot_ms": 4000, "rows": 39}


def vectors():
    def clock():
        return 1_800_000_000_000_000

    a, b = Pair(A, public_key(B), NETWORK, clock), Pair(B, public_key(A), NETWORK, clock)
    other = Pair(B, public_key(A), NETWORK | {"slot_ms": 2000}, lambda: clock() + 2)
    cookie = bytes(range(16))
    return {
        "secret A": A,
        "public A": a.public,
        "secret B": B,
        "public B": b.public,
        "key from A to B": key_between(A, b.public, a.public, b.public),
        "key from B to A": key_between(A, b.public, b.public, a.public),
        "payload": a.payload(b"vote")[0],
        "first hello": (hello := a.hello()),
        "challenge": b.challenge(hello, cookie),
        "second hello": a.hello(cookie),
        "welcome": b.seal(WELCOME, (7).to_bytes(8)),
        "other constants": other.in_parts(CONSTANTS, other.constants)[0],
    }


def test_the_page_has_our_vectors():
    block = (ROOT / "docs/datagrams.md").read_text().split("```text")[1]
    listed = re.findall(r"^(\w[\w ]*): (.*(?:\n .*)*)", block, re.MULTILINE)
    assert {name: bytes.fromhex(digits) for name, digits in listed} == vectors()


class Echo:
    """The `echo` example as B, and our socket. A is on its roster."""

    def __init__(self, process, ours):
        self.process, self.socket = process, ours
        self.address = ("127.0.0.1", int(self.line().rpartition(":")[2]))

    def line(self):
        return self.process.stdout.readline().strip()

    def send(self, packets):
        for packet in packets:
            self.socket.sendto(packet, self.address)

    def next(self, pair):
        while not (message := pair.receive(self.socket.recv(1500))):
            pass
        return message


@pytest.fixture
def start():
    started = []

    def start(*flags):
        ours = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        ours.bind(("127.0.0.1", 0))
        ours.settimeout(10)
        command = [ECHO, B.hex(), public_key(A).hex(), f"127.0.0.1:{ours.getsockname()[1]}", *flags]
        started.append((subprocess.Popen(command, cwd=ROOT, stdout=subprocess.PIPE, text=True), ours))
        return Echo(*started[-1])

    yield start
    for process, ours in started:
        process.kill()
        process.wait()
        ours.close()


def test_a_roster_node_is_answered_from_its_first_packet_and_not_for_a_replay(start):
    echo, pair = start(), Pair(A, public_key(B), NETWORK)
    for length in (0, 1200, 1201, 38336, 1):
        body = bytes(at % 251 for at in range(length))
        echo.send(pair.payload(body)[::-1] * 2)
        assert echo.next(pair) == Message(PAYLOAD, body, True)


def test_a_stranger_calls_and_is_answered(start):
    echo, pair = start(), Pair(GUEST, public_key(B), NETWORK)
    echo.send([*pair.payload(b"too early"), pair.hello()])
    challenge = echo.next(pair)
    assert challenge.kind == CHALLENGE
    echo.send([pair.hello(challenge.body)])
    assert echo.next(pair).kind == WELCOME
    echo.send(pair.payload(b"vote"))
    assert echo.next(pair) == Message(PAYLOAD, b"vote", True)


@pytest.mark.parametrize("secret", [A, GUEST])
def test_anyone_is_told_the_time_whatever_its_clock_says(start, secret):
    echo, pair, nonce = start(), Pair(secret, public_key(B), NETWORK, clock=lambda: 1), bytes(range(16))
    asked = unix_micros()
    echo.send([pair.time_question(nonce)])
    assert asked <= pair.time_in(echo.socket.recv(1500), nonce) <= unix_micros()


def test_a_caller_takes_our_challenge_and_welcome(start):
    pair, cookie = Pair(A, public_key(B), NETWORK), b"sixteen of ours."
    echo = start("--call")
    while echo.next(pair) != Message(HELLO, cookie, True):
        echo.send([pair.challenge(echo.socket.recv(1500), cookie)])
    echo.send([pair.seal(WELCOME, bytes(8))])
    assert echo.line().startswith("Welcomed")


def test_both_ends_learn_which_constant_differs(start):
    echo, pair = start(), Pair(A, public_key(B), NETWORK | {"slot_ms": 2000})
    echo.send(pair.payload(b"vote"))
    assert echo.next(pair) == Message(CONSTANTS, b"rows=39\nslot_ms=4000\n", False)
    echo.send(pair.in_parts(CONSTANTS, pair.constants))
    assert echo.line() == "slot_ms is 4000 here and 2000 there"
