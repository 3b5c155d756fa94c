//! A network's constants, and what follows from them alone: slots, epochs and signing roots.

use std::time::Duration;

use alloy_primitives::FixedBytes;
use serde::{Deserialize, Serialize};
use tree_hash::{Hash256, TreeHash};

use crate::progressive::hash_pair;
use crate::{
    AttestationData, BatchSealPreimage, Bitlist, Deadlines, Epoch, ForkVersion, Forks, Slot, ValidatorIndex,
};

/// Seats are numbered in 16 bits, so no network can have a larger committee, whatever its SSZ limit.
pub const MAX_COMMITTEE_SIZE: u32 = u16::MAX as u32 - 1;

/// The `[chain]` table of a network file. All nodes of a network must agree on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spec {
    /// When slot 0 begins, in Unix seconds.
    pub genesis_time: u64,
    /// Part of every signing domain, so that a signature counts on one chain only.
    pub genesis_validators_root: Hash256,
    /// The fork version that is signed under, until the first of `forks`.
    pub fork_version: ForkVersion,
    /// The length of a slot.
    pub slot_ms: u64,
    /// Every validator votes once in this many slots.
    pub slots_per_epoch: u64,
    /// How many committees each slot has. A beacon chain has fewer while it has few validators.
    pub committees_per_slot: u32,
    /// The SSZ limit of a committee's bitlist.
    pub max_validators_per_committee: u32,
    /// What gives a validator its home.
    #[serde(default)]
    pub homes: Homes,
    /// Where heads, seeds and changes come from.
    #[serde(default)]
    pub feed: FeedKind,
    /// The forks after genesis.
    #[serde(default, rename = "fork", skip_serializing_if = "Forks::is_empty")]
    pub forks: Forks,
}

/// Where a node learns what the chain has decided. It is in the network file so that no operator can leave real
/// keys voting for the development chain by mistake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FeedKind {
    /// The built-in chain without blocks.
    #[default]
    Development,
    /// A real chain pushes to each node's API.
    External,
    /// Each node follows beacon nodes of an Ethereum chain.
    Beacon,
}

/// What gives a validator its home row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Homes {
    /// The registry records each validator's operator.
    #[default]
    Operator,
    /// It does not, and ranges of validator indices stand in.
    Index,
}

/// What a signature is for. One made under one domain never verifies under another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum Domain {
    /// A block.
    BeaconProposer = 0x0000_0000,
    /// A validator's wishes, for block builders.
    ApplicationBuilder = 0x0000_0001,
    /// A vote.
    BeaconAttester = 0x0100_0000,
    /// A proposer's share of the chain's randomness.
    Randao = 0x0200_0000,
    /// A deposit, which Sealcast never signs.
    Deposit = 0x0300_0000,
    /// A validator's exit.
    VoluntaryExit = 0x0400_0000,
    /// The proof that a validator is chosen to aggregate.
    SelectionProof = 0x0500_0000,
    /// An aggregate that is handed to a beacon chain.
    AggregateAndProof = 0x0600_0000,
    /// A sync committee's vote for a block.
    SyncCommittee = 0x0700_0000,
    /// The proof that a member of a sync committee is chosen to aggregate.
    SyncCommitteeSelectionProof = 0x0800_0000,
    /// A sync committee's aggregate.
    ContributionAndProof = 0x0900_0000,
    /// A seal. See also [`Self::BEACON_BUILDER`].
    BatchSeal = 0x0B00_0000,
    /// A proposer's request to a block builder.
    BuilderRequestAuth = 0x0B00_0001,
    /// A batch's membership.
    Batcher = 0x0B00_00FF,
    /// A vote on whether a block's payload came in time.
    PtcAttester = 0x0C00_0000,
    /// A proposer's fee recipient and gas limit.
    ProposerPreferences = 0x0D00_0000,
    /// A node's credential. The last bit marks an application's domain, which no consensus message may have.
    Credential = 0x5343_0001,
    /// A stated home. It is an application's domain too.
    Home = 0x5348_0001,
    /// A vote for a chain's own value. It is an application's domain too.
    OwnValue = 0x5356_0001,
}

impl Domain {
    /// A payload's envelope, or a builder's bid. Gloas gives them the number that EIP-8243's draft gives to seals.
    ///
    /// Still, neither can pass for a seal. The right child of their tree is a mask of a few bits, and that of a seal's is a
    /// hash, so equal roots would break SHA-256. That holds only while no root is signed on a client's word.
    pub const BEACON_BUILDER: Self = Self::BatchSeal;

    /// That of a vote for `data`.
    pub fn of_vote(data: &AttestationData) -> Self {
        if data.is_own() { Self::OwnValue } else { Self::BeaconAttester }
    }

    /// This domain on the chain and fork that `other` is of.
    pub fn beside(self, mut other: Hash256) -> Hash256 {
        other[..4].copy_from_slice(&(self as u32).to_be_bytes());
        other
    }
}

