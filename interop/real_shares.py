"""With the default settings, no vote is lost beside a real chain, whatever share of it is on Sealcast. `interop/clients` runs this.

Those on Sealcast are in an embedded signer, a signer apart, Lodestar's validator client and Vero, each with a node of its own.
The others are in a Lodestar client that talks to the beacon node, and show what a direct client lands.
"""

import time
from collections import Counter

import pytest

from network import Node, doctor, free_ports, wait_for
from programs import Programs
from real_chain import AGGREGATES, SLOTS, Chain, bits, start_sealcast

VALIDATORS, SLOT_SECONDS = 2048, 3
# Epoch 0 is left to the clients' start, and the last gives the others' votes time to reach a block.
JUDGED, EPOCHS = range(SLOTS, 5 * SLOTS), 6
SHARES = {"3_percent": [16, 16, 16, 16], "50_percent": [128, 128, 736, 32], "100_percent": [256, 256, 1504, 32]}
SINGLES = "/eth/v2/beacon/pool/attestations"


class QuietChain(Chain):
    """One beacon node, and no faults."""

    def __init__(self, programs, seconds_to_start=40):
        self.programs, self.genesis, self.committees, self.proposers = programs, int(time.time()) + seconds_to_start, {}, {}
        api, p2p = free_ports(2)
        self.nodes, self.taps = [Node(api)], [programs.tap("beacon", api, self.genesis, SLOT_SECONDS)]
        self.params = ["--params.SLOT_DURATION_MS", SLOT_SECONDS * 1000, "--params.SECONDS_PER_SLOT", SLOT_SECONDS]
        programs.beacon_node("beacon", api, p2p, *self.params, "--genesisValidators", VALIDATORS, "--genesisTime", self.genesis)
        wait_for("the beacon node", lambda: self.nodes[0].data("/eth/v1/node/identity"), 60)


@pytest.fixture(scope="module", params=SHARES)
def story(request, tmp_path_factory):
    keys, first = {}, 0
    for name, count in zip(["embedded", "apart", "lodestar", "vero"], SHARES[request.param]):
        keys[name], first = range(first, first + count), first + count
    with Programs(tmp_path_factory.mktemp("shares")) as programs:
        chain = QuietChain(programs)
        nodes = start_sealcast(programs, chain, keys)
        if direct := range(first, VALIDATORS):
            programs.lodestar("direct", chain.taps[0].url, direct, *chain.params)
        for epoch in range(EPOCHS + 1):
            chain.sleep_until(epoch * SLOTS + 0.8)
            chain.note_committees(chain.nodes[0], epoch)
        yield chain, keys, direct, nodes, chain.votes_in_blocks(chain.nodes[0])


def test_every_vote_is_in_a_block(story):
    chain, keys, direct, _, votes = story
    duties = [(slot, member) for (slot, _), members in chain.committees.items() if slot in JUDGED for member in members]
    missing = {}
    for name, validators in (keys | {"direct": direct}).items():
        own = [(slot, member) for slot, member in duties if member in validators]
        missing[name] = [(slot, member) for slot, member in own if member not in votes.get(slot, ())]
        print(f"{name}: {len(own) - len(missing[name])} of {len(own)} votes are in blocks")
    assert not any(missing.values()), missing


def test_its_aggregators_publish_all_that_the_beacon_node_held(story):
    chain, keys, *_ = story
    [tap], held, published = chain.taps, {}, Counter()
    duty = lambda data, index: (int(data["slot"]), int(index), data["beacon_block_root"])
    for post in tap.exchanges(SINGLES):
        for it in post["body"]:
            if post["at"] < int(it["data"]["slot"]) + 0.5:
                held.setdefault(duty(it["data"], it["committee_index"]), set()).add(int(it["attester_index"]))
    for message in (signed["message"] for post in tap.exchanges(AGGREGATES) for signed in post["body"]):
        aggregate, aggregator = message["aggregate"], int(message["aggregator_index"])
        slot, index, root = duty(aggregate["data"], *bits(aggregate["committee_bits"]))
        for name in [name for name in keys if aggregator in keys[name] and slot in JUDGED]:
            voters = {chain.committees[slot, index][at] for at in bits(aggregate["aggregation_bits"])[:-1]}
            assert voters >= held.get((slot, index, root), set()), (name, slot, index)
            published[name] += 1
    print(f"aggregates: {dict(published)}")
    assert set(published) == set(keys)


def test_each_node_says_which_block_holds_each_of_its_votes_and_the_doctor_is_content(story):
    chain, keys, _, nodes, _ = story
    for name, validators in keys.items():
        for slot in JUDGED:
            own = [it for (at, _), members in chain.committees.items() if at == slot for it in members if it in validators]
            for answer in nodes[name].data(f"/sealcast/v1/votes/{slot}", id=",".join(map(str, own))) if own else []:
                block = chain.first_blocks[slot, answer["validator"]]
                assert (answer["outcome"], answer["block"]) == ("in_block", {"state": "included", "slot": block, "delay": block - slot})
        report = doctor(chain.programs.folder, f"node-{name}", nodes[name], "--identity", f"{name}.key")
        assert [line for line in report.splitlines() if line.startswith(("WARN", "FAIL")) and " disk " not in line] == []
