//! The chain's constants and forks, as a stock validator client checks them against its own.

use axum::extract::State;
use axum::response::Response;
use serde_json::{Map, Value, json};
use types::{Deadlines, Domain, Epoch, ForkVersion, Spec};

use super::beacon::from_state;
use super::error::{ApiError, ApiResult};
use super::format::{FORKS_BEFORE_ELECTRA, data};
use super::quoted::quoted;
use super::state::Api;

/// Constants of blocks, states, deposits and sync committees, of which this node has none. Some clients do not use a node
/// without them, so they are given as on Ethereum's mainnet.
const UNUSED: &[(&str, u64)] = &[
    ("MIN_GENESIS_ACTIVE_VALIDATOR_COUNT", 16_384),
    ("MIN_GENESIS_TIME", 1_606_824_000),
    ("GENESIS_DELAY", 604_800),
    ("SECONDS_PER_ETH1_BLOCK", 14),
    ("ETH1_FOLLOW_DISTANCE", 2048),
    ("EPOCHS_PER_ETH1_VOTING_PERIOD", 64),
    ("MIN_VALIDATOR_WITHDRAWABILITY_DELAY", 256),
    ("SHARD_COMMITTEE_PERIOD", 256),
    ("INACTIVITY_SCORE_BIAS", 4),
    ("INACTIVITY_SCORE_RECOVERY_RATE", 16),
    ("EJECTION_BALANCE", 16_000_000_000),
    ("MIN_PER_EPOCH_CHURN_LIMIT", 4),
    ("CHURN_LIMIT_QUOTIENT", 1 << 16),
    ("SLOTS_PER_HISTORICAL_ROOT", 8192),
    ("EPOCHS_PER_HISTORICAL_VECTOR", 1 << 16),
    ("EPOCHS_PER_SLASHINGS_VECTOR", 8192),
    ("HISTORICAL_ROOTS_LIMIT", 1 << 24),
    ("VALIDATOR_REGISTRY_LIMIT", 1 << 40),
    ("MAX_PROPOSER_SLASHINGS", 16),
    ("MAX_ATTESTER_SLASHINGS", 2),
    ("MAX_ATTESTATIONS", 128),
    ("MAX_DEPOSITS", 16),
    ("MAX_VOLUNTARY_EXITS", 16),
    ("EPOCHS_PER_SYNC_COMMITTEE_PERIOD", 256),
    ("SYNC_COMMITTEE_SIZE", 512),
    ("BYTES_PER_LOGS_BLOOM", 256),
    ("MAX_EXTRA_DATA_BYTES", 32),
    ("MAX_TRANSACTIONS_PER_PAYLOAD", 1 << 20),
    ("MAX_BYTES_PER_TRANSACTION", 1 << 30),
    ("MAX_WITHDRAWALS_PER_PAYLOAD", 16),
    ("MAX_BLS_TO_EXECUTION_CHANGES", 16),
    ("MAX_BLOB_COMMITMENTS_PER_BLOCK", 4096),
    ("FIELD_ELEMENTS_PER_BLOB", 4096),
    ("MAX_DEPOSIT_REQUESTS_PER_PAYLOAD", 8192),
    ("MAX_WITHDRAWAL_REQUESTS_PER_PAYLOAD", 16),
    ("MAX_CONSOLIDATION_REQUESTS_PER_PAYLOAD", 2),
    ("MAX_ATTESTATIONS_ELECTRA", 8),
    ("MAX_ATTESTER_SLASHINGS_ELECTRA", 1),
];

/// Validators join by a network file or a feed, so there is no deposit contract, and no chain that it is on.
const NO_CONTRACT: &str = "0x0000000000000000000000000000000000000000";
const NO_CHAIN: &str = "0";