impl Spec {
    /// Larchmont's constants: everyone votes in every 4-second slot. Genesis is left at zero.
    pub fn larchmont() -> Self {
        Self {
            genesis_time: 0,
            genesis_validators_root: Hash256::ZERO,
            fork_version: FixedBytes([0x05, 0, 0, 0]),
            slot_ms: 4000,
            slots_per_epoch: 1,
            committees_per_slot: 64,
            max_validators_per_committee: 16_384,
            homes: Homes::Operator,
            feed: FeedKind::Development,
            forks: Forks::default(),
        }
    }

    /// Ethereum's constants, with the committee count that it gives this many active validators.
    pub fn ethereum(validators: u32) -> Self {
        Self {
            slot_ms: 12_000,
            slots_per_epoch: 32,
            committees_per_slot: (validators / 32 / 128).clamp(1, 64),
            max_validators_per_committee: 2048,
            homes: Homes::Index,
            ..Self::larchmont()
        }
    }

    /// The size of an on-chain attestation's `committee_bits`: Ethereum's 64, unless this network has more,
    /// or is a beacon chain with a limit of its own.
    pub fn max_committees_per_slot(&self) -> usize {
        match self.feed {
            FeedKind::Beacon => self.committees_per_slot as usize,
            FeedKind::Development | FeedKind::External => self.committees_per_slot.max(64) as usize,
        }
    }

    /// The most members that a committee may have: the chain's limit, or [`MAX_COMMITTEE_SIZE`] if that is lower.
    pub fn largest_committee(&self) -> u32 {
        self.max_validators_per_committee.min(MAX_COMMITTEE_SIZE)
    }

    /// The epoch that `slot` is in.
    pub fn epoch_of(&self, slot: Slot) -> Epoch {
        slot.0 / self.slots_per_epoch
    }

    /// The first slot of `epoch`.
    pub fn first_slot(&self, epoch: Epoch) -> Slot {
        Slot(epoch.saturating_mul(self.slots_per_epoch))
    }

    /// The length of a slot.
    pub fn slot_duration(&self) -> Duration {
        Duration::from_millis(self.slot_ms)
    }

    /// When `slot` begins, as time since the Unix epoch.
    pub fn slot_start(&self, slot: Slot) -> Duration {
        Duration::from_secs(self.genesis_time)
            .saturating_add(Duration::from_millis(slot.0.saturating_mul(self.slot_ms)))
    }

    /// The deadlines of `slot`, by its fork.
    pub fn deadlines(&self, slot: Slot) -> Deadlines {
        self.forks.at(self.epoch_of(slot)).map_or(Deadlines::THIRDS, |fork| fork.deadlines)
    }

    /// When the votes of `slot` are due, as time since the Unix epoch.
    pub fn votes_due(&self, slot: Slot) -> Duration {
        self.slot_start(slot).saturating_add(self.deadlines(slot).votes(self.slot_duration()))
    }

    /// When the aggregates of `slot` are due, as time since the Unix epoch.
    pub fn aggregates_due(&self, slot: Slot) -> Duration {
        self.slot_start(slot).saturating_add(self.deadlines(slot).aggregates(self.slot_duration()))
    }

    /// The slot at this time since the Unix epoch; `None` before genesis.
    pub fn slot_at(&self, unix_time: Duration) -> Option<Slot> {
        let since_genesis = unix_time.checked_sub(Duration::from_secs(self.genesis_time))?;
        u64::try_from(since_genesis.as_millis() / u128::from(self.slot_ms)).ok().map(Slot)
    }

    /// The fork version that is signed under in `epoch`.
    pub fn version_at(&self, epoch: Epoch) -> ForkVersion {
        self.forks.at(epoch).map_or(self.fork_version, |fork| fork.version)
    }

    /// The Beacon API's name for the fork of `slot`. A chain that lists no forks has Electra's rules.
    pub fn fork_name(&self, slot: Slot) -> String {
        self.forks.at(self.epoch_of(slot)).map_or_else(|| "electra".into(), |fork| fork.name)
    }

    /// Whether `slot` is in Gloas, or in a fork after it.
    pub fn has_gloas(&self, slot: Slot) -> bool {
        self.forks.has_begun("gloas", self.epoch_of(slot))
    }

