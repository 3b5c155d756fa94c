"""A chain's own values on real nodes, signed and checked by docs/guides/chain-team.md on the specs' libraries."""

import itertools
import json
import subprocess
import time

import pytest
from eth_consensus_specs.utils import bls
from eth_consensus_specs.utils.ssz.ssz_typing import Container, Uint64, Uint128
from network import SEALCAST, events, free_ports, sealcast, wait_for
from oracle import Oracle, public_key, spec, to_json
from programs import Programs
from test_beacon_node import start_node
from test_certificates import Bits, Member, empty, members_root
from test_openapi import Client

DOMAIN = spec.DomainType("0x53560001")
SLOT_SECONDS, STAKES = 2, {index: 1 + index for index in range(12)}
CHANGED_IN = 6


class OwnValue(Container):
    slot: Uint64
    value: spec.Bytes32


class SetAlone(Container):
    domain: spec.Root
    total_stake: Uint128
    aggregate_pubkey: spec.BLSPubkey
    on_duty: spec.Root
    members: spec.Root


def own(slot, byte=1):
    return OwnValue(slot=slot, value=bytes([byte]) * 32)


def linking(source, slot):
    return spec.AttestationData(slot=slot, source=spec.Checkpoint(epoch=source), target=spec.Checkpoint(epoch=slot))


