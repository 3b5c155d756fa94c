"""Sealcast carries all the votes of a real beacon chain, while that forks, reorganises and loses beacon nodes.

`interop/clients` runs this. There are two Lodestar beacon nodes, each behind a tap, and four Sealcast nodes that follow both. The keys
are in an embedded signer, a signer apart, Lodestar's validator client and Vero. A builder follows only the first beacon node.
Batching is on and no vote is handed over, so each has only Sealcast to carry it. real_shares.py has the default settings.
"""

import re
import signal
import threading
import time
from hashlib import sha256

import pytest
from eth_consensus_specs.utils import bls

from network import SEALCAST, Node, free_ports, sealcast, wait_for
from oracle import secret_key, spec
from programs import Programs
from tap import encode

SLOT_SECONDS, SLOTS, FORK_EPOCH, RESTART_EPOCH, EPOCHS = 3, 8, 2, 7, 12
# Committees have 32 members, so only every second one is chosen to aggregate.
KEYS = {"embedded": range(0, 128), "apart": range(128, 256), "lodestar": range(256, 960), "vero": range(960, 1024)}
AGGREGATES, BLOCKS = "/eth/v2/validator/aggregate_and_proofs", "/eth/v2/beacon/blocks"


def span(validators):
    return f"{validators[0]}-{validators[-1]}"


def is_block(method, path):
    return method == "POST" and path.startswith(BLOCKS)


def bits(text):
    number = int.from_bytes(bytes.fromhex(text[2:]), "little")
    return [at for at in range(number.bit_length()) if number >> at & 1]


