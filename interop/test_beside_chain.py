"""With the default settings, beside a made-up chain most of whose validators have not heard of Sealcast.

Validators 0 and 1 are in node a's signer, and 2 and 3 in a signer apart from node b. The other twelve vote at the beacon node.

| slot | |
| --- | --- |
| 2 | its own block is a reorg, by which everyone's duty in this epoch moves to the other slot |
| 4 | late in it, when the next is prepared, a reorg changes this epoch's committees |
| 6 | early in it, another does |
| 7 | at its very end, when the next is sealed, another moves everyone's duty in the next epoch |
| 10 | the signer apart is dead from here on |
| 12 | the beacon node is down from here on |

No block ever takes a vote of validator 1, and the beacon node refuses an outsider's vote that comes through Sealcast.
"""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from urllib.parse import urlparse

import pytest
import requests
from eth_consensus_specs.utils import bls

import made_up_chain
from made_up_chain import ELECTRA, root
from network import HERE, SEALCAST, Node, doctor, free_ports, sealcast, wait_for
from oracle import GROUP_ORDER, from_json, public_key, secret_key, spec
from programs import Programs
from test_beacon_node import start_node

OUTSIDERS, CENSORED, REORGS, SIGNER_DIES, CHAIN_DIES = range(4, 16), 1, {1: 2.05, 2: 4.8, 3: 6.25, 4: 7.95}, 10, 12


