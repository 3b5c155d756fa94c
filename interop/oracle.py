"""Committees, roots and signatures from Ethereum's executable consensus specs, which share no code with Sealcast.

The specs have no sealed batches, so EIP-8243's containers are declared here in the specs' SSZ library. Their BLS
library is arkworks, where Sealcast's is blst.
"""

from hashlib import sha256

from eth_consensus_specs.electra import mainnet as spec
from eth_consensus_specs.utils import bls
from eth_consensus_specs.utils.ssz.ssz_typing import BitList, BitVector, Container, List, Uint64

DOMAIN_BATCH_SEAL = spec.DomainType("0x0B000000")
DOMAIN_BATCHER = spec.DomainType("0x0B0000FF")
DOMAIN_CREDENTIAL = spec.DomainType("0x53430001")
GROUP_ORDER = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001


def secret_key(validator):
    return int.from_bytes(sha256(validator.to_bytes(32, "little")).digest(), "little") % GROUP_ORDER


def public_key(validator):
    return bls.SkToPk(secret_key(validator))


def to_json(value):
    """As the Beacon API writes it."""
    if isinstance(value, Container):
        return {name: to_json(getattr(value, name)) for name in value.fields()}
    return str(int(value)) if isinstance(value, int) else "0x" + value.encode_bytes().hex()


def from_json(kind, value):
    if issubclass(kind, Container):
        return kind(**{name: from_json(field, value[name]) for name, field in kind.fields().items()})
    assert isinstance(value, str), "the Beacon API writes integers as strings"
    return kind(int(value)) if issubclass(kind, int) else kind.decode_bytes(bytes.fromhex(value[2:]))


def list_of(kind):
    return List[kind, 1 << 20]


def to_ssz(items):
    return list_of(type(items[0]))(*items).encode_bytes()


class BatchSealPreimage(Container):
    slot: Uint64
    committee_index: Uint64
    batcher: Uint64


class CredentialPreimage(Container):
    identity: spec.Bytes32
    issued_ms: Uint64


class Oracle:
    """One network's rules. It is told the constants; of the node it takes only what a chain would give."""

    def __init__(self, genesis, validators, committees, slots_per_epoch=1, committee_limit=16384):
        self.validators, self.committees, self.slots_per_epoch = validators, committees, slots_per_epoch
        self.fork_version = spec.Version(genesis["genesis_fork_version"])
        self.genesis_root = spec.Root(genesis["genesis_validators_root"])
        Bits = BitList[committee_limit]

        class BatcherPreimage(Container):
            slot: Uint64
            committee_index: Uint64
            aggregation_bits: Bits

        class CommitteeAggregate(Container):
            committee_index: Uint64
            aggregation_bits: Bits
            data: spec.AttestationData
            signature: spec.BLSSignature

        class BatchAttestation(Container):
            committee_index: Uint64
            aggregation_bits: Bits
            data: spec.AttestationData
            signature: spec.BLSSignature
            batcher: Uint64
            batch_seal: spec.BLSSignature
            batcher_signature: spec.BLSSignature

        class Attestation(Container):
            aggregation_bits: BitList[committee_limit * 64]
            data: spec.AttestationData
            signature: spec.BLSSignature
            committee_bits: BitVector[64]

        self.Bits, self.BatcherPreimage, self.BatchAttestation = Bits, BatcherPreimage, BatchAttestation
        self.CommitteeAggregate = CommitteeAggregate
        # With Ethereum's limit, the specs' own container must do.
        self.Attestation = spec.Attestation if committee_limit == spec.MAX_VALIDATORS_PER_COMMITTEE else Attestation

    @staticmethod
    def _development(purpose, number, variant=0):
        """The development chain, with seed 1, derives its shuffling seeds and block roots so."""
        numbers = (1).to_bytes(8, "little") + number.to_bytes(8, "little") + variant.to_bytes(4, "little")
        return spec.Bytes32(sha256(purpose + numbers).digest())

    def rival(self, data):
        """The chain's other value for the slot, where an epoch has one slot."""
        head = self._development(b"sealcast block", int(data.slot), 1)
        target = spec.Checkpoint(epoch=data.target.epoch, root=head)
        return spec.AttestationData(slot=data.slot, beacon_block_root=head, source=data.source, target=target)

    def committee(self, slot, index):
        epoch, offset = divmod(int(slot), self.slots_per_epoch)
        seed = self._development(b"sealcast shuffling", epoch)
        duty, duties = offset * self.committees + int(index), self.committees * self.slots_per_epoch
        return [int(member) for member in spec.compute_committee(range(self.validators), seed, duty, duties)]

    def root(self, container, domain):
        return spec.compute_signing_root(container, spec.compute_domain(domain, self.fork_version, self.genesis_root))

    def sign(self, validators, container, domain):
        root = self.root(container, domain)
        return bls.Aggregate([bls.Sign(secret_key(validator), root) for validator in validators])

    def single(self, data, index, validator):
        signature = self.sign([validator], data, spec.DOMAIN_BEACON_ATTESTER)
        return spec.SingleAttestation(committee_index=index, attester_index=validator, data=data, signature=signature)

    def seal(self, slot, index, members, batcher):
        return self.sign(members, BatchSealPreimage(slot=slot, committee_index=index, batcher=batcher), DOMAIN_BATCH_SEAL)

    def credential(self, validator: int, identity: bytes, issued_ms: int) -> bytes:
        return bytes(self.sign([validator], CredentialPreimage(identity=identity, issued_ms=issued_ms), DOMAIN_CREDENTIAL))

    def batch(self, data, index, members):
        """The first member is the batcher."""
        bits = self.Bits(*(validator in members for validator in self.committee(data.slot, index)))
        membership = self.BatcherPreimage(slot=data.slot, committee_index=index, aggregation_bits=bits)
        return self.BatchAttestation(
            committee_index=index,
            aggregation_bits=bits,
            data=data,
            signature=self.sign(members, data, spec.DOMAIN_BEACON_ATTESTER),
            batcher=members[0],
            batch_seal=self.seal(data.slot, index, members, members[0]),
            batcher_signature=self.sign(members[:1], membership, DOMAIN_BATCHER),
        )

    def voters(self, aggregate):
        """Who is in a `CommitteeAggregate` or an `Attestation`. Fails unless its signature is exactly theirs."""
        if "committee_bits" in aggregate.fields():
            indices = spec.get_committee_indices(aggregate.committee_bits)
        else:
            indices = [aggregate.committee_index]
        members = [member for index in indices for member in self.committee(aggregate.data.slot, index)]
        voters = [member for member, bit in zip(members, aggregate.aggregation_bits, strict=True) if bit]
        root = self.root(aggregate.data, spec.DOMAIN_BEACON_ATTESTER)
        assert bls.FastAggregateVerify([public_key(voter) for voter in voters], root, aggregate.signature)
        return set(voters)


def value(node, slot):
    return from_json(spec.AttestationData, node.data("/eth/v1/validator/attestation_data", slot=slot, committee_index=0))
