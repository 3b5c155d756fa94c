"""What a restart of a Sealcast node costs beside a real chain, with the default settings. `interop/clients` runs this.

Stock clients that keep their keys list the beacon node after Sealcast's, and the signer apart lists a second node. Those nodes are
killed. The node with the keys in it is stopped in order, killed after a slot's vote, and killed before one.
"""

import pytest

from programs import Programs
from real_chain import SLOTS, start_sealcast
from real_shares import VALIDATORS, QuietChain

KEYS = {"embedded": range(0, 64), "apart": range(64, 128), "lodestar": range(128, 192), "vero": range(192, 224)}
KEYLESS, JUDGED, EPOCHS = ["apart", "lodestar", "vero"], range(SLOTS, 5 * SLOTS), 6
# Lodestar signs an epoch's selection proofs on its one thread. With all these keys it skips a slot for that, whose votes then lack aggregators.
DIRECT, KEYS_OF_A_CLIENT = range(224, VALIDATORS), 304
# When the keyless nodes are killed and started: before the votes, about them, before the aggregates, and across an epoch's start.
OUTAGES = [(10.0, 10.1), (13.1, 14.5), (19.6, 19.7), (22.9, 25.2)]
STOPPED_AT, KILLED_AFTER_A_VOTE_AT, KILLED_AT = 27.4, 34.4, 36.001


@pytest.fixture(scope="module")
def missing(tmp_path_factory):
    """For each holder of keys, the slots of its votes that are in no block."""
    with Programs(tmp_path_factory.mktemp("restarts")) as programs:
        chain = QuietChain(programs, seconds_to_start=150)
        start_sealcast(programs, chain, KEYS, with_spares=True)
        for first in DIRECT[::KEYS_OF_A_CLIENT]:
            programs.lodestar(f"direct-{first}", chain.taps[0].url, range(first, first + KEYS_OF_A_CLIENT), *chain.params)
        node = lambda name: programs.started[f"node-{name}"]
        start = lambda name: programs.start(f"node-{name}", *node(name).args)
        steps = [(epoch * SLOTS + 0.8, lambda epoch=epoch: chain.note_committees(chain.nodes[0], epoch)) for epoch in range(EPOCHS + 1)]
        for killed, started in OUTAGES:
            steps += [(killed, lambda: [node(it).kill() for it in KEYLESS]), (started, lambda: [start(it) for it in KEYLESS])]
        for at, end in [(STOPPED_AT, "terminate"), (KILLED_AFTER_A_VOTE_AT, "kill"), (KILLED_AT, "kill")]:
            steps.append((at, lambda end=end: [getattr(node("embedded"), end)(), node("embedded").wait(), start("embedded")]))
        for at, step in sorted(steps, key=lambda it: it[0]):
            chain.sleep_until(at)
            step()
        votes = chain.votes_in_blocks(chain.nodes[0])
    lost = [(slot, it) for (slot, _), members in chain.committees.items() if slot in JUDGED for it in members if it not in votes.get(slot, ())]
    return {name: [slot for slot, it in lost if it in validators] for name, validators in (KEYS | {"direct": DIRECT}).items()}


def test_the_clients_without_sealcast_lose_nothing(missing):
    """If they do, the machine is too busy for the others' losses to say anything of Sealcast."""
    assert missing["direct"] == []


@pytest.mark.parametrize("name", KEYLESS)
def test_keys_outside_the_node_lose_nothing(missing, name):
    assert missing[name] == []


def test_keys_in_the_node_lose_nothing_by_a_restart_within_a_slot_but_by_a_kill_before_its_vote_the_rest_of_that_epoch(missing):
    print(f"{len(missing['embedded'])} of {len(KEYS['embedded']) * len(JUDGED) // SLOTS} votes were lost")
    assert missing["embedded"] and set(missing["embedded"]) <= set(range(int(KILLED_AT), 5 * SLOTS))
