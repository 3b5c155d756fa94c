"""`--aimed guides`: other thresholds, corrected epochs, read-only keystores, and one kind of record for a key."""

import json
import subprocess
from collections.abc import Callable

import hosts

from .homes import EPOCHS
from .keys import last_target
from .net import TOKEN
from .play import public_key
from .quorums import ALMOST, HEAVY, LAST, LIGHT, Staked, restart
from .restored import STORED, Machines, Verdicts
from .rosters import Voting


def a_threshold_is_met_exactly(make: Callable) -> Verdicts:
    """Each slot gets exactly its share, or one unit of stake less. A node restarts before the events are read."""
    net = make(kind=Staked)
    first, third = net.slot() + 2, (HEAVY[0], *LIGHT[:109])
    voters = [third[:-1], third, (*ALMOST, LAST), HEAVY + LIGHT[:-1], HEAVY + LIGHT]
    for slot, some in enumerate(voters, first):
        net.until(slot + 0.05)
        net.cast(0, slot, some)
    net.until(first + 4.5)
    restart(net, 1)
    net.until(first + 5.3)
    for share, met_from in ("1/3", 1), ("2/3", 2), ("3/4", 3), ("1/1", 4):
        for node in 1, 2:
            url = f"http://127.0.0.1:{net.api(node)}/sealcast/v1/events?topics=quorum&threshold={share}"
            lines = hosts.shell(f"curl -sN -m 1 -H 'Last-Event-ID: {first - 1}' '{url}' || true").splitlines()
            told = [int(json.loads(line[5:])["slot"]) - first for line in lines if line.startswith("data:")]
            yield None if told == [*range(met_from, 5)] else f"node {node} tells {told} at {share}"
        for nth in range(5):
            (net.folder / "some.json").write_text(json.dumps({"data": net.certificates(2, first + nth)}))
            line = f"certificate verify some.json --root {net.root(0, first + nth)} --threshold {share}"
            code = net.run(line, check=False).returncode
            yield None if code == (nth < met_from) else f"slot {nth} at {share} exits with {code}"


class Misled(Voting):
    """In the `wrong` epochs node 2's chain gives another seed, and in the first of them lets validator 0 leave."""

    wrong = range(0)

    def call(self, port: int, path: str, body: dict | None = None, *more: object, **how: object) -> tuple:
        if (port, path) == (self.api(2), EPOCHS) and body and int(body["epoch"]) in self.wrong:
            is_first = int(body["epoch"]) == self.wrong[0]
            body = (
                body | {"seed": self.chain.root("wrong")} | ({"exits": ["0"]} if is_first else {"changes_before": "1"})
            )
        return super().call(port, path, body, *more, **how)


def a_node_that_was_told_wrongly_can_be_corrected(make: Callable) -> Verdicts:
    """It runs two slots under the wrong epochs, and is killed as soon as it has been put right."""
    net = make(3, kind=Misled)
    first = net.slot() + 3
    net.wrong = range(first, first + 99)
    for node in net.honest:
        net.launch(node)
    yield from net.agree(first - 1, net.honest, "before the wrong epoch")
    net.until(first + 1.7)
    net.wrong, true = range(0), [net.epochs(epoch)[0] for epoch in range(first, first + 5)]
    status = net.call(net.api(2), EPOCHS, true[0], token=TOKEN)[0]
    yield None if status == 409 else f"a post that would undo a change gets a {status}"
    statuses = [net.call(net.api(2), f"{EPOCHS}/{first}", method="DELETE", token=TOKEN)[0]]
    statuses += [net.call(net.api(2), EPOCHS, epoch, token=TOKEN)[0] for epoch in true]
    yield None if set(statuses) <= {200, 202} else f"the correction gets {statuses}"
    for life in "before", "after":
        for what in "aggregates", "certificates":
            status = net.call(net.api(2), f"/sealcast/v1/{what}/{first}")[0]
            yield None if status == 503 else f"{what} of a replaced slot get a {status}, {life} a restart"
        if life == "before":
            net.kill("node-2")
            net.launch(2)
            net.until(first + 2.2)
    for slot in first + 3, first + 4:
        yield from net.agree(slot, net.honest, "after the correction")
        for one in net.aggregates(2, slot):
            is_true = one["signature"] == net.sign(net.members(one), net.chain.messages.vote(one["data"]))
            yield None if is_true else f"it serves a false aggregate of slot {slot}"


