"""Two of Lodestar, Vero and Lighthouse propose every block of a real chain through Sealcast's signers, whose votes travel as sealed batches.

`interop/clients` runs this. Each client has half of the keys, one through a node's signer and one through a signer apart.
The chain forks on the way, and both signers are killed once and started again, one of them on an empty disk.
"""

import json
import shutil
import statistics
import time
import tomllib

import pytest

from network import REPO, SEALCAST, Node, free_ports, sealcast, wait_for
from oracle import public_key
from programs import RECORD, Programs
from real_chain import bits, span
from tap import Tap, encode

SLOT_SECONDS, SLOTS, FORK_EPOCH, EPOCHS = 3, 8, 2, 9
KEYS = {"embedded": range(0, 256), "apart": range(256, 512)}
# Late in an epoch's last slot. The next epoch's first votes are singles, since an earlier life could have sealed them.
KILLED_AT = 5 * SLOTS - 0.6
SIGN = "/api/v1/eth2/sign/"
PARAMS = ["--params.SLOT_DURATION_MS", SLOT_SECONDS * 1000, "--params.SECONDS_PER_SLOT", SLOT_SECONDS]
PARAMS += ["--params.FULU_FORK_EPOCH", FORK_EPOCH, "--params.SHARD_COMMITTEE_PERIOD", 0]
TYPES = {"BLOCK_V2", "RANDAO_REVEAL", "ATTESTATION", "AGGREGATION_SLOT", "AGGREGATE_AND_PROOF_V2", "VALIDATOR_REGISTRATION"}
TYPES |= {f"SYNC_COMMITTEE_{it}" for it in ["MESSAGE", "SELECTION_PROOF", "CONTRIBUTION_AND_PROOF"]}
INDICES, EXITING = {"0x" + public_key(it).hex(): it for it in range(512)}, 511