def bitlist(members, voters):
    number = sum(1 << at for at, member in enumerate(members) if member in voters) | 1 << len(members)
    return "0x" + number.to_bytes(len(members) // 8 + 1, "little").hex()


def voters_of(members, aggregate):
    bits = int.from_bytes(bytes.fromhex(aggregate["aggregation_bits"][2:]), "little")
    return {member for at, member in enumerate(members) if bits >> at & 1}


class Chain(made_up_chain.Chain):
    def __init__(self):
        super().__init__()
        self.blocks = [(-10, root(0))] + [(slot + 0.05, root(slot)) for slot in range(1, 60)]

    def dependent_root(self, epoch):
        return root("shuffling", epoch, self.now() >= REORGS.get(epoch, 0))

    def committees(self, epoch):
        """Even validators vote in an epoch's first slot, and a reorg reverses each committee. Until its reorg, 3 has no duty in epoch 3."""
        is_new = self.now() >= REORGS.get(epoch, 0)
        listed = {(2 * epoch + at, 0): list(range(at, 16, 2))[:: -1 if is_new else 1] for at in range(2)}
        if epoch in (1, 4) and not is_new:
            listed = dict(zip(listed, reversed(listed.values())))
        if epoch == 3 and not is_new:
            listed[7, 0] = [16 if it == 3 else it for it in listed[7, 0]]
        return listed

    def members(self, slot):
        return self.committees(slot // 2)[slot, 0]

    def signing_root(self, data):
        domain = spec.compute_domain(spec.DOMAIN_BEACON_ATTESTER, spec.Version(ELECTRA), spec.Root(self.genesis_root))
        return spec.compute_signing_root(from_json(spec.AttestationData, data), domain)

    def attestation(self, slot, voters):
        data = self.value(slot, root(slot))
        signature = bls.Sign(sum(map(secret_key, voters)) % GROUP_ORDER, self.signing_root(data))
        listed = {"aggregation_bits": bitlist(self.members(slot), voters), "committee_bits": "0x01" + "00" * 7}
        return listed | {"data": data, "signature": "0x" + signature.hex()}


class BeaconNode(made_up_chain.BeaconNode):
    def __init__(self, chain):
        super().__init__(chain)
        self.singles, self.aggregating, self.published = [], set(), []

    def held(self, slot):
        own = {int(it["attester_index"]) for it in self.singles if int(it["data"]["slot"]) == slot}
        return own | set(OUTSIDERS) & set(self.chain.members(slot))

    def reply(self, path, query, request):
        chain, body = self.chain, json.loads(request.body or "null")
        slot_of = lambda block: next(slot for slot in range(60) if root(slot) == block)
        match path:
            case ["beacon", "states", "head", "validators"]:
                listed = [{"index": str(it), "validator": {"pubkey": "0x" + public_key(it).hex()}} for it in range(17)]
                return {"data": [it for it in listed if {it["index"], it["validator"]["pubkey"]} & set(body["ids"])]}
            case ["beacon", "pool", "attestations"]:
                if int(body[0]["attester_index"]) in OUTSIDERS:
                    return None
                self.singles += body
                return {}
            case ["validator", "beacon_committee_subscriptions"]:
                self.aggregating |= {int(it["slot"]) for it in body if it["is_aggregator"]}
                return {}
            case ["validator", "aggregate_attestation"]:
                slot = int(query["slot"])
                return {"data": chain.attestation(slot, self.held(slot))} if slot in self.aggregating else None
            case ["validator", "aggregate_and_proofs"]:
                # Judged at once, since the committees change.
                if chain.now() < SIGNER_DIES:
                    self.published += [(int(it["message"]["aggregator_index"]), *chain.voters(it, "electra")) for it in body]
                return {}
            case ["beacon", "headers", block]:
                slot = slot_of(self.head()[1] if block == "head" else block)
                return {"data": {"root": root(slot), "header": {"message": {"slot": str(slot), "parent_root": root(slot - 1)}}}}
            case ["beacon", "blocks", block, "attestations"]:
                slot = slot_of(block) - 1
                return {"data": [chain.attestation(slot, self.held(slot) - {CENSORED})]}
        return super().reply(path, query, request)


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    with Programs(tmp_path_factory.mktemp("beside")) as programs:
        chain, folder, seen = Chain(), programs.folder, SimpleNamespace()
        beacon_node, file = programs.enter_context(BeaconNode(chain)), folder / "network.toml"
        sealcast("network", "new", file, "--beacon-node", beacon_node.url)
        for name, port, validators in zip("ab", free_ports(2), ["0-1", "2-3"]):
            entry = ["--peer-id", sealcast("identity", "new", folder / f"{name}.key"), "--address", f"/ip4/127.0.0.1/udp/{port}"]
            sealcast("network", "add-node", file, "--before-start", *entry, "--validators", validators)
        a = start_node(programs, "a", "--identity", "a.key", "--beacon-node", beacon_node.url, "--interop-keys", "0-1")
        b = start_node(programs, "b", "--identity", "b.key", "--beacon-node", beacon_node.url)
        signer = programs.start("signer", SEALCAST, "signer", "--node", b.url, "--interop-keys", "2-3")
        doctor_of_b = lambda: doctor(folder, "b", b, "--identity", "b.key")

        chain.sleep_until(6.1)
        seen.committees = {int(it["slot"]): it["validators"] for it in a.data("/eth/v1/beacon/states/head/committees", epoch=2)}
        seen.aggregates = {slot: a.data(f"/sealcast/v1/aggregates/{slot}") for slot in seen.committees}
        seen.packed = {slot: a.get(f"/sealcast/v1/attestations/{slot}") for slot in (4, 5)}
        chain.sleep_until(9.0)
        seen.healthy = doctor_of_b()
        seen.gathered = {slot: [node.data(f"/sealcast/v1/aggregates/{slot}") for node in (a, b)] for slot in (2, 5, 8)}
        chain.sleep_until(SIGNER_DIES - 0.05)
        signer.kill()
        chain.sleep_until(SIGNER_DIES + 0.3)
        single = {"committee_index": "0", "attester_index": "4"} | chain.attestation(SIGNER_DIES, {4})
        seen.not_taken = a.post("/eth/v2/beacon/pool/attestations", [single])
        chain.sleep_until(CHAIN_DIES + 0.1)
        # This waits until the node has heard its peer on the last slot, and only then are its duties counted.
        b.get(f"/sealcast/v1/aggregates/{CHAIN_DIES - 1}")
        seen.metrics = [node.get("/metrics").text for node in (a, b)]
        seen.votes = {(slot, it["validator"]): it for node, ids in [(a, "0,1"), (b, "2,3")] for slot in range(CHAIN_DIES) for it in node.data(f"/sealcast/v1/votes/{slot}", id=ids)}
        seen.no_signer, seen.censored = doctor_of_b(), doctor(folder, "a", a, "--identity", "a.key")
        beacon_node.is_up = False
        wait_for("the node to notice", lambda: not b.data("/sealcast/v1/beacon")["nodes"][0]["usable"])
        for name in ["a", "b", "signer"]:
            print(f"--- {name}\n{programs.log(name)}")
        yield SimpleNamespace(chain=chain, beacon_node=beacon_node, a=a, b=b, doctor_of_b=doctor_of_b, folder=folder, **vars(seen))


def test_every_own_vote_is_handed_to_the_beacon_node_as_a_single(story):
    handed = {(int(it["data"]["slot"]), int(it["attester_index"])) for it in story.beacon_node.singles}
    assert handed >= {(slot, it) for slot in range(SIGNER_DIES) for it in range(slot % 2, 4, 2)}
    for it in story.beacon_node.singles:
        assert bls.Verify(public_key(int(it["attester_index"])), story.chain.signing_root(it["data"]), bytes.fromhex(it["signature"][2:]))


def test_both_kinds_of_signer_publish_all_that_the_beacon_node_holds(story):
    published = {(slot, aggregator): set(voters) for aggregator, slot, _, voters in story.beacon_node.published}
    owed = {(slot, it): set(range(slot % 2, 16, 2)) for slot in range(SIGNER_DIES) for it in range(slot % 2, 4, 2)}
    assert {duty: published.get(duty) for duty in owed} == owed


def test_after_a_reorg_that_reshuffles_what_is_served_verifies_against_what_is_listed(story):
    for slot, members in story.committees.items():
        [aggregate] = story.aggregates[slot]
        voters = voters_of(list(map(int, members)), aggregate)
        signature = bytes.fromhex(aggregate["signature"][2:])
        assert voters and bls.FastAggregateVerify(list(map(public_key, voters)), story.chain.signing_root(aggregate["data"]), signature)
    assert story.packed[4].status_code == 404 and "a reorg has changed the committees of slot 4" in story.packed[4].text


def test_a_slot_that_is_reshuffled_before_its_first_vote_is_gathered_under_the_new_committees(story):
    for slot, of_nodes in story.gathered.items():
        whole = story.chain.attestation(slot, set(range(slot % 2, 4, 2)))
        for [held] in of_nodes:
            assert (held["aggregation_bits"], held["signature"]) == (whole["aggregation_bits"], whole["signature"]), slot
    assert story.packed[5].json()["data"] == [story.chain.attestation(5, {1, 3})]


def test_a_signer_apart_takes_its_new_duties_in_the_next_slot(story):
    assert story.votes[7, 3]["outcome"] == "in_block"


def test_a_healthy_node_with_a_small_share_is_not_called_cut_off(story):
    assert [line for line in story.healthy.splitlines() if line.startswith(("WARN", "FAIL")) and " disk " not in line] == []
    assert "it holds 2 of 2 votes" in story.healthy


def test_each_own_vote_says_whether_it_reached_a_block_and_how_late(story):
    said = lambda slot, validator: [story.votes[slot, validator][it] for it in ["outcome", "reason", "block"]]
    assert said(2, 0) == said(2, 2) == ["in_block", "in_block", {"state": "included", "slot": 3, "delay": 1}]
    assert said(3, CENSORED) == ["left_out", "not_in_block", {"state": "missing"}]
    assert said(9, CENSORED) == ["delivered", "shown_by_peer", {"state": "waiting"}]
    assert "sealcast_own_votes_not_in_blocks_total 4\n" in story.metrics[0]
    assert 'sealcast_inclusion_delay_slots_bucket{le="1.0"} 9\n' in story.metrics[1]
    assert "1 of its 3 validators failed their latest duty: the vote left this node, but the blocks" in story.censored


def test_a_dead_signers_duties_are_missed(story):
    assert [story.votes[duty]["outcome"] for duty in [(10, 2), (11, 3)]] == ["missed"] * 2
    assert "sealcast_missed_duties_total 2\n" in story.metrics[1] and "sealcast_missed_duties_total 0\n" in story.metrics[0]
    assert "FAIL  chain         2 of its 2 validators failed their latest duty: no vote came" in story.no_signer


def test_on_a_chain_that_is_not_justifying_a_silent_signer_apart_may_be_waiting_for_a_vouch(story):
    assert story.votes[10, 2]["reason"] == "no_vote"
    assert "sealcast keys vouch" in story.votes[10, 2]["message"] and "sealcast keys vouch" in story.no_signer


def test_with_no_usable_beacon_node_nothing_says_that_all_is_well(story):
    url, health = story.beacon_node.url, story.b.get("/eth/v1/node/health")
    assert health.status_code == 503 and url in health.text
    assert story.b.data("/eth/v1/node/syncing")["is_syncing"]
    assert f"FAIL  chain         no beacon node is usable ({url})" in story.doctor_of_b()
    subprocess.run(["node", HERE / "beside_chain_page.mjs", story.a.url, url, story.folder / "page.png"], check=True, timeout=120)


def test_a_client_is_told_when_no_beacon_node_has_taken_its_vote(story):
    [failure] = story.not_taken.json()["failures"]
    assert failure["reason"] == "not_handed_over" and "cannot answer" in failure["message"]


def test_a_request_for_events_waits_for_a_beacon_node_so_that_no_client_spins(story):
    with pytest.raises(requests.ReadTimeout):
        story.b.http.get(f"{story.b.url}/eth/v1/events?topics=head", timeout=0.5)


def test_a_spare_gets_a_block_that_it_lacks_and_a_slow_post_of_aggregates_is_answered_within_the_slot(tmp_path):
    class Publisher(BeaconNode):
        def reply(self, path, query, request):
            if path == ["validator", "aggregate_and_proofs"]:
                time.sleep(0.6)
            if path == ["beacon", "blocks"]:
                self.published.append(request.body)
                return {}
            return super().reply(path, query, request)

    with Programs(tmp_path) as programs:
        chain = Chain()
        followed, current, behind = beacon_nodes = [programs.enter_context(Publisher(chain)) for _ in range(3)]
        behind.stuck_at = 0.9
        sealcast("network", "new", tmp_path / "network.toml", "--beacon-node", followed.url)
        node = start_node(programs, "node", "--beacon-node", ",".join(it.url for it in beacon_nodes))
        chain.sleep_until(1.1)
        assert node.post("/eth/v2/beacon/blocks", {"a": "block"}).ok
        chain.sleep_until(1.67)
        assert node.post("/eth/v2/validator/aggregate_and_proofs", []).status_code == 504
        assert [len(it.published) for it in (followed, current, behind)] == [1, 0, 1]


def test_the_only_beacon_node_is_waited_for_when_it_stalls_as_a_client_would(tmp_path):
    class Stalling(BeaconNode):
        """From just before slot 1, and from just before the block of slot 2, until past half of each."""

        def check_up(self):
            for start, end in [(0.95, 1.62), (2.03, 2.62)]:
                if start <= self.chain.now() < end:
                    self.chain.sleep_until(end)

    with Programs(tmp_path) as programs, ThreadPoolExecutor() as client:
        chain = Chain()
        chain.dependent_root, chain.committees = root, lambda epoch: {(2 * epoch + at, 0): [at, at + 2] for at in range(2)}
        beacon_node = programs.enter_context(Stalling(chain))
        sealcast("network", "new", tmp_path / "network.toml", "--beacon-node", beacon_node.url)
        node = start_node(programs, "node", "--beacon-node", beacon_node.url, "--interop-keys", "0-1")
        for slot in (1, 2):
            chain.sleep_until(slot + 1 / 3)
            relayed = client.submit(Node(urlparse(node.url).port).get, "/eth/v1/beacon/headers/head")
            assert node.data("/eth/v1/validator/attestation_data", slot=slot)["beacon_block_root"] == root(slot)
            assert relayed.result().ok
        chain.sleep_until(3)
        assert [it["data"]["beacon_block_root"] for it in beacon_node.singles[-2:]] == [root(1), root(2)]
