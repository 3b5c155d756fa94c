//! The containers that are signed for a client alone, as the consensus specs and the builder specs define them.

use super::message::Type::{
    self, Bitvector, Boolean, ByteList, ByteVector, Container, ProgressiveBytes, ProgressiveContainer,
    ProgressiveList, Uint64, Uint256,
};

const ADDRESS: Type = ByteVector(20);
const ROOT: Type = ByteVector(32);
const KEY: Type = ByteVector(48);
const SIGNATURE: Type = ByteVector(96);

pub(super) const BLOCK_HEADER: Type = Container(&[
    ("slot", Uint64),
    ("proposer_index", Uint64),
    ("parent_root", ROOT),
    ("state_root", ROOT),
    ("body_root", ROOT),
]);
pub(super) const SYNC_SELECTION: Type = Container(&[("slot", Uint64), ("subcommittee_index", Uint64)]);
const CONTRIBUTION: Type = Container(&[
    ("slot", Uint64),
    ("beacon_block_root", ROOT),
    ("subcommittee_index", Uint64),
    ("aggregation_bits", Bitvector),
    ("signature", SIGNATURE),
]);
pub(super) const CONTRIBUTION_AND_PROOF: Type = Container(&[
    ("aggregator_index", Uint64),
    ("contribution", CONTRIBUTION),
    ("selection_proof", SIGNATURE),
]);
pub(super) const REGISTRATION: Type =
    Container(&[("fee_recipient", ADDRESS), ("gas_limit", Uint64), ("timestamp", Uint64), ("pubkey", KEY)]);
pub(super) const EXIT: Type = Container(&[("epoch", Uint64), ("validator_index", Uint64)]);

// The rest came with Gloas.

pub(super) const PAYLOAD_ATTESTATION: Type = Container(&[
    ("beacon_block_root", ROOT),
    ("slot", Uint64),
    ("payload_present", Boolean),
    ("blob_data_available", Boolean),
]);
pub(super) const PROPOSER_PREFERENCES: Type = Container(&[
    ("dependent_root", ROOT),
    ("proposal_slot", Uint64),
    ("validator_index", Uint64),
    ("fee_recipient", ADDRESS),
    ("target_gas_limit", Uint64),
]);
pub(super) const BUILDER_REQUEST_AUTH: Type = Container(&[("data", ByteList(4096)), ("slot", Uint64)]);
pub(super) const ENVELOPE: Type = ProgressiveContainer(&[
    ("payload", PAYLOAD),
    ("execution_requests", EXECUTION_REQUESTS),
    ("builder_index", Uint64),
    ("beacon_block_root", ROOT),
    ("parent_beacon_block_root", ROOT),
]);
const PAYLOAD: Type = ProgressiveContainer(&[
    ("parent_hash", ROOT),
    ("fee_recipient", ADDRESS),
    ("state_root", ROOT),
    ("receipts_root", ROOT),
    ("logs_bloom", ByteVector(256)),
    ("prev_randao", ROOT),
    ("block_number", Uint64),
    ("gas_limit", Uint64),
    ("gas_used", Uint64),
    ("timestamp", Uint64),
    ("extra_data", ByteList(32)),
    ("base_fee_per_gas", Uint256),
    ("block_hash", ROOT),
    ("transactions", ProgressiveList(&ProgressiveBytes)),
    ("withdrawals", ProgressiveList(&WITHDRAWAL)),
    ("blob_gas_used", Uint64),
    ("excess_blob_gas", Uint64),
    ("block_access_list", ProgressiveBytes),
    ("slot_number", Uint64),
]);
const WITHDRAWAL: Type =
    Container(&[("index", Uint64), ("validator_index", Uint64), ("address", ADDRESS), ("amount", Uint64)]);
const EXECUTION_REQUESTS: Type = ProgressiveContainer(&[
    ("deposits", ProgressiveList(&DEPOSIT_REQUEST)),
    ("withdrawals", ProgressiveList(&WITHDRAWAL_REQUEST)),
    ("consolidations", ProgressiveList(&CONSOLIDATION_REQUEST)),
    ("builder_deposits", ProgressiveList(&BUILDER_DEPOSIT_REQUEST)),
    ("builder_exits", ProgressiveList(&BUILDER_EXIT_REQUEST)),
]);
const DEPOSIT_REQUEST: Type = Container(&[
    ("pubkey", KEY),
    ("withdrawal_credentials", ROOT),
    ("amount", Uint64),
    ("signature", SIGNATURE),
    ("index", Uint64),
]);
const WITHDRAWAL_REQUEST: Type =
    Container(&[("source_address", ADDRESS), ("validator_pubkey", KEY), ("amount", Uint64)]);
const CONSOLIDATION_REQUEST: Type =
    Container(&[("source_address", ADDRESS), ("source_pubkey", KEY), ("target_pubkey", KEY)]);
const BUILDER_DEPOSIT_REQUEST: Type = Container(&[
    ("pubkey", KEY),
    ("withdrawal_credentials", ROOT),
    ("amount", Uint64),
    ("signature", SIGNATURE),
]);
const BUILDER_EXIT_REQUEST: Type = Container(&[("source_address", ADDRESS), ("pubkey", KEY)]);
