"""`--aimed harsh`: what strangers, logs, disks, clocks and a loss of power can do to a process and its HTTP.

The networks are tiny, on the development chain. An API that listens on 0.0.0.0 treats callers with no token as strangers."""

import contextlib
import fcntl
import json
import os
import resource
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable

from workload import SINGLES

from .net import TOKEN, Net, small_disk
from .play import public_key
from .power import a_loss_of_power_forgets_nothing, the_loss_of_power_would_show
from .restored import Machines, Verdicts

VALIDATORS = "/eth/v1/beacon/states/head/validators"
GUARDED = {"more": "--api-token-file token", "host": "0.0.0.0"}


def all_vote(net, slots, when, count=64):
    """By nine tenths of each of the next slots, as a reader with the token sees it."""
    first = net.slot() + 1
    for slot in range(first, first + slots):
        net.until(slot + 0.9)
        status, voters = net.reading(0, slot, token=TOKEN, timeout=net.slot_s / 2)
        yield None if len(voters) == count else f"{when}: {status}, and {len(voters)} of {count} votes in slot {slot}"


def signer_apart(net, more="", **options):
    net.spawn(
        "signer",
        f"signer --interop-keys 0-63 --token-file token --node http://127.0.0.1:{net.api(0)} {more}",
        **options,
    )
    net.until(net.slot() + 2.5)


def idle(port, source="127.0.0.1", request=b""):
    """A connection that reads nothing."""
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
    link.bind((source, 0))
    link.settimeout(5 if request else 0.02)
    with contextlib.suppress(OSError):
        link.connect(("127.0.0.1", port))
        link.sendall(request)
    return link


def is_open(link):
    link.setblocking(False)
    try:
        while link.recv(65536):
            pass
    except BlockingIOError:
        return True
    except OSError:
        pass
    return False


def many_files():
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, max(8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1])))


def dear_requests_stop_no_vote(make):
    """A stranger sends the dearest requests that fit the limit on bodies, each twice. The signer has the token."""
    net = make(["0-63"])
    net.node(0, **GUARDED)
    signer_apart(net)
    epoch = net.slot() + 2
    for what, path, body in [
        ("statuses", VALIDATORS, {"ids": ["0"] * 65536, "statuses": ["b"] * 970_000}),
        ("homes", "/sealcast/v1/homes", {"ids": ["0"] * 1_000_000}),
        ("duties", f"/eth/v1/validator/duties/attester/{epoch + 3}", ["0"] * 1_000_000),
        ("liveness", f"/eth/v1/validator/liveness/{epoch + 3}", ["0"] * 1_000_000),
        ("voted", f"/sealcast/v1/voted/{epoch + 3}", [public_key(0)] * 41_000),
        ("keys", VALIDATORS, {"ids": [public_key(0)] * 41_000, "statuses": ["b"]}),
    ]:
        for _ in range(2):
            threading.Thread(target=net.call, args=[net.api(0), path, body, None, None, 60], daemon=True).start()
        yield from all_vote(net, 2, f"after a stranger's {what}")
    status = net.call(net.api(0), f"/sealcast/v1/attestations/{net.slot() - 1}", token=TOKEN, timeout=2)[0]
    yield None if status == 200 else f"a builder that has the token gets {status}"