    /// Fails, with the rule, unless the fork of a value's slot allows its `index`, or it is a chain's own value.
    pub fn check_index(&self, data: &AttestationData) -> Result<(), &'static str> {
        match data.index {
            0 => Ok(()),
            _ if data.is_own() && self.feed == FeedKind::Beacon => {
                Err("a beacon chain has no values of its own")
            }
            _ if data.is_own() => Ok(()),
            _ if !self.has_gloas(data.slot) => Err("it must be 0 until the chain's Gloas fork"),
            1 => Ok(()),
            _ => Err("it must be 0, or 1 if the block's payload is present"),
        }
    }

    /// The consensus spec's `get_domain`.
    pub fn domain(&self, domain: Domain, epoch: Epoch) -> Hash256 {
        compute_domain(domain, self.version_at(epoch), &self.genesis_validators_root)
    }

    /// The consensus spec's `compute_signing_root`, for an object with this tree hash.
    pub fn signing_root(&self, object_root: Hash256, domain: Domain, epoch: Epoch) -> Hash256 {
        hash_pair(&object_root, &self.domain(domain, epoch))
    }

    /// The epoch that a vote for `data` counts in, and under whose fork it is signed.
    pub fn target_of(&self, data: &AttestationData) -> Epoch {
        if data.is_own() { self.epoch_of(data.slot) } else { data.target.epoch }
    }

    /// What a vote for `data` signs.
    pub fn vote_root(&self, data: &AttestationData) -> Hash256 {
        self.signing_root(data.root(), Domain::of_vote(data), self.target_of(data))
    }

    /// The same, under the fork that its sender has `told`, under ours, and then under those of a beacon node that has missed
    /// the last fork or has one that was put off.
    pub fn vote_roots_of_near_forks(
        &self,
        data: &AttestationData,
        told: Option<ForkVersion>,
    ) -> Vec<Hash256> {
        let began = self.forks.at(self.target_of(data)).map_or(0, |fork| fork.epoch);
        let later = self.forks.ever().into_iter().filter(|it| it.epoch > began).map(|it| it.version);
        let (begun, mut roots) = ([began, began.saturating_sub(1)].map(|it| self.version_at(it)), Vec::new());
        for version in told.into_iter().chain(begun).chain(later) {
            let domain = compute_domain(Domain::of_vote(data), version, &self.genesis_validators_root);
            let root = hash_pair(&data.root(), &domain);
            if !roots.contains(&root) {
                roots.push(root);
            }
        }
        roots
    }

    /// What a seal signs: EIP-8243's `BatchSealPreimage`.
    pub fn seal_root(&self, slot: Slot, committee: u32, batcher: ValidatorIndex) -> Hash256 {
        let preimage = BatchSealPreimage { slot, committee_index: committee.into(), batcher: batcher.into() };
        self.signing_root(preimage.tree_hash_root(), Domain::BatchSeal, self.epoch_of(slot))
    }

    /// What a batcher signs: EIP-8243's `BatcherPreimage`, of slot, committee and members.
    pub fn membership_root(&self, slot: Slot, committee: u32, members: &Bitlist) -> Hash256 {
        let duty = hash_pair(&slot.tree_hash_root(), &u64::from(committee).tree_hash_root());
        let members = hash_pair(&members.root(self.max_validators_per_committee as usize), &Hash256::ZERO);
        self.signing_root(hash_pair(&duty, &members), Domain::Batcher, self.epoch_of(slot))
    }

    /// What a voluntary exit with this tree hash signs: by EIP-7044, always under Capella's version.
    pub fn exit_root(&self, exit: Hash256) -> Hash256 {
        let capella = self.forks.to_vec().into_iter().find(|fork| fork.name == "capella");
        let version = capella.map_or(self.fork_version, |fork| fork.version);
        hash_pair(&exit, &compute_domain(Domain::VoluntaryExit, version, &self.genesis_validators_root))
    }

    /// What a message to block builders signs. Its domain has genesis's version and no chain's root.
    pub fn builder_api_root(&self, message: Hash256, domain: Domain) -> Hash256 {
        hash_pair(&message, &compute_domain(domain, self.fork_version, &Hash256::ZERO))
    }

    /// What a credential for the node with this Ed25519 key signs. Its domain has genesis's version, so it outlasts forks.
    pub fn credential_root(&self, identity: &Hash256, issued_ms: u64) -> Hash256 {
        let domain = compute_domain(Domain::Credential, self.fork_version, &self.genesis_validators_root);
        hash_pair(&hash_pair(identity, &issued_ms.tree_hash_root()), &domain)
    }

    /// What a stated home with this hash signs. It outlasts forks too.
    pub fn home_root(&self, statement: &Hash256) -> Hash256 {
        hash_pair(statement, &compute_domain(Domain::Home, self.fork_version, &self.genesis_validators_root))
    }

    /// What a selection proof signs.
    pub fn selection_root(&self, slot: Slot) -> Hash256 {
        self.signing_root(slot.tree_hash_root(), Domain::SelectionProof, self.epoch_of(slot))
    }
}

fn compute_domain(domain: Domain, version: ForkVersion, genesis_validators_root: &Hash256) -> Hash256 {
    let fork_data_root = hash_pair(&Hash256::right_padding_from(&version.0), genesis_validators_root);
    let mut bytes = Hash256::ZERO;
    bytes[4..].copy_from_slice(&fork_data_root[..28]);
    domain.beside(bytes)
}