def read_only_keystores_vote_once(make: Callable) -> Verdicts:
    """A roster of one loses its disk, and comes back on a fork, three slots behind. Its operator confirms that time."""
    net = make(1, kind=Machines)
    net.store(0)
    hosts.shell("mount --bind -o ro keystores keystores", net.folder)
    net.boot(0, STORED)
    last = net.slot() + 5
    net.until(last + 0.6)
    yield None if net.has_signed(0, last) else "not tried: the first life did not vote"
    net.kill("node-0", "empty")
    net.forked.add(0)
    net.boot(0, STORED, round(net.rng.uniform(13, 15), 2))
    signed = net.slots_signed(0, last - 3)
    hosts.shell(f"{net.clock(net.behind[0])} $SEALCAST keys confirm-time --data-dir node-0", net.folder)
    signed |= net.slots_signed(0, last + 3)
    twice = sorted(slot for slot in signed if slot <= last)
    yield f"it voted again in {twice}, and had voted until {last}" if twice else None
    yield None if last + 3 in signed else f"it is still silent three slots after {last}"


def a_key_has_one_kind_of_record_and_leaves_all_signers(make: Callable) -> Verdicts:
    """Two signers share keys 0 and 1, and a store of one member. Key 0 is deleted at one, and the other restarts."""
    net = make(2, kind=Machines)
    url, peers = (f"http://127.0.0.1:{net.port + more}" for more in (45, 46))
    command = f"etcd --listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peers}"
    net.children["etcd"] = subprocess.Popen(command.split(), cwd=net.folder, stderr=subprocess.DEVNULL)
    for validator in 0, 1:
        net.store(validator)
    hosts.shell("cp -r keystores second; cp -r keystores local", net.folder)
    for node in net.honest:
        net.boot(node)
    signer, shared = f"signer --node http://127.0.0.1:{net.api(1)}", f"--shared-record {url}"
    second, local = (f"{signer} --keystores {it} --password-file password" for it in ("second", "local"))

    def refuses(line: str, word: str, what: str) -> str | None:
        done = net.run(line, check=False)
        return None if done.returncode == 2 and word in done.stderr else f"{what}: {done.returncode} {done.stderr}"

    def voters_soon() -> set[int]:
        net.until((slot := net.slot() + 2) + 2 / 3)
        return net.held(0, slot)

    net.spawn("alone", local)
    yield None if voters_soon() == {0, 1} else "not tried: the local record's keys do not vote"
    net.kill("alone")
    yield refuses(f"{local} {shared} --data-dir alone", "record", "a local record beside a shared one")
    hosts.shell("ip address add 10.9.9.9/32 dev lo")  # in the audit's own namespace
    yield refuses(f"{second} --shared-record http://10.9.9.9:{net.port + 45}", "https", "no TLS off loopback")
    net.spawn("one", f"{signer} {net.manager()} {shared}")
    net.spawn("two", f"{second} {shared}")
    yield None if voters_soon() == {0, 1} else "not tried: the shared record's keys do not vote"
    status, reply = net.manage("DELETE", {"pubkeys": [public_key(0)]})
    is_covered = status == 200 and last_target(reply["slashing_protection"]) >= int(net.now() - 0.5)
    yield None if is_covered else f"the deletion gives {status} {reply}"
    net.kill("one")
    for when in "at once", "after a restart on an empty disk":
        voters = voters_soon()
        yield None if voters == {1} else f"the other signer votes for {voters} {when}"
        net.kill("two", "empty")
        if when == "at once":
            net.spawn("two", f"{second} {shared}")
    yield refuses(f"{second} --data-dir new", "shared", "keystores that had a shared record, without it")
    yield refuses(f"{signer} --interop-keys 1-1 --data-dir one", "shared", "a folder that had one, without it")


CLAUSES = [
    read_only_keystores_vote_once,
    a_key_has_one_kind_of_record_and_leaves_all_signers,
    a_threshold_is_met_exactly,
    a_node_that_was_told_wrongly_can_be_corrected,
]