def idle_connections_stop_no_signer(make):
    """1,100 to each of a signer's ports, with the 1,024 files that it may be given. Then its node restarts."""
    many_files()
    net = make(["0-63"])
    net.node(0, **GUARDED)
    ports = [net.port + 40, net.port + 41, net.port + 42]
    listeners = "--metrics 0.0.0.0:{} --signing-api 127.0.0.1:{} --keymanager-api 127.0.0.1:{}".format(*ports)
    (net.folder / "keys").mkdir()
    keys = "--keymanager-token-file token --keystores keys --password-file password"
    signer_apart(net, f"{listeners} {keys}", before="prlimit --nofile=1024:1024")
    links = [idle(port) for _ in range(1100) for port in ports[:1]] + [idle(p) for _ in range(400) for p in ports[1:]]
    yield from all_vote(net, 1, f"with {len(links)} idle connections")
    net.kill("node-0")
    time.sleep(1.5)
    net.node(0, **GUARDED)
    net.until(net.slot() + 2.5)
    yield from all_vote(net, 3, "after its node has restarted")
    for port, path in zip(ports, ["/metrics", "/upcheck", "/eth/v1/keystores"]):
        status = net.call(port, path, token=TOKEN, timeout=15)[0]
        yield None if status == 200 else f"{path} gives {status}"