pub(super) async fn spec(State(api): State<Api>) -> Response {
    let spec = api.spec();
    let acted_on = [
        ("SLOT_DURATION_MS", spec.slot_ms),
        ("SLOTS_PER_EPOCH", spec.slots_per_epoch),
        ("MAX_COMMITTEES_PER_SLOT", spec.max_committees_per_slot() as u64),
        ("MAX_VALIDATORS_PER_COMMITTEE", spec.max_validators_per_committee.into()),
    ];
    let seconds = spec.slot_ms.is_multiple_of(1000).then_some(("SECONDS_PER_SLOT", spec.slot_ms / 1000));
    let numbers = acted_on.into_iter().chain(seconds).chain(UNUSED.iter().copied());
    let mut constants: Map<_, _> = numbers.map(|(name, value)| (name.into(), json!(quoted(value)))).collect();

    let domains = [
        ("DOMAIN_BEACON_ATTESTER", Domain::BeaconAttester),
        ("DOMAIN_BEACON_PROPOSER", Domain::BeaconProposer),
        ("DOMAIN_RANDAO", Domain::Randao),
        ("DOMAIN_DEPOSIT", Domain::Deposit),
        ("DOMAIN_VOLUNTARY_EXIT", Domain::VoluntaryExit),
        ("DOMAIN_SELECTION_PROOF", Domain::SelectionProof),
        ("DOMAIN_AGGREGATE_AND_PROOF", Domain::AggregateAndProof),
        ("DOMAIN_BATCH_SEAL", Domain::BatchSeal),
        ("DOMAIN_BATCHER", Domain::Batcher),
    ];
    constants.extend(domains.map(|(name, domain)| (name.into(), json!(format!("{:#010x}", domain as u32)))));

    let texts = [
        ("PRESET_BASE", "mainnet"),
        ("DEPOSIT_CONTRACT_ADDRESS", NO_CONTRACT),
        ("DEPOSIT_CHAIN_ID", NO_CHAIN),
        ("DEPOSIT_NETWORK_ID", NO_CHAIN),
    ];
    constants.extend(texts.map(|(name, text)| (name.into(), json!(text))));

    // A client expects an epoch for each fork. Up to Electra they are active from genesis, and change nothing.
    constants.insert("GENESIS_FORK_VERSION".into(), json!(spec.fork_version));
    let implied = |epoch| move |name: &str| (name.to_owned(), epoch, spec.fork_version);
    let listed = spec.forks.to_vec().into_iter().map(|fork| (fork.name, fork.epoch, fork.version));
    let implied = FORKS_BEFORE_ELECTRA
        .into_iter()
        .chain(["electra"])
        .map(implied(0))
        .chain(["fulu"].map(implied(Epoch::MAX)));
    for (name, epoch, version) in implied.chain(listed) {
        constants.insert(format!("{}_FORK_VERSION", name.to_uppercase()), json!(version));
        constants.insert(format!("{}_FORK_EPOCH", name.to_uppercase()), json!(quoted(epoch)));
    }
    // A stock client takes its timers from these.
    for fork in spec.forks.to_vec().iter().filter(|fork| !fork.deadlines.are_thirds()) {
        let Deadlines { attestation_due_bps, aggregate_due_bps } = fork.deadlines;
        for (name, bps) in [("ATTESTATION", attestation_due_bps), ("AGGREGATE", aggregate_due_bps)] {
            constants.insert(format!("{name}_DUE_BPS_{}", fork.name.to_uppercase()), json!(bps.to_string()));
        }
    }
    data(constants)
}

pub(super) async fn fork_schedule(State(api): State<Api>) -> ApiResult {
    // A client may ask only once, and would then sign under a fork that has ended.
    if api.node.beacon_chain().is_some_and(|chain| !chain.feed.knows_forks()) {
        return Err(ApiError::unavailable(
            "no beacon node has told of the chain's forks yet; ask again later",
        ));
    }
    Ok(data(Vec::from_iter(schedule(api.spec()).into_iter().map(|(_, fork)| fork))))
}

pub(super) async fn fork(State(api): State<Api>) -> Response {
    let current = schedule(api.spec()).into_iter().rfind(|(epoch, _)| *epoch <= api.epoch());
    from_state(current.map(|(_, fork)| fork))
}

pub(super) async fn deposit_contract() -> Response {
    data(json!({ "chain_id": NO_CHAIN, "address": NO_CONTRACT }))
}

/// Genesis and each fork, with its epoch.
fn schedule(spec: &Spec) -> Vec<(Epoch, Value)> {
    let mut previous = spec.fork_version;
    let describe = |(epoch, version): (Epoch, ForkVersion)| {
        let previous = std::mem::replace(&mut previous, version);
        (epoch, json!({ "previous_version": previous, "current_version": version, "epoch": quoted(epoch) }))
    };
    let forks = spec.forks.to_vec().into_iter().map(|fork| (fork.epoch, fork.version));
    [(0, spec.fork_version)].into_iter().chain(forks).map(describe).collect()
}
