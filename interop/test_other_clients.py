"""With no beacon chain behind it, a node serves what Lighthouse, Nimbus, Prysm and Teku ask for, by their sources."""

import pytest
from network import Network, events
from oracle import spec

# Nimbus compares these with its own, and Lighthouse cannot read the reply without the rest.
COMPARED = """EPOCHS_PER_ETH1_VOTING_PERIOD SLOTS_PER_HISTORICAL_ROOT EPOCHS_PER_HISTORICAL_VECTOR
    EPOCHS_PER_SLASHINGS_VECTOR HISTORICAL_ROOTS_LIMIT VALIDATOR_REGISTRY_LIMIT MAX_PROPOSER_SLASHINGS
    MAX_ATTESTER_SLASHINGS MAX_ATTESTATIONS MAX_DEPOSITS MAX_VOLUNTARY_EXITS"""
DOMAINS = "BEACON_PROPOSER BEACON_ATTESTER RANDAO DEPOSIT VOLUNTARY_EXIT SELECTION_PROOF AGGREGATE_AND_PROOF"
NEEDED = """PRESET_BASE MIN_GENESIS_ACTIVE_VALIDATOR_COUNT MIN_GENESIS_TIME GENESIS_DELAY SECONDS_PER_ETH1_BLOCK
    MIN_VALIDATOR_WITHDRAWABILITY_DELAY SHARD_COMMITTEE_PERIOD ETH1_FOLLOW_DISTANCE INACTIVITY_SCORE_BIAS
    INACTIVITY_SCORE_RECOVERY_RATE EJECTION_BALANCE MIN_PER_EPOCH_CHURN_LIMIT CHURN_LIMIT_QUOTIENT"""


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with Network(tmp_path_factory.mktemp("clients"), 8, "--committees", 1, "--slot-ms", 1000, signing=2) as network:
        yield network.nodes[0]


def test_the_constants_that_it_does_not_use_are_mainnets(node):
    contract = node.data("/eth/v1/config/deposit_contract")
    expected = {name: str(getattr(spec, name)) for name in COMPARED.split()}
    expected |= {name: str(getattr(spec.config, name)) for name in NEEDED.split()}
    expected |= {f"DOMAIN_{name}": "0x" + getattr(spec, f"DOMAIN_{name}").hex() for name in DOMAINS.split()}
    expected |= dict.fromkeys(["DEPOSIT_CHAIN_ID", "DEPOSIT_NETWORK_ID"], contract["chain_id"])
    expected["DEPOSIT_CONTRACT_ADDRESS"] = contract["address"]
    served = node.data("/eth/v1/config/spec")
    assert {name: served.get(name) for name in expected} == expected


def test_both_events_for_a_head_say_the_same(node):
    old, new = {}, {}
    with node.get("/eth/v1/events?topics=head,head_v2,execution_payload_available", stream=True) as stream:
        for name, body in events(stream):
            if name == "head":
                old[body["slot"]] = body
            elif name == "head_v2":
                new[body["data"]["slot"]] = body
            if old.keys() & new.keys():
                break
    [slot] = old.keys() & new.keys()
    expected = old[slot] | {"payload_status": "full"}
    expected["current_epoch_dependent_root"] = expected.pop("previous_duty_dependent_root")
    expected["next_epoch_dependent_root"] = expected.pop("current_duty_dependent_root")
    assert new[slot] == {"version": "electra", "data": expected}


def test_it_counts_its_peers_and_gives_its_version_in_both_forms(node):
    assert node.data("/eth/v1/node/peer_count")["connected"] == "1"
    parts = node.data("/eth/v2/node/version")["beacon_node"]
    assert node.data("/eth/v1/node/version")["version"].startswith(f"{parts['name']}/{parts['version']}")