def idle_readers_deny_no_builder(make):
    """One stranger never reads a large reply, and others hold all the streams that they can get."""
    net = make(["0-4095"], validators=4096, committees=64)
    net.node(0, "--api-token-file token --interop-keys 0-4095", "0.0.0.0")
    net.until(net.slot() + 3)

    def size(ids):
        return len(json.dumps(net.call(net.api(0), VALIDATORS, {"ids": ["0"] * ids})[1], separators=(",", ":")))

    body = json.dumps({"ids": ["0"] * (((16 << 20) - 1000) // (size(2) - size(1)))})
    links = [
        idle(
            net.api(0), "127.0.1.1", f"POST {VALIDATORS} HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
    ]
    events = "GET /sealcast/v1/events?topics={} HTTP/1.1\r\nHost: 127.0.0.1\r\n{}\r\n"
    links += [idle(net.api(0), f"127.0.2.{n}", events.format("split", "").encode()) for n in range(1, 150)]
    time.sleep(50)
    status = net.call(net.api(0), f"/sealcast/v1/aggregates/{net.slot() - 1}")[0]
    yield None if status == 200 else f"50 s later, a builder with no token gets {status}"
    stream = idle(net.api(0), request=events.format("aggregate", f"Authorization: Bearer {TOKEN}\r\n").encode())
    line = stream.recv(1000).split(b"\r\n")[0]
    yield None if b" 200" in line else f"a builder that has the token gets no stream: {line}"


def http_keeps_its_limits(make):
    """Those of `openapi.yaml`: bodies of 4 and 16 MiB that come within 10 s, and 512 connections."""
    many_files()
    net = make(["0-63"])
    net.node(0, **GUARDED)
    signer_apart(net)
    for path, token, size in (VALIDATORS, "", 4), (SINGLES, f"Authorization: Bearer {TOKEN}\r\n", 16):
        body = (b"{}" if path == VALIDATORS else b"[]").ljust((size << 20) + 1)
        head = f"POST {path} HTTP/1.1\r\nContent-Type: application/json\r\n{token}Content-Length: {len(body)}\r\n\r\n"
        line = b""
        with contextlib.suppress(ConnectionError):
            line = idle(net.api(0), request=head.encode() + body).recv(100)[:12]
        yield None if line in (b"", b"HTTP/1.1 413", b"HTTP/1.1 400") else f"a body of over {size} MiB gets {line}"
    slow = idle(net.api(0), request=f"POST {VALIDATORS} HTTP/1.1\r\nContent-Length: 100\r\n\r\n{{".encode())
    yield from all_vote(net, 7, "beside a slow body")
    yield "a body that never ends is still awaited after 14 s" if is_open(slow) else None
    health = f"GET /eth/v1/node/health HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\n\r\n".encode()
    trusted = idle(net.api(0), request=health)
    trusted.recv(1000)
    links = [idle(net.api(0), f"127.1.{n // 250}.{n % 250 + 1}") for n in range(1500)]
    yield None if is_open(trusted) else "a connection that had shown the token was closed"
    yield from all_vote(net, 1, "beside 1,500 idle connections")
    files = len(os.listdir(f"/proc/{net.children['node-0'].pid}/fd"))
    yield None if files <= 512 + 64 else f"it has {files} files open, for {len(links)} connections"


def stops_in_order(net, name):
    net.children[name].send_signal(signal.SIGTERM)
    with contextlib.suppress(subprocess.TimeoutExpired):
        net.children[name].wait(10)
    code = net.children[name].returncode
    return None if code == 0 else f"after SIGTERM, the exit code of {name} is {code}"


def logged_to_pipes(net):
    """Starts a node and a signer apart. Gives the readers of their logs, whose pipes hold one page."""
    pipes = [os.pipe(), os.pipe()]
    for _, writer in pipes:
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    net.node(0, stderr=pipes[0][1], **GUARDED)
    signer_apart(net, stderr=pipes[1][1])
    return pipes


def a_closed_log_stops_nothing(make):
    net = make(["0-63"])
    for reader, _ in logged_to_pipes(net):
        os.close(reader)
    yield from all_vote(net, 5, "with nobody to read the logs")
    behind = net.slot() - net.metric(0, "slot ", token=TOKEN)
    yield None if behind <= 2 else f"its metrics are {behind:.0f} slots old"
    yield from (stops_in_order(net, name) for name in ("signer", "node-0"))


def a_stalled_log_stops_nothing(make):
    net = make(["0-63"])
    for _, writer in logged_to_pipes(net):
        with open(f"/proc/self/fd/{writer}", "wb", 0) as own:  # opened anew, so that only this end does not block
            os.set_blocking(own.fileno(), False)
            while own.write(b"\n"):
                pass
    yield from all_vote(net, 5, "with logs that are not read")
    yield from (stops_in_order(net, name) for name in ("signer", "node-0"))


def a_log_on_the_full_disk_stops_nothing(make):
    """Signing resumes by itself once there is room."""
    net = make(["0-63"], slot_ms=1000)
    with small_disk(net.folder / "node-0") as (fill, make_room), open(net.folder / "node-0/log", "a") as log:
        net.node(0, "--interop-keys 0-63", stderr=log)
        net.until(net.slot() + 3)
        log.write("\n" * (-os.path.getsize(log.name) % 4096))
        log.flush()
        fill()
        net.until(net.slot() + 30)
        make_room()
        net.until(net.slot() + 3)
        yield from all_vote(net, 3, "once there is room again")
        behind = net.slot() - net.metric(0, "slot ")
        yield None if behind <= 2 else f"its metrics are {behind:.0f} slots old"
        yield stops_in_order(net, "node-0")


def a_slow_disk_loses_no_vote(make):
    """Each sync takes 1.4 s of a slot's 4. The votes may be late, but they must come."""
    net = make(["0-63"], slot_ms=4000, committees=8)
    net.node(0, "--interop-keys 0-63")
    net.until(net.slot() + 2.9)
    slow = "-e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=1400000"
    command = f"strace -f -o /dev/null -p {net.children['node-0'].pid} {slow}"
    net.children["strace"] = subprocess.Popen(command.split(), stderr=subprocess.DEVNULL)
    first = net.slot() + 1
    for slot in range(first, first + 10):
        net.until(slot + 1.05)
        count = len(net.voters(0, slot))
        yield None if count == 64 else f"slot {slot - first + 1} on the slow disk ended with {count} of 64 votes"


def leap(net: Net, start: Callable[[str], None]) -> Verdicts:
    """`start(before)` runs node 0, whose clock is later a day ahead for 3 s."""
    start(net.set_clock(0, 0))
    time.sleep(10)
    yield from all_vote(net, 1, "before the leap")
    net.set_clock(0, 86400)
    time.sleep(3)
    net.set_clock(0, 0)


def a_clock_that_was_ahead_costs_eight_slots(make: Callable) -> Verdicts:
    """The chain's time stays right."""
    net = make(1, kind=Machines)
    net.behind[0] = 0
    yield from leap(net, lambda before: net.node(0, "--interop-keys 0-63 --chain-token-file token", before=before))
    net.until(net.slot() + 8)
    yield from all_vote(net, 3, "more than 8 slots after the clock came back")


def a_chain_that_was_ahead_costs_a_restart(make: Callable) -> Verdicts:
    """The development chain's time is the machine's. A signer that does not vote again must say why."""
    net = make(["0-63"], slot_ms=1000)
    yield from leap(net, lambda before: net.node(0, "--interop-keys 0-63", before=before))
    slot = net.slot() + 10
    net.until(slot + 1.2)
    [vote] = net.call(net.api(0), f"/sealcast/v1/votes/{slot}?id=7")[1]["data"]
    is_told = 7 in net.voters(0, slot) or vote["reason"] == "barred_for_long"
    yield None if is_told else f"a vote is missing after the leap, as {vote['outcome']} and {vote['reason']}"
    net.kill("node-0")
    net.node(0, "--interop-keys 0-63")
    net.until(net.slot() + 2)
    yield from all_vote(net, 3, "after the leap and a restart")


def a_node_that_hears_nobody_is_not_ready(make):
    """Its peers stop for six slots, and then go on."""
    net, keys = make(["0-31", "32-63", ""]), ["--interop-keys 0-31", "--interop-keys 32-63", ""]
    for node in range(3):
        net.node(node, keys[node])
    for what, slots, wanted in (signal.SIGCONT, 3, {200}), (signal.SIGSTOP, 6, {206, 503}), (signal.SIGCONT, 3, {200}):
        for name in "node-1", "node-2":
            net.children[name].send_signal(what)
        net.until(net.slot() + slots + 0.8)
        status = net.call(net.api(0), "/eth/v1/node/health")[0]
        yield None if status in wanted else f"{slots} slots after its peers got {what.name}, its health is {status}"


def a_slow_stream_ends_on_the_best(make):
    """A builder reads nothing for 30 slots, and then reads on. A stream that the node ends has misled nobody."""
    net = make(["0-2047", "2048-4095"], validators=4096, slot_ms=1000, committees=64)
    for node, keys in enumerate(["0-2047", "2048-4095"]):
        net.node(node, f"--interop-keys {keys}")
    net.until(net.slot() + 5)
    stream = socket.socket()
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    stream.connect(("127.0.0.1", net.api(0)))
    stream.sendall(b"GET /sealcast/v1/events HTTP/1.0\r\n\r\n")
    first, last = net.slot() + 1, {}
    net.until(first + 30)
    stream.settimeout(10)
    for line in stream.makefile():
        if line.startswith("data:") and line.endswith("\n"):
            event = json.loads(line[5:])
            last[int(event["data"]["slot"]), event["committee_index"]] = event["aggregation_bits"]
        if net.slot() > first + 36:
            break
    for slot in range(first, min(first + 30, max(last)[0] - 1)):
        final = net.call(net.api(0), f"/sealcast/v1/aggregates/{slot}")[1].get("data", [])
        stale = [one for one in final if last.get((slot, one["committee_index"])) != one["aggregation_bits"]]
        yield f"the stream passed slot {slot} without the best of {len(stale)} committees" if stale else None


CLAUSES = [
    idle_readers_deny_no_builder,
    a_slow_disk_loses_no_vote,
    a_loss_of_power_forgets_nothing,
    idle_connections_stop_no_signer,
    dear_requests_stop_no_vote,
    a_slow_stream_ends_on_the_best,
    a_log_on_the_full_disk_stops_nothing,
    the_loss_of_power_would_show,
    http_keeps_its_limits,
    a_closed_log_stops_nothing,
    a_stalled_log_stops_nothing,
    a_clock_that_was_ahead_costs_eight_slots,
    a_chain_that_was_ahead_costs_a_restart,
    a_node_that_hears_nobody_is_not_ready,
]