class Story:
    """`clients` names the client of each signer."""

    def __init__(self, programs, clients):
        self.programs, self.clients, self.genesis = programs, clients, int(time.time()) + 45
        api, p2p = free_ports(2)
        programs.beacon_node("beacon", api, p2p, *PARAMS, "--genesisValidators", 512, "--genesisTime", self.genesis)
        self.chain = Node(api)
        wait_for("the beacon node", lambda: self.chain.get("/eth/v1/node/version").ok, 60)
        self.make_network()

        self.nodes, self.taps, self.commands, self.signers = {}, {}, {}, {}
        for name, validators in KEYS.items():
            api, signing = free_ports(2)
            self.nodes[name] = node = Node(api)
            self.taps[name] = programs.enter_context(Tap(signing, self.genesis, SLOT_SECONDS))
            command = ["node", "--api", f"127.0.0.1:{api}", "--identity", f"{name}.key", "--beacon-node", self.chain.url]
            command += ["--no-hand-over"] if clients["embedded"] == "lodestar" else []
            if name == "apart":
                programs.start("keyless", SEALCAST, *command, "--data-dir", "keyless")
                command = ["signer", "--node", node.url, "--sign-exits"]
            keys = ["--interop-keys", span(validators), "--signing-api", f"127.0.0.1:{signing}", "--batches"]
            self.commands[name] = [SEALCAST, *command, *keys, "--data-dir", name]
            self.signers[name] = programs.start(name, *self.commands[name])
            wait_for("the node and its signer", lambda: node.get("/eth/v1/config/spec").ok and Node(signing).get("/upcheck").ok)
            if clients[name] == "lodestar":
                programs.lodestar_through("lodestar", node, self.taps[name].url, *PARAMS, "--builder")
            elif clients[name] == "lighthouse":
                programs.lighthouse_through("lighthouse", node, self.taps[name].url, "--builder-proposals")
            else:
                programs.vero_through("vero", node, self.taps[name].url, "--use-external-builder")

    def make_network(self):
        file = self.programs.folder / "network.toml"
        sealcast("network", "new", file, "--beacon-node", self.chain.url)
        for (name, validators), port in zip(KEYS.items(), free_ports(2)):
            peer = sealcast("identity", "new", file.with_name(f"{name}.key"))
            address = f"/ip4/127.0.0.1/udp/{port}"
            sealcast("network", "add-node", file, "--peer-id", peer, "--address", address, "--validators", span(validators))

    def play(self):
        self.committees, self.in_batch = {}, {}
        for epoch in range(EPOCHS + 1):
            self.sleep_until(epoch * SLOTS + 0.8)
            for it in self.chain.data("/eth/v1/beacon/states/head/committees", epoch=epoch):
                self.committees[int(it["slot"]), int(it["index"])] = list(map(int, it["validators"]))
            self.note_batches(range(max(0, epoch - 1) * SLOTS, epoch * SLOTS))
            if epoch == KILLED_AT // SLOTS:
                self.sleep_until(KILLED_AT)
                self.note_batches(range(epoch * SLOTS, (epoch + 1) * SLOTS))
                self.restart_signers()
            if epoch == EPOCHS - 1:
                flags = ["voluntary-exit", "--yes", "--pubkeys", "0x" + public_key(EXITING).hex()]
                self.programs.lodestar_through("exit", self.nodes["apart"], self.taps["apart"].url, *flags, *PARAMS)
        self.sleep_until(EPOCHS * SLOTS + 3.8)
        self.blocks, block_id = {}, "head"
        while (block := self.chain.data(f"/eth/v2/beacon/blocks/{block_id}")["message"])["slot"] != "0":
            self.blocks[int(block["slot"])], block_id = block, block["parent_root"]

    def note_batches(self, slots):
        """Asks each node in which form its validators' votes first came to it. One that restarts forgets."""
        for (slot, _), members in self.committees.items():
            for name, validators in KEYS.items():
                ours = [it for it in members if it in validators and slot in slots and (slot, it) not in self.in_batch]
                for answer in self.nodes[name].data(f"/sealcast/v1/votes/{slot}", id=ours) if ours else []:
                    self.in_batch[slot, answer["validator"]] = answer["in_batch"]

    def restart_signers(self):
        for name, process in self.signers.items():
            process.kill()
            process.wait()
            if name == "apart":
                shutil.rmtree(self.programs.folder / name)
            self.programs.start(name, *self.commands[name])

    def sleep_until(self, slot):
        time.sleep(max(0, self.genesis + slot * SLOT_SECONDS - time.time()))

    def votes_in_blocks(self):
        """The value of each, by slot and validator."""
        landed = {}
        for attestation in (it for block in self.blocks.values() for it in block["body"]["attestations"]):
            slot = int(attestation["data"]["slot"])
            members = [it for index in bits(attestation["committee_bits"]) for it in self.committees[slot, index]]
            landed |= {(slot, members[at]): attestation["data"] for at in bits(attestation["aggregation_bits"])[:-1]}
        return landed

    def asked(self, name, kind=None):
        return [line for line in self.taps[name].exchanges(SIGN) if kind in (None, line["body"]["type"])]


@pytest.fixture(scope="module", params=[("lodestar", "vero"), ("vero", "lodestar"), ("lighthouse", "vero")], ids="-".join)
def story(request, tmp_path_factory):
    if "lighthouse" in request.param and not shutil.which("lighthouse"):
        pytest.skip("there is no `lighthouse` on the path")
    with Programs(tmp_path_factory.mktemp("blocks")) as programs:
        story = Story(programs, dict(zip(KEYS, request.param)))
        story.play()
        yield story


def test_every_slot_has_its_block_and_the_chain_finalises(story):
    for name, validators in KEYS.items():
        slots = [slot for slot, block in story.blocks.items() if int(block["proposer_index"]) in validators]
        waits = [line["took"] * SLOT_SECONDS * 1000 for line in story.asked(name, "BLOCK_V2")]
        print(f"{story.clients[name]}, {name}: {len(slots)} blocks, signed in {statistics.median(waits):.0f} ms, at most {max(waits):.0f}")
    assert set(range(1, EPOCHS * SLOTS)) - set(story.blocks) == set()
    assert int(story.chain.data("/eth/v1/beacon/states/head/finality_checkpoints")["finalized"]["epoch"]) >= EPOCHS - 2


def test_every_vote_is_in_a_block(story):
    landed = story.votes_in_blocks().keys()
    due = {(slot, it) for (slot, _), members in story.committees.items() for it in members if slot < EPOCHS * SLOTS}
    print(f"{len(due & landed)} of {len(due)} votes are in blocks")
    assert due - landed == set()


