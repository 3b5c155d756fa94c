"""A tiny network on loopback, and the player of clauses that each have their own.

Such a clause yields None for a case that held, or what was wrong. Its folder has the logs, and a record of each call."""

import contextlib
import http.client
import json
import os
import random
import shutil
import subprocess
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import eth
import hosts
from beside.play import PASSWORD
from record import Record

TOKEN = hosts.API_TOKEN
RECORDED = 2000  # characters of a body or reply


class Net:
    """Node N has the identity `N.key`, peers' port `port + N` and its API 20 above. `owned` are the roster's keys."""

    def __init__(self, folder, port, seed, owned, validators=64, slot_ms=2000, committees=2, feed=""):
        folder.mkdir()
        self.folder, self.port, self.rng, self.slot_s = folder, port, random.Random(seed), slot_ms / 1000
        self.genesis, self.children = int(time.time()) - 100, {}
        self.record = Record(folder / "record.jsonl", self.genesis)
        self.make_file(validators, f"--committees {committees} --slot-ms {slot_ms} {feed}")
        hosts.shell(f"umask 077; echo {PASSWORD} > password; echo {TOKEN} > token", folder)
        for node, keys in enumerate(owned):
            self.add_node(node, f"--validators {keys} --before-start" if keys else "--before-start")

    def make_file(self, validators, more):
        self.run(f"network new network.toml --interop {validators} --genesis-time {self.genesis} {more}")

    def run(self, line, check=True):
        command = [os.environ["SEALCAST"], *line.split()]
        return subprocess.run(command, cwd=self.folder, check=check, capture_output=True, text=True, timeout=60)

    def identity(self, node):
        return self.run(
            f"identity {'show' if (self.folder / f'{node}.key').exists() else 'new'} {node}.key"
        ).stdout.split()[-1]

    def add_node(self, node, more):
        where = f"--peer-id {self.identity(node)} --address /ip4/127.0.0.1/udp/{self.port + node}"
        self.run(f"network add-node network.toml {where} {more}")

    def spawn(self, name, line, before="", **options):
        """`before` is a command that runs it."""
        self.record.add("process", name=name, event="start")
        with (self.folder / f"{name}.log").open("a") as log:
            command = [*before.split(), os.environ["SEALCAST"], *line.split(), "--data-dir", name]
            self.children[name] = subprocess.Popen(command, cwd=self.folder, **{"stdout": log, "stderr": log} | options)

    def set_clock(self, node: int, ahead: float) -> str:
        """Returns the command under which a process has that clock, and follows its later steps."""
        library, clock = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), self.folder / f"{node}.clock"
        clock.with_suffix(".new").write_text(f"{ahead:+}")
        clock.with_suffix(".new").replace(clock)
        how = f"FAKETIME_TIMESTAMP_FILE={clock} FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=1"
        return f"env LD_PRELOAD={library} {how}"

    def api(self, node):
        return self.port + 20 + node

    def node(self, node, more="", host="127.0.0.1", **options):
        ports = f"--listen 127.0.0.1:{self.port + node} --api {host}:{self.api(node)}"
        self.spawn(f"node-{node}", f"node --identity {node}.key {ports} {more}", **options)
        self.wait(self.api(node), "/eth/v1/node/health")

    def kill(self, name, disk="own"):
        self.record.add("process", name=name, event="kill")
        self.children[name].kill()
        self.children[name].wait()
        if disk != "own":
            shutil.rmtree(self.folder / name, ignore_errors=True)
        if disk == "old":
            shutil.copytree(self.folder / f"{name}.old", self.folder / name)

    def call(self, port, path, body=None, method=None, token=None, timeout=10):
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        body = None if body is None else json.dumps(body, separators=(",", ":"))
        sent, status, text = self.record.now(), 0, ""
        try:
            link.request(method or ("GET" if body is None else "POST"), path, body, headers)
            reply = link.getresponse()
            status, text = reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            link.close()
            said = {"body": body and body[:RECORDED], "status": status, "reply": text[:RECORDED]}
            self.record.add("call", port=port, path=path, sent=sent, **said)
        return status, json.loads(text) if text[:1] in ("{", "[") else text

    def post_slot(self, port, slot, values, token):
        status, told = self.call(port, "/sealcast/v1/chain", token=token)
        if status == 200:
            body = {"nonce": told["data"]["nonce"], "slot": str(slot), "values": values}
            self.call(port, "/sealcast/v1/chain/slots", body, token=token)

    def wait(self, port, path):
        for _ in range(2000):
            if self.call(port, path)[0]:
                return
            time.sleep(0.01)
        raise RuntimeError(f"nothing came up on port {port}")

    def slot(self):
        return int((time.time() - self.genesis) / self.slot_s)

    def until(self, slots):
        time.sleep(max(0, self.genesis + slots * self.slot_s - time.time()))

    def voters(self, node, slot, **how):
        return self.reading(node, slot, **how)[1]

    def reading(self, node, slot, **how):
        """The status, and the validators counted. An error counts nobody."""
        status, aggregates = self.call(self.api(node), f"/sealcast/v1/aggregates/{slot}", **how)
        _, committees = self.call(self.api(node), f"/eth/v1/beacon/states/head/committees?slot={slot}", **how)
        voters = set()
        if not committees:
            return 0, voters
        for one in (aggregates or {}).get("data", []):
            mask, _ = eth.parse_bitlist(one["aggregation_bits"])
            seats = committees["data"][int(one["committee_index"])]["validators"]
            voters |= {int(v) for place, v in enumerate(seats) if mask >> place & 1}
        return status, voters

    def metric(self, node, name, **how):
        """The sum of the lines that begin so."""
        status, text = self.call(self.api(node), "/metrics", **how)
        if status != 200:
            raise RuntimeError(f"node {node} gives no metrics: {status}")
        lines = text.splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"sealcast_{name}"))

    def usage(self, name):
        """CPU seconds, and resident megabytes."""
        fields = Path(f"/proc/{self.children[name].pid}/stat").read_text().rsplit(")", 1)[1].split()
        ticks, pages = int(fields[11]) + int(fields[12]), int(fields[21])
        return ticks / os.sysconf("SC_CLK_TCK"), pages * os.sysconf("SC_PAGE_SIZE") / 2**20

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def close(self):
        for child in self.children.values():
            child.kill()
            child.wait()
        self.record.close()


