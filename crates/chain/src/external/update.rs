//! What a chain sends its nodes.

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64::MaybeQuoted;
use serde_utils::{quoted_u32, quoted_u64};
use sha2::{Digest, Sha256};
use tree_hash::Hash256;
use types::{AttestationData, Epoch, PublicKeyBytes, SignatureBytes, Slot, ValidatorIndex};

use crate::{Extensions, NodeRecord, PeerId, Upgrade};

/// One epoch, as the chain has decided it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochUpdate {
    /// Which epoch. Its changes take effect at its first slot.
    #[serde(with = "quoted_u64")]
    pub epoch: Epoch,
    /// The seed that its committees are shuffled with.
    pub seed: Hash256,
    /// How many earlier epochs had changes. By this a node knows that it has missed none.
    #[serde(with = "quoted_u64")]
    pub changes_before: u64,
    /// Nodes that join, leave or move: each replaces the entry with its identity, or is added at the end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeRecord>,
    /// New validators, numbered in this order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deposits: Vec<Joiner>,
    /// Validators that get another operator, and so another home.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moves: Vec<Move>,
    /// Homes that operators have stated, each a line of `sealcast keys state-home`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub homes: Vec<String>,
    /// Validators whose votes get another weight.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stakes: Vec<StakeChange>,
    /// Validators that vote no more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exits: Vec<quoted_u32::Quoted<ValidatorIndex>>,
    /// An upgrade at this epoch or any later one. It replaces one that has not begun before this epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade: Option<Upgrade>,
    /// What a later release adds.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

/// A new validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Joiner {
    /// Its key.
    pub pubkey: PublicKeyBytes,
    /// As in a [`Deposit`](crate::Deposit).
    pub proof_of_possession: SignatureBytes,
    /// The node that runs it, if the chain records that.
    #[serde(default)]
    pub operator: Option<PeerId>,
    /// As in a [`Deposit`](crate::Deposit).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stake: Option<MaybeQuoted<u64>>,
}

/// A validator's new stake.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StakeChange {
    /// Whose.
    #[serde(with = "quoted_u32")]
    pub validator: ValidatorIndex,
    /// All that it has from now on.
    #[serde(with = "quoted_u64")]
    pub stake: u64,
}

/// A validator's new operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// Who moves.
    #[serde(with = "quoted_u32")]
    pub validator: ValidatorIndex,
    /// To which node; none for a home by index.
    pub operator: Option<PeerId>,
}

/// A slot has begun, and the chain knows these values for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlotUpdate {
    /// Which slot.
    #[serde(with = "quoted_u64")]
    pub slot: Slot,
    /// The preferred one first. Values given earlier stay known, behind these.
    #[serde(default)]
    pub values: Vec<AttestationData>,
}

impl EpochUpdate {
    /// Whether it says more than its seed.
    pub fn has_changes(&self) -> bool {
        !(self.nodes.is_empty()
            && self.deposits.is_empty()
            && self.moves.is_empty()
            && self.homes.is_empty()
            && self.stakes.is_empty()
            && self.exits.is_empty()
            && self.upgrade.is_none()
            && self.extensions.is_empty())
    }

    /// How many of its parts could be left out by themselves.
    pub(super) fn refusable_parts(&self) -> usize {
        self.nodes.len()
            + self.moves.len()
            + self.homes.len()
            + self.deposits.iter().filter(|it| it.operator.is_some()).count()
    }

    /// The same however its JSON was laid out.
    pub(super) fn digest(&self) -> Hash256 {
        Hash256::new(Sha256::digest(serde_json::to_vec(self).unwrap_or_default()).into())
    }
}
