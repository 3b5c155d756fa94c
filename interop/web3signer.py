"""A stand-in for Web3Signer, which Vero signs through. It has the development keys, and no slashing protection.

    python web3signer.py PORT FIRST_VALIDATOR LAST_VALIDATOR NODE_URL
"""

import json
import sys
from urllib.request import urlopen

from eth_consensus_specs.utils import bls
from eth_consensus_specs.utils.ssz.ssz_typing import BitList, BitVector, Container, Uint64

from oracle import from_json, public_key, secret_key, spec
from tap import Server


def containers(constants):
    """The two whose size depends on the network's constants."""
    committees, members = int(constants["MAX_COMMITTEES_PER_SLOT"]), int(constants["MAX_VALIDATORS_PER_COMMITTEE"])

    class Attestation(Container):
        aggregation_bits: BitList[members * committees]
        data: spec.AttestationData
        signature: spec.BLSSignature
        committee_bits: BitVector[committees]

    class AggregateAndProof(Container):
        aggregator_index: Uint64
        aggregate: Attestation
        selection_proof: spec.BLSSignature

    class Contribution(Container):
        slot: Uint64
        beacon_block_root: spec.Root
        subcommittee_index: Uint64
        aggregation_bits: BitVector[int(constants["SYNC_COMMITTEE_SIZE"]) // 4]
        signature: spec.BLSSignature

    class ContributionAndProof(Container):
        aggregator_index: Uint64
        contribution: Contribution
        selection_proof: spec.BLSSignature

    return AggregateAndProof, ContributionAndProof


def signable(request, AggregateAndProof, ContributionAndProof):
    """What a request asks to have signed, and in which domain."""
    match request["type"]:
        case "ATTESTATION":
            return from_json(spec.AttestationData, request["attestation"]), spec.DOMAIN_BEACON_ATTESTER
        case "AGGREGATION_SLOT":
            return from_json(spec.Slot, request["aggregation_slot"]["slot"]), spec.DOMAIN_SELECTION_PROOF
        case "AGGREGATE_AND_PROOF_V2" | "AGGREGATE_AND_PROOF":
            return from_json(AggregateAndProof, request["aggregate_and_proof"]), spec.DOMAIN_AGGREGATE_AND_PROOF
        case "RANDAO_REVEAL":
            return from_json(spec.Epoch, request["randao_reveal"]["epoch"]), spec.DOMAIN_RANDAO
        case "BLOCK_V2":
            header = request["beacon_block"]["block_header"]
            return from_json(spec.BeaconBlockHeader, header), spec.DOMAIN_BEACON_PROPOSER
        case "SYNC_COMMITTEE_MESSAGE":
            root = request["sync_committee_message"]["beacon_block_root"]
            return from_json(spec.Root, root), spec.DOMAIN_SYNC_COMMITTEE
        case "SYNC_COMMITTEE_SELECTION_PROOF":
            selection = from_json(spec.SyncAggregatorSelectionData, request["sync_aggregator_selection_data"])
            return selection, spec.DOMAIN_SYNC_COMMITTEE_SELECTION_PROOF
        case "SYNC_COMMITTEE_CONTRIBUTION_AND_PROOF":
            message = from_json(ContributionAndProof, request["contribution_and_proof"])
            return message, spec.DOMAIN_CONTRIBUTION_AND_PROOF


class Web3Signer(Server):
    def __init__(self, port, validators, constants):
        super().__init__(port)
        self.containers = containers(constants)
        self.secrets = {"0x" + public_key(it).hex(): secret_key(it) for it in validators}

    def answer(self, request):
        if request.command == "POST":
            signature = self.sign(request.path.rpartition("/")[2], json.loads(request.body))
            if request.headers["Accept"] == "application/json":
                return request.reply(200, {"Content-Type": "application/json"}, json.dumps({"signature": signature}).encode())
            return request.reply(200, {"Content-Type": "text/plain"}, signature.encode())
        body = {"status": "UP", "outcome": "UP"} if request.path == "/healthcheck" else list(self.secrets)
        request.reply(200, {"Content-Type": "application/json"}, json.dumps(body).encode())

    def sign(self, key, request):
        info = request["fork_info"]
        message, kind = signable(request, *self.containers)
        version, root = spec.Version(info["fork"]["current_version"]), spec.Root(info["genesis_validators_root"])
        signing_root = spec.compute_signing_root(message, spec.compute_domain(kind, version, root))
        return "0x" + bls.Sign(self.secrets[key], signing_root).hex()


if __name__ == "__main__":
    port, first, last = map(int, sys.argv[1:4])
    constants = json.load(urlopen(f"{sys.argv[4]}/eth/v1/config/spec"))["data"]
    Web3Signer(port, range(first, last + 1), constants).serve_forever()
