//! What a chain sends its nodes, and what each message does to registry and roster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64::MaybeQuoted;
use serde_utils::{quoted_u32, quoted_u64};
use tree_hash::Hash256;
use types::{
    AttestationData, Epoch, Homes, NodeId, PublicKeyBytes, SignatureBytes, Slot, Spec, ValidatorIndex,
};

use super::error::FeedError;
use crate::{Deposit, EpochInfo, PeerId, Roster, RosterNode};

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
    pub nodes: Vec<RosterNode>,
    /// New validators, numbered in this order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deposits: Vec<Joiner>,
    /// Validators that get another operator, and so another home.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moves: Vec<Move>,
    /// Validators whose votes get another weight.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stakes: Vec<StakeChange>,
    /// Validators that vote no more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exits: Vec<quoted_u32::Quoted<ValidatorIndex>>,
}

/// A new validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Joiner {
    /// Its key.
    pub pubkey: PublicKeyBytes,
    /// As in a [`Deposit`].
    pub proof_of_possession: SignatureBytes,
    /// The node that runs it, if the chain records that.
    #[serde(default)]
    pub operator: Option<PeerId>,
    /// As in a [`Deposit`].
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
        !self.nodes.is_empty() || self.changes_registry()
    }

    fn changes_registry(&self) -> bool {
        !(self.deposits.is_empty()
            && self.moves.is_empty()
            && self.stakes.is_empty()
            && self.exits.is_empty())
    }

    /// The epoch that this makes of the one before. What it does not change is shared.
    pub(super) fn applied_to(&self, spec: &Spec, before: &EpochInfo) -> Result<EpochInfo, FeedError> {
        let mut info = EpochInfo { seed: self.seed, ..before.clone() };
        for node in &self.nodes {
            node.check().map_err(|problem| invalid("nodes", problem))?;
            Arc::make_mut(&mut info.roster).upsert(node.clone());
        }
        if !self.nodes.is_empty() && info.roster.active().next().is_none() {
            return Err(invalid("nodes", "no node would be left"));
        }
        if !self.nodes.is_empty() {
            info.roster.check().map_err(|problem| invalid("nodes", problem))?;
        }
        if !self.changes_registry() {
            return Ok(info);
        }
        let registry = Arc::make_mut(&mut info.registry);
        let deposit = |it: &Joiner| Deposit {
            pubkey: it.pubkey,
            proof_of_possession: it.proof_of_possession,
            stake: it.stake,
        };
        let keys = Deposit::check_all(&self.deposits.iter().map(deposit).collect::<Vec<_>>());
        let keys = keys.map_err(|(at, error)| invalid(&format!("deposits[{at}]"), error))?;
        for (at, (key, joiner)) in keys.into_iter().zip(&self.deposits).enumerate() {
            let added = registry.add(key, operator(spec, &info.roster, joiner.operator)?, self.epoch);
            let weighed =
                added.and_then(|new| joiner.stake.map_or(Ok(()), |it| registry.set_stake(new, it.value)));
            weighed.map_err(|error| invalid(&format!("deposits[{at}]"), error))?;
        }
        for change in &self.moves {
            let moved =
                registry.set_operator(change.validator, operator(spec, &info.roster, change.operator)?);
            moved.map_err(|error| invalid("moves", error))?;
        }
        for change in &self.stakes {
            registry.set_stake(change.validator, change.stake).map_err(|error| invalid("stakes", error))?;
        }
        for validator in self.exits.iter().map(|it| it.value) {
            let exit = registry.validators().lifetime(validator).end.min(self.epoch);
            registry.exit(validator, exit).map_err(|error| invalid("exits", error))?;
        }
        let active = registry.validators().active_in(self.epoch).len() as u64;
        let duties = spec.slots_per_epoch * u64::from(spec.committees_per_slot);
        if active == 0 || active.div_ceil(duties) > spec.largest_committee().into() {
            let problem =
                format!("{active} validators would make the {duties} committees empty or too large");
            return Err(invalid("deposits and exits", problem));
        }
        Ok(info)
    }
}

fn operator(spec: &Spec, roster: &Roster, identity: Option<PeerId>) -> Result<Option<NodeId>, FeedError> {
    let Some(identity) = identity else { return Ok(None) };
    if spec.homes == Homes::Index {
        return Err(invalid("operator", "this network's homes are by index; leave it out"));
    }
    let unknown = || invalid("operator", format!("{identity} is not on the roster; add it under `nodes`"));
    roster.id_of(&identity).map(Some).ok_or_else(unknown)
}

pub(super) fn invalid(field: &str, problem: impl std::fmt::Display) -> FeedError {
    FeedError::Invalid(format!("{field}: {problem}"))
}