@contextlib.contextmanager
def small_disk(folder):
    """Gives the function that fills it, and that which makes room again."""
    folder.mkdir()
    hosts.shell(f"mount -t tmpfs -o size=8m none {folder}")
    try:
        yield lambda: hosts.shell(f"cat /dev/zero > {folder}/filler 2>/dev/null || true"), (folder / "filler").unlink
    finally:
        hosts.shell(f"umount --lazy {folder}")


def play(seed, folder, number, clause):
    nets, results = [], []

    def make(*owned, kind=Net, **more):
        nets.append(kind(folder / clause.__name__, 13000 + 100 * number, seed, *owned, **more))
        return nets[-1]

    try:
        results.extend(clause(make))
    except Exception as error:  # noqa: BLE001 (a clause that cannot be played has not held)
        traceback.print_exc()
        results.append(f"could not be played: {error!r} {getattr(error, 'stderr', '')}")
    for net in nets:
        net.close()
    return results


def run(clauses, at_once, seed, folder):
    """`CLAUSE=text` in the environment plays only those that have it in their name."""
    folder.mkdir(parents=True)
    hosts.shell("mount -t tmpfs none /dev/shm; ip link set lo up")
    clauses = [clause for clause in clauses if os.environ.get("CLAUSE", "") in clause.__name__]
    with ProcessPoolExecutor(at_once) as pool:
        outcomes = list(pool.map(partial(play, seed, folder), range(len(clauses)), clauses))
    print(f"\n{'clause':52}{'checked':>9}{'broken':>8}")
    for clause, results in zip(clauses, outcomes):
        broken = [result for result in results if result]
        print(f"{clause.__name__:52}{len(results):9}{len(broken):8}", *(f"\n    {one[:300]}" for one in broken[:5]))
    passed = bool(outcomes) and all(results and not any(results) for results in outcomes)
    print(f"commit {hosts.commit()}, seed {seed}\n{'PASS' if passed else 'FAIL'}")
    return int(not passed)