class Story:
    """Validators 0 to 3 are in node a, 4 to 7 in a signer apart from node b, and 8 to 11 are the test's."""

    def __init__(self, programs):
        self.programs, self.file = programs, programs.folder / "network.toml"
        self.genesis_time = int(time.time()) + 6
        timing = ["--slot-ms", 1000 * SLOT_SECONDS, "--genesis-time", self.genesis_time]
        sealcast("network", "new", self.file, "--external-feed", "--interop", 12, "--committees", 2, *timing)
        stakes = [[index, 1, stake] for index, stake in STAKES.items()]
        self.file.write_text(self.file.read_text().replace("[registry]", f"[registry]\nstake = {stakes}"))
        for name, runs, port in zip("ab", ["0-3,8-11", "4-7"], free_ports(2), strict=True):
            node = ["--peer-id", sealcast("identity", "new", programs.folder / f"{name}.key"), "--validators", runs]
            sealcast("network", "add-node", self.file, *node, "--address", f"/ip4/127.0.0.1/udp/{port}")
        (programs.folder / "token").write_text("a-secret-of-the-chain")
        self.a = self.start("a", "--interop-keys", "0-3", "--signer-endpoints")
        self.b = self.start("b")
        programs.start("signer", SEALCAST, "signer", "--data-dir", "s", "--node", self.b.url, "--interop-keys", "4-7")
        self.oracle = Oracle(self.a.data("/eth/v1/beacon/genesis"), 12, 2)
        for node, epoch in itertools.product([self.a, self.b], range(2)):
            self.tell_epoch(node, epoch)

    def start(self, name, *flags):
        node = start_node(self.programs, name, "--identity", f"{name}.key", "--chain-token-file", "token", *flags)
        node.http.headers["Authorization"] = f"Bearer {(self.programs.folder / 'token').read_text()}"
        wait_for(name, lambda: node.get("/sealcast/v1/chain").ok)
        return node

    def tell_epoch(self, node, epoch):
        seed = to_json(Oracle._development(b"sealcast shuffling", epoch))
        body = {"epoch": str(epoch), "seed": seed, "changes_before": str(int(epoch > CHANGED_IN))}
        change = {"stakes": [{"validator": "0", "stake": "100"}]} if epoch == CHANGED_IN else {}
        assert node.post("/sealcast/v1/chain/epochs", body | change).ok

    def slot_post(self, node, slot, values):
        return {"nonce": node.data("/sealcast/v1/chain")["nonce"], "slot": str(slot), "values": values}

    def until(self, slot):
        time.sleep(max(0, self.genesis_time + slot * SLOT_SECONDS - time.time()))

    def begin(self, slot, *values):
        """A chain's own values are posted as their bare bytes."""
        self.until(slot + 0.01)
        posted = [to_json(it.value if isinstance(it, OwnValue) else it) for it in values]
        for node in self.a, self.b:
            Client().call(node, "post", "/sealcast/v1/chain/slots", self.slot_post(node, slot, posted))
            self.tell_epoch(node, slot + 2)

    def submit(self, data, validator, domain=DOMAIN):
        index = next(it for it in range(2) if validator in self.oracle.committee(data.slot, it))
        single = {"committee_index": str(index), "attester_index": str(validator), "data": to_json(data)}
        signature = to_json(spec.BLSSignature(self.oracle.sign([validator], data, domain)))
        return self.a.post("/eth/v2/beacon/pool/attestations", [single | {"signature": signature}])

    def ask_signer(self, data):
        return self.a.post("/sealcast/v1/signer/vote", {"validators": ["0"], "data": to_json(data)}).text

    def quorum_slots(self, node, count, **query):
        """Fewer, if one never comes. The stream's comments would else keep this waiting for ever."""
        params, headers, until = {"topics": "quorum", **query}, {"Last-Event-ID": "0"}, time.time() + 60
        with node.get("/sealcast/v1/events", params=params, headers=headers, stream=True) as stream:
            told = itertools.takewhile(lambda _: time.time() < until, events(stream))
            return [int(body["slot"]) for body in itertools.islice((it for name, it in told if name), count)]

    def play(self):
        """The signers have 36 of 78. Slot 2 gets 45, slots 3 and 6 over two thirds, and 4 and 7 all."""
        self.begin(0, own(0))
        self.begin(1, own(1))
        self.begin(2, own(2))
        assert self.submit(own(2), 8).ok
        self.in_another_domain = self.submit(own(2), 9, spec.DOMAIN_BEACON_ATTESTER)
        self.begin(3, own(3), own(3, 2), linking(2, 3))
        assert all(self.submit(own(3), it).ok for it in (10, 11))
        self.submit(own(3, 2), 10)
        self.submit(linking(2, 3), 11, spec.DOMAIN_BEACON_ATTESTER)
        self.until(3.5)
        self.asked = [self.ask_signer(it) for it in (own(3), own(3, 2), linking(2, 3))]
        self.liveness = self.b.post("/eth/v1/validator/liveness/2", ["0", "4", "8", "9"])
        self.begin(4, own(4))
        assert all(self.submit(own(4), it).ok for it in range(8, 12))
        self.begin(5, linking(0, 5))
        self.begin(6, own(6))
        self.begin(7, own(7))
        assert all(self.submit(own(7), it).ok for it in range(8, 12))
        self.until(8.5)
        self.evidence = self.a.data("/sealcast/v1/evidence")
        self.programs.started["b"].kill()
        self.programs.started["b"].wait()
        self.b = self.start("b")
        wait_for("its stored slots", lambda: self.b.get("/sealcast/v1/aggregates/4").ok)


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    with Programs(tmp_path_factory.mktemp("own")) as programs:
        story = Story(programs)
        story.play()
        yield story


def test_both_kinds_of_signer_sign_the_documented_root_and_a_restarted_node_serves_it(story):
    for node in story.a, story.b:
        reply = Client().call(node, "get", "/sealcast/v1/aggregates/{slot}", slot=4)
        for index, (size, aggregate) in enumerate(zip(reply["committees"], reply["data"], strict=True)):
            members = story.oracle.committee(4, index)
            assert size == {"committee_index": str(index), "size": "6", "stake": str(sum(map(STAKES.get, members)))}
            signature, root = spec.BLSSignature(aggregate["signature"]), story.oracle.root(own(4), DOMAIN)
            assert aggregate["data"] == to_json(own(4))
            assert bls.FastAggregateVerify(list(map(public_key, members)), root, signature)
    query = {"slot": 4, "committee_index": 0, "attestation_data_root": "0x" + own(4).hash_tree_root().hex()}
    in_ssz = story.oracle.Attestation.decode_bytes(story.a.ssz("/eth/v2/validator/aggregate_attestation", **query))
    assert in_ssz.data == spec.AttestationData(slot=4, index=2**64 - 1, beacon_block_root=own(4).value)
    assert story.in_another_domain.json()["failures"][0]["reason"] == "bad_signature"