class Chain:
    """The two beacon nodes."""

    def __init__(self, programs):
        self.programs, self.genesis = programs, int(time.time()) + 40
        self.ports = [free_ports(2) for _ in range(2)]
        self.nodes = [Node(api) for api, _ in self.ports]
        self.taps = [programs.tap(f"beacon{at}", api, self.genesis, SLOT_SECONDS) for at, (api, _) in enumerate(self.ports)]
        self.params = ["--params.SLOT_DURATION_MS", SLOT_SECONDS * 1000, "--params.SECONDS_PER_SLOT", SLOT_SECONDS]
        self.params += ["--params.FULU_FORK_EPOCH", FORK_EPOCH]
        self.processes, self.committees, self.gathered, self.proposers = [None, None], {}, {}, {}
        # Side by side, since each may take 25 s.
        self.launch(0)
        self.launch(1)
        self.identity(0)
        # Lodestar asks for a block's blobs only of peers that came in the epoch before genesis or later, and else drops the block.
        self.sleep_until(0.5 - SLOTS)
        self.connect(1)

    def launch(self, index):
        flags = ["--genesisValidators", 1024, "--genesisTime", self.genesis, "--rest.namespace", "all", "--supernode"]
        self.processes[index] = self.programs.beacon_node(f"beacon{index}", *self.ports[index], *self.params, *flags)

    def identity(self, index):
        return wait_for("a beacon node", lambda: self.nodes[index].data("/eth/v1/node/identity"), 60)

    def connect(self, index):
        peer = {"peerId": self.identity(index)["peer_id"], "multiaddr": f"/ip4/127.0.0.1/tcp/{self.ports[index][1]}"}
        self.nodes[1 - index].post("/eth/v1/lodestar/connect_peer", None, params=peer).raise_for_status()

    def start(self, index):
        """Starts one again while the other runs."""
        # Lodestar cannot sync the blobs of its mock execution client from a peer, so it is handed the blocks so far.
        # New ones wait for that, as it never takes a block that it has once been given before its parent.
        has_caught_up = threading.Event()
        self.taps[index].before = lambda method, path: is_block(method, path) and has_caught_up.wait(60)
        self.launch(index)
        self.identity(index)
        published = lambda: [it for tap in self.taps for it in tap.exchanges(BLOCKS) if it["method"] == "POST"]
        handed = []
        while left := [it for it in published() if it["body"] not in handed]:
            block = min(left, key=lambda it: it["at"])
            handed.append(block["body"])
            url = f"{self.nodes[index].url}{BLOCKS}?broadcast_validation=none"
            self.nodes[index].http.post(url, encode(block["body"]), headers=block["headers"], timeout=30)
        has_caught_up.set()
        self.connect(index)

    def sleep_until(self, slot):
        time.sleep(max(0, self.genesis + slot * SLOT_SECONDS - time.time()))

    def reorganise(self, epoch):
        """Holds a block back until the next is built without it. It is then the head, until the next one replaces it."""
        duties = self.nodes[0].data(f"/eth/v1/validator/duties/proposer/{epoch}")
        proposed = {int(it["slot"]) for it in duties if int(it["validator_index"]) in KEYS["lodestar"]}
        slot = min(slot for slot in proposed if slot + 1 in proposed and slot % SLOTS > 0)
        tap, next_is_built = self.taps[0], threading.Event()

        def hold(method, path):
            if is_block(method, path):
                if int(tap.now()) == slot:
                    next_is_built.wait(2 * SLOT_SECONDS)
                elif int(tap.now()) == slot + 1:
                    next_is_built.set()
                    time.sleep(0.4)

        # A node that has no answer from one beacon node gives the block to the other too.
        for each in self.taps:
            each.before = hold

    def spare_has_the_firsts_blocks(self, slot):
        """Whether it has the last block of the first one's chain up to that slot."""
        header = lambda node, name: node.get(f"/eth/v1/beacon/headers/{name}")
        block = header(self.nodes[0], "head").json()["data"]
        while int(block["header"]["message"]["slot"]) > slot:
            block = header(self.nodes[0], block["header"]["message"]["parent_root"]).json()["data"]
        return header(self.nodes[1], block["root"]).ok

    def votes_in_blocks(self, node):
        """For each slot, the validators whose votes for it are in the canonical chain. It notes each vote's first block too."""
        votes, block_id, self.first_blocks = {}, "head", {}
        while (block := node.data(f"/eth/v2/beacon/blocks/{block_id}")["message"])["slot"] != "0":
            for attestation in block["body"]["attestations"]:
                slot = int(attestation["data"]["slot"])
                members = [it for index in bits(attestation["committee_bits"]) for it in self.committees[slot, index]]
                voters = [members[at] for at in bits(attestation["aggregation_bits"])[:-1]]
                votes.setdefault(slot, set()).update(voters)
                self.first_blocks |= {(slot, voter): int(block["slot"]) for voter in voters}
            block_id = block["parent_root"]
        return votes

    def note_committees(self, node, epoch):
        for it in node.data("/eth/v1/beacon/states/head/committees", epoch=epoch):
            self.committees[int(it["slot"]), int(it["index"])] = list(map(int, it["validators"]))
        for it in node.data(f"/eth/v1/validator/duties/proposer/{epoch}"):
            self.proposers[int(it["slot"])] = int(it["validator_index"])

    def has_proposer(self, start, end):
        """Whether a stock client is due to propose in one of these slots. Sealcast's signer proposes nothing."""
        return any(self.proposers[slot] in KEYS[name] for slot in range(start, end) for name in ["lodestar", "vero"])

    def can_be_justified_on_time(self, epoch):
        """That takes six slots' votes in its own blocks. The first slot's are for another target if its block is late."""
        start = epoch * SLOTS
        times = lambda path, method="GET": [it["at"] - start for tap in self.taps for it in tap.exchanges(path) if int(it["at"]) == start and it["method"] == method]
        is_late = min(times(BLOCKS, "POST"), default=0) > 1 / 6
        if is_late:
            print(f"block {start} was late; it was asked for at {times(f'/eth/v3/validator/blocks/{start}?')} of its slot")
        return self.has_proposer(start + 6 + is_late, start + SLOTS)

    def note_gathered(self, node, epoch):
        """For each committee, the voters that a Sealcast node holds for each value."""
        for slot in range(epoch * SLOTS, (epoch + 1) * SLOTS):
            for it in node.data(f"/sealcast/v1/aggregates/{slot}"):
                duty = slot, int(it["committee_index"])
                self.gathered.setdefault(duty, []).append({self.committees[duty][at] for at in bits(it["aggregation_bits"])[:-1]})

    def is_aggregator(self, validator, slot):
        genesis_root = spec.Root(self.nodes[0].data("/eth/v1/beacon/genesis")["genesis_validators_root"])
        version = spec.Version("0x06000001" if slot // SLOTS >= FORK_EPOCH else "0x05000001")
        domain = spec.compute_domain(spec.DOMAIN_SELECTION_PROOF, version, genesis_root)
        proof = bls.Sign(secret_key(validator), spec.compute_signing_root(spec.Slot(slot), domain))
        return sha256(proof).digest()[0] % 2 == 0

    def could_hand_over(self, duty, voters):
        """Whether one of the voters may aggregate, or one of Sealcast's signers has an aggregator for each of the duty's values."""
        chosen = {it for it in self.committees[duty] if self.is_aggregator(it, duty[0])}
        in_one_signer = max(len(chosen & set(KEYS[name])) for name in ["embedded", "apart"])
        return bool(chosen & voters) or in_one_signer >= len(self.gathered[duty])


def start_sealcast(programs, chain, keys, node_flags=(), signer_flags=(), with_spares=False):
    """The four nodes and the builder, and those that sign through them. A client's spare is the beacon node, and the signer's the builder."""
    file, urls = programs.folder / "network.toml", [tap.url for tap in chain.taps]
    sealcast("network", "new", file, "--beacon-node", urls[0])
    for name, validators in keys.items():
        identity, [port] = sealcast("identity", "new", programs.folder / f"{name}.key"), free_ports(1)
        address = f"/ip4/127.0.0.1/udp/{port}"
        sealcast("network", "add-node", file, "--before-start", "--peer-id", identity, "--address", address, "--validators", span(validators))
    nodes = {}
    for name in [*keys, "builder"]:
        [api] = free_ports(1)
        flags = ["--beacon-node", ",".join(urls), "--identity", f"{name}.key"] if name in keys else ["--beacon-node", urls[0]]
        flags += ["--interop-keys", span(keys[name]), *signer_flags] if name == "embedded" else []
        programs.start(f"node-{name}", SEALCAST, "node", "--api", f"127.0.0.1:{api}", "--data-dir", f"node-{name}", *flags, *node_flags)
        nodes[name] = node = Node(api)
        wait_for("a node to follow the chain", lambda: node.get("/eth/v1/config/spec").ok)
    # Vero wants a host name of its own for each.
    spare_node, spare = (["--node", nodes["builder"].url], "," + urls[0].replace("127.0.0.1", "localhost")) if with_spares else ([], "")
    programs.start("apart", SEALCAST, "signer", "--node", nodes["apart"].url, *spare_node, "--interop-keys", span(keys["apart"]), *signer_flags)
    programs.lodestar("lodestar", nodes["lodestar"].url + spare, keys["lodestar"], *chain.params)
    programs.vero("vero", nodes["vero"].url + spare, keys["vero"], nodes["vero"], "--attestation-consensus-threshold", 1)
    return nodes


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """Plays it all once. The tests below judge what it leaves."""
    with Programs(tmp_path_factory.mktemp("chain")) as programs:
        chain = Chain(programs)
        nodes = start_sealcast(programs, chain, KEYS, ["--no-hand-over"], ["--batches"])
        first, second = chain.nodes
        for epoch in range(EPOCHS):
            chain.sleep_until(epoch * SLOTS + 0.8)
            chain.note_committees(second if epoch == RESTART_EPOCH else first, epoch)
            if epoch > 0:
                chain.note_gathered(nodes["embedded"], epoch - 1)
            # Lodestar now and then drops a block that has come just before its blobs, and never recovers on this chain.
            assert not 0 < epoch < 7 or int(second.data("/eth/v1/node/syncing")["head_slot"]) > (epoch - 1) * SLOTS, "the spare is stuck"
            # One that has dropped a block and taken a rival is not stuck, but the kill below would take a whole fork's votes with it.
            assert not 0 < epoch < 7 or chain.spare_has_the_firsts_blocks(epoch * SLOTS - 1), "the beacon nodes have split"
            match epoch:
                case 4:
                    chain.reorganise(epoch)
                case 5:
                    chain.processes[0].send_signal(signal.SIGSTOP)
                    chain.sleep_until(epoch * SLOTS + 3.8)
                    chain.processes[0].send_signal(signal.SIGCONT)
                case 6:
                    chain.processes[0].kill()
                case _ if epoch == RESTART_EPOCH:
                    chain.start(0)
                case 10:
                    chain.processes[1].kill()
        chain.sleep_until((EPOCHS + 0.5) * SLOTS)
        chain.note_committees(first, EPOCHS)
        chain.note_gathered(nodes["embedded"], EPOCHS - 1)
        yield programs, chain, nodes, chain.votes_in_blocks(first)


def test_every_vote_is_gathered(story):
    programs, chain, _, _ = story
    # Vero starts its duties only once slot 0 has begun, and does not even try to vote in it.
    assert min(map(int, re.findall(r"attestations for slot (\d+)", programs.log("vero")))) == 1
    for duty, members in chain.committees.items():
        owed = set(members) - set(KEYS["vero"] if duty[0] == 0 else [])
        assert duty[0] >= EPOCHS * SLOTS or set().union(*chain.gathered[duty]) == owed, duty


def test_every_vote_is_in_a_block_unless_no_aggregator_could_hand_it_over(story):
    """The chain takes one aggregate from each. That may leave none for the few who vote otherwise when a block is late."""
    _, chain, _, votes = story
    groups = [(duty, voters) for duty, by_value in chain.gathered.items() for voters in by_value]
    lacking = [(duty, voters) for duty, voters in groups if not voters <= votes.get(duty[0], set())]
    print(f"{sum(len(voters) for _, voters in groups)} votes were gathered; not all of these are in blocks: {lacking}")
    assert [it for it in lacking if chain.could_hand_over(*it)] == []


def test_no_vote_came_to_a_beacon_node_but_in_an_aggregate(story):
    _, chain, _, _ = story
    assert not [line for tap in chain.taps for line in tap.lines if "/pool/attestations" in line.get("path", "")]


@pytest.mark.parametrize("signer", KEYS)
@pytest.mark.parametrize("fork", ["electra", "fulu"])
def test_the_chain_takes_its_aggregates_of_everyones_votes(story, signer, fork):
    _, chain, _, _ = story
    posts = [it for it in chain.taps[0].exchanges(AGGREGATES) if it["headers"]["eth-consensus-version"] == fork]
    taken = [signed["message"] for it in posts if it["status"] == 200 for signed in it["body"]]
    own = [it["aggregate"] for it in taken if int(it["aggregator_index"]) in KEYS[signer]]
    assert all(chain.is_aggregator(int(it["aggregator_index"]), int(it["aggregate"]["data"]["slot"])) for it in taken[:20])
    assert any(len(bits(it["aggregation_bits"])) - 1 == 32 for it in own)


def test_the_chain_reorganised_and_finalised(story):
    _, chain, _, _ = story
    assert any(line.get("event") == "chain_reorg" for line in chain.taps[0].lines)
    finalized = chain.nodes[0].data("/eth/v1/beacon/states/head/finality_checkpoints")["finalized"]
    # A quarter of the slots have no proposer. An epoch is final once it and the next are justified on time, and a block follows.
    on_time = [chain.can_be_justified_on_time(epoch) for epoch in range(EPOCHS)]
    followed = lambda epoch: chain.has_proposer((epoch + 1) * SLOTS, EPOCHS * SLOTS + SLOTS // 2)
    owed = [epoch for epoch in range(EPOCHS - 1) if on_time[epoch] and on_time[epoch + 1] and followed(epoch + 1)]
    print(f"epoch {finalized['epoch']} is final; the proposers allowed {owed}")
    assert int(finalized["epoch"]) >= max([RESTART_EPOCH, *owed])


def test_a_node_with_one_beacon_node_holds_every_vote_again_after_its_restart(story):
    _, _, nodes, _ = story
    for slot in range((EPOCHS - 1) * SLOTS, EPOCHS * SLOTS):
        held = nodes["builder"].data(f"/sealcast/v1/aggregates/{slot}")
        assert sum(len(bits(it["aggregation_bits"])) - 1 for it in held) == 1024 // SLOTS