def test_every_vote_travels_in_a_sealed_batch_if_it_can(story):
    print(f"{sum(story.in_batch.values())} of {len(story.in_batch)} votes were in sealed batches")
    for (slot, _), members in story.committees.items():
        for validators in KEYS.values() if slot < EPOCHS * SLOTS else []:
            ours = [it for it in members if it in validators]
            assert {story.in_batch[slot, it] for it in ours} <= {len(ours) > 1 and slot != int(KILLED_AT) + 1}, slot


def test_every_timely_sync_contribution_is_in_the_next_block(story):
    judged = set()
    for line in (line for name in KEYS for line in story.asked(name, "SYNC_COMMITTEE_CONTRIBUTION_AND_PROOF")):
        contribution = line["body"]["contribution_and_proof"]["contribution"]
        slot, first = int(contribution["slot"]), 8 * int(contribution["subcommittee_index"])
        block = story.blocks.get(slot + 1)
        if block and block["parent_root"] == contribution["beacon_block_root"] and line["at"] < slot + 0.8:
            in_block = bits(block["body"]["sync_aggregate"]["sync_committee_bits"])
            assert {first + at for at in bits(contribution["aggregation_bits"])} <= set(in_block), slot
            judged.add(slot)
    print(f"the clients asked for contributions on time in {len(judged)} slots")
    assert len(judged) > len(story.blocks) / 2


def test_the_sync_committee_signs(story):
    """A busy machine can fail this: the beacon node stalls at two-thirds slot, and Lodestar's client then skips the next slot."""
    full = [slot for slot, block in story.blocks.items() if len(bits(block["body"]["sync_aggregate"]["sync_committee_bits"])) == 32]
    print(f"{len(full)} of {len(story.blocks)} blocks have the whole sync committee")
    assert len(full) >= 0.9 * len(story.blocks)


@pytest.mark.parametrize("name", KEYS)
def test_a_client_is_refused_only_a_vote_that_differs_from_the_signers(story, name):
    """That happens when a block comes just after the signer's deadline, and before the client's."""
    lines, landed = story.asked(name), story.votes_in_blocks()
    refused = [line for line in lines if line["status"] != 200]
    print(f"{story.clients[name]}, {name}: {len(lines)} requests, {len(refused)} refused, in slots {sorted({int(it['at']) for it in refused})}")
    # Lighthouse sends an aggregate under the older name.
    types = TYPES ^ {"AGGREGATE_AND_PROOF", "AGGREGATE_AND_PROOF_V2"} if story.clients[name] == "lighthouse" else TYPES
    assert {line["body"]["type"] for line in lines} == types | ({"VOLUNTARY_EXIT"} if name == "apart" else set())
    assert {(line["body"]["type"], line["reply"]["message"].partition(":")[0]) for line in refused} <= {("ATTESTATION", "double_vote")}
    # Else a signer that always votes for an old head would pass.
    assert len({line["body"]["attestation"]["slot"] for line in refused}) <= EPOCHS * SLOTS // 6
    for line in story.asked(name, "ATTESTATION"):
        value, validator = line["body"]["attestation"], INDICES[line["path"].removeprefix(SIGN)]
        if int(value["slot"]) < EPOCHS * SLOTS:
            assert (line["status"] == 200) == (landed[int(value["slot"]), validator] == value), line
    assert "no validator client uses" not in story.programs.log(name)


def test_the_chain_takes_an_exit(story):
    assert story.chain.data(f"/eth/v1/beacon/states/head/validators/{EXITING}")["status"] == "active_exiting"


def test_a_request_of_each_type_is_recorded(story):
    """For the signer's own tests. Lodestar's hold its signing roots."""
    if not RECORD or story.clients["apart"] != "lodestar":
        pytest.skip("it is not asked for")
    lines = {}
    for name, client in story.clients.items():
        for line in (line for line in story.asked(name) if line["status"] == 200):
            signature = line["reply"]["signature"] if isinstance(line["reply"], dict) else encode(line["reply"]).decode()
            validator = INDICES[line["path"].removeprefix(SIGN)]
            lines[client, line["body"]["type"]] = {"client": client, "validator": validator, "body": line["body"], "signature": signature}
    chain = tomllib.loads((story.programs.folder / "network.toml").read_text())["chain"]
    text = "".join(json.dumps(line, separators=(",", ":")) + "\n" for line in [chain, *map(lines.get, sorted(lines))])
    (REPO / "crates/signer/src/signing_api/recorded-requests.jsonl").write_text(text)