def test_a_key_votes_once_in_a_slot_and_in_ethereums_form_in_another(story):
    assert ["double_vote" in it for it in story.asked] == [False, True, True]
    found = {it["validators"][0]: (it["kind"], it["first"]["data"], it["second"]["data"]) for it in story.evidence}
    assert found == {
        "10": ("double_vote", to_json(own(3)), to_json(own(3, 2))),
        "11": ("double_vote", to_json(own(3)), to_json(linking(2, 3))),
    }
    [between] = story.a.data("/sealcast/v1/certificates/5")
    assert (between["data"], between["stake"]) == (to_json(linking(0, 5)), "36")


def test_votes_for_own_values_show_that_a_key_is_live(story):
    assert story.liveness.ok, story.liveness.text
    assert [it["is_live"] for it in story.liveness.json()["data"]] == [True, True, True, False]


def test_the_quorum_event_goes_by_its_threshold(story):
    for node in story.a, story.b:
        assert story.quorum_slots(node, 4) == [3, 4, 6, 7]
        assert story.quorum_slots(node, 5, threshold="45/78") == [2, 3, 4, 6, 7]
        assert story.quorum_slots(node, 1, threshold="46/78") == [3]
        assert story.quorum_slots(node, 2, threshold="1/1") == [4, 7]


def test_the_sets_root_changes_only_with_the_set_and_checks_its_certificates(story, tmp_path):
    oracle, file = story.oracle, tmp_path / "certificates.json"
    roots = [Client().call(story.b, "get", "/sealcast/v1/validator_sets/{slot}", slot=it) for it in range(8)]
    roots = [it["data"]["set_root"] for it in roots]
    assert roots == [roots[0]] * CHANGED_IN + [roots[7]] * 2 and roots[0] != roots[7]
    members = [Member(index=index, pubkey=public_key(index), stake=stake) for index, stake in STAKES.items()]
    expected = SetAlone(
        domain=spec.compute_domain(spec.DOMAIN_BEACON_ATTESTER, oracle.fork_version, oracle.genesis_root),
        total_stake=sum(STAKES.values()),
        aggregate_pubkey=bls.AggregatePKs([it.pubkey for it in members]),
        on_duty=Bits(*[True] * 12).hash_tree_root(),
        members=members_root(members, empty),
    )
    assert roots[0] == "0x" + expected.hash_tree_root().hex()

    def exit_code(slot, root, *flags):
        file.write_text(json.dumps({"data": story.b.data(f"/sealcast/v1/certificates/{slot}", proofs="true")}))
        return subprocess.run([SEALCAST, "certificate", "verify", file, "--root", root, *flags], check=False).returncode

    assert [exit_code(slot, roots[0]) for slot in (2, 3, 4, 7)] == [1, 0, 0, 1]
    assert [exit_code(2, roots[0], "--threshold", it) for it in ("1/2", "3/2")] == [0, 2]


def test_bad_input_is_refused_with_its_cause(story):
    for value, words in [
        ("0x1234", "64 hex digits"),
        ("11" * 32, "64 hex digits"),
        (7, "64 hex digits"),
        ({"slot": "8"}, "missing field `index`"),
        (to_json(own(7)), "it needs slot 8"),
        (to_json(own(8)) | {"index": "0"}, "no other field"),
    ]:
        reply = story.a.post("/sealcast/v1/chain/slots", story.slot_post(story.a, 8, [value]))
        assert reply.status_code == 400 and words in reply.text, reply.text
    for query in "topics=quorum&threshold=0/3", "topics=quorum&threshold=0.5", "threshold=1/2":
        reply = story.a.get(f"/sealcast/v1/events?{query}")
        assert reply.status_code == 400 and "threshold" in reply.text
