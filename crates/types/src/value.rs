//! What a vote says: Ethereum's `AttestationData`, or 32 bytes of a chain's own.
//!
//! Both forms share one type and one SSZ encoding, so whatever carries or stores a vote takes either. They differ in
//! their JSON, their [root](AttestationData::root) and their [signing domain](crate::Domain::of_vote).

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64::{self, MaybeQuoted};
use ssz_derive::{Decode, Encode};
use tree_hash::{Hash256, TreeHash};
use tree_hash_derive::TreeHash;

use crate::progressive::hash_pair;
use crate::{Epoch, Slot};

/// The `index` of a chain's own value. No fork of Ethereum allows it.
const OWN_INDEX: u64 = u64::MAX;

/// An epoch and the block at its start.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode, TreeHash,
)]
pub struct Checkpoint {
    /// The epoch.
    #[serde(with = "quoted_u64")]
    pub epoch: Epoch,
    /// The block's root.
    pub root: Hash256,
}

/// A value: what a vote says. In a chain's [own](Self::own), only `slot` and `beacon_block_root` mean anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode, TreeHash)]
#[serde(into = "Json", try_from = "Json")]
pub struct AttestationData {
    /// The slot voted in.
    pub slot: Slot,
    /// Not a committee, so that all committees sign the same bytes: 0 in Electra, and the payload's status from Gloas on.
    pub index: u64,
    /// The head voted for.
    pub beacon_block_root: Hash256,
    /// The latest justified checkpoint.
    pub source: Checkpoint,
    /// The checkpoint of this epoch.
    pub target: Checkpoint,
}

impl AttestationData {
    /// A chain's own value. It has no source or target, and so no surround rule.
    pub fn own(slot: Slot, value: Hash256) -> Self {
        Self { slot, index: OWN_INDEX, beacon_block_root: value, ..Self::default() }
    }

    /// The 32 bytes, if this is a chain's own value.
    pub fn own_value(&self) -> Option<Hash256> {
        (*self == Self::own(self.slot, self.beacon_block_root)).then_some(self.beacon_block_root)
    }

    /// Whether this is a chain's own value.
    pub fn is_own(&self) -> bool {
        self.own_value().is_some()
    }

    /// What names it and is signed: its tree hash, or for a chain's own value that of the container `(slot, value)`.
    pub fn root(&self) -> Hash256 {
        match self.own_value() {
            Some(value) => hash_pair(&self.slot.tree_hash_root(), &value),
            None => self.tree_hash_root(),
        }
    }
}

/// `slot`, and either `value` or all the others.
#[derive(Default, Serialize, Deserialize)]
#[serde(expecting = "an AttestationData, or a slot and a value")]
struct Json {
    #[serde(with = "quoted_u64")]
    slot: Slot,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Hash256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<MaybeQuoted<u64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    beacon_block_root: Option<Hash256>,
    #[serde(skip_serializing_if = "Option::is_none")]
    source: Option<Checkpoint>,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<Checkpoint>,
}

impl From<AttestationData> for Json {
    fn from(data: AttestationData) -> Self {
        let AttestationData { slot, index, beacon_block_root, source, target } = data;
        match data.own_value() {
            value @ Some(_) => Json { slot, value, ..Json::default() },
            None => Json {
                slot,
                value: None,
                index: Some(MaybeQuoted { value: index }),
                beacon_block_root: Some(beacon_block_root),
                source: Some(source),
                target: Some(target),
            },
        }
    }
}

impl TryFrom<Json> for AttestationData {
    type Error = &'static str;

    fn try_from(json: Json) -> Result<Self, Self::Error> {
        match json {
            Json {
                slot,
                value: Some(value),
                index: None,
                beacon_block_root: None,
                source: None,
                target: None,
            } => Ok(Self::own(slot, value)),
            Json { value: Some(_), .. } => Err("a chain's own `value` goes with `slot` and no other field"),
            Json { slot, value: None, index, beacon_block_root, source, target } => Ok(Self {
                slot,
                index: index.ok_or("missing field `index`")?.value,
                beacon_block_root: beacon_block_root.ok_or("missing field `beacon_block_root`")?,
                source: source.ok_or("missing field `source`")?,
                target: target.ok_or("missing field `target`")?,
            }),
        }
    }
}
