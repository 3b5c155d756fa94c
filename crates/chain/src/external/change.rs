//! What an epoch does to registry and roster. It is checked once, and from then on kept without its proofs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bls::PublicKey;
use serde::{Deserialize, Serialize};
use tree_hash::Hash256;
use types::{Epoch, Homes, NodeId, Spec, ValidatorIndex};

use super::error::{FeedError, invalid};
use super::premises::{Genesis, Premises};
use super::update::{EpochUpdate, Joiner, Move, StakeChange};
use crate::listing::NO_NODE_LEFT;
use crate::stated::{self, Statement};
use crate::upgrade::check_wire;
use crate::{
    Deposit, EpochInfo, Extensions, NodeRecord, PeerId, Registry, RegistryError, Roster, RosterNode, Upgrade,
};

/// A part of an epoch that was left out. The rest took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Refused {
    /// Where it was, such as `nodes[3]`.
    pub field: String,
    /// Why.
    pub message: String,
}

/// The part of an [`EpochUpdate`] that was taken.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Change {
    pub(super) epoch: Epoch,
    seed: Hash256,
    /// Of the update, by which a repeat is known.
    pub(super) digest: Hash256,
    validators_before: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    nodes: Vec<RosterNode>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    deposits: Vec<DepositRun>,
    /// Those of the deposits.
    #[serde(skip)]
    pub(super) keys: Vec<PublicKey>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    moves: Vec<Move>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    homes: Vec<Statement>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stakes: Vec<StakeChange>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    exits: Vec<ValidatorIndex>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) upgrade: Option<Upgrade>,
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    extensions: Extensions,
    #[serde(default, skip_serializing_if = "Premises::is_empty")]
    premises: Premises,
}

/// Consecutive deposits that differ only in their keys.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DepositRun {
    count: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    operator: Option<PeerId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stake: Option<u64>,
}

/// Each moved validator, with its operators before and after the move.
pub(super) type Moved = Vec<(ValidatorIndex, [Option<NodeId>; 2])>;

/// An update that has been found to fit, and what it leads to.
pub(super) struct Checked {
    pub(super) change: Change,
    pub(super) after: EpochInfo,
    pub(super) moved: Moved,
    pub(super) refused: Vec<Refused>,
}

/// An update's records and operators, parted into those that the roster takes and those that it does not.
pub(super) struct Sifted {
    nodes: Vec<RosterNode>,
    deposits: Vec<DepositRun>,
    moves: Vec<Move>,
    homes: Vec<Statement>,
    pub(super) refused: Vec<Refused>,
    /// The refused records that some other roster would take.
    well_formed: Vec<RosterNode>,
    /// The operators that it does not list.
    left_out: BTreeSet<PeerId>,
}

impl Sifted {
    pub(super) fn new(
        update: &EpochUpdate,
        spec: &Spec,
        EpochInfo { registry, roster: before, .. }: &EpochInfo,
    ) -> Self {
        let (nodes, bad_nodes) = NodeRecord::sift(&update.nodes, before, spec);
        let well_formed = Vec::from_iter(bad_nodes.keys().filter_map(|at| update.nodes[*at].entry(spec)));
        let refusal = |(at, message)| Refused { field: format!("nodes[{at}]"), message };
        let mut refused = Vec::from_iter(bad_nodes.into_iter().map(refusal));
        let mut roster = before.clone();
        upsert(&mut roster, &nodes);
        let mut left_out = BTreeSet::new();
        // The chain may believe that a node whose record was refused is listed.
        let mut is_listed = |list: &str, at: usize, identity: Option<PeerId>| {
            let unknown = identity.filter(|it| spec.homes != Homes::Index && roster.id_of(it).is_none());
            let refusal = |it| Refused { field: format!("{list}[{at}].operator"), message: unlisted(it) };
            refused.extend(unknown.map(refusal));
            left_out.extend(unknown);
            unknown.is_none()
        };

        let mut deposits = Vec::<DepositRun>::new();
        for (at, joiner) in update.deposits.iter().enumerate() {
            let operator = joiner.operator.filter(|_| is_listed("deposits", at, joiner.operator));
            let stake = joiner.stake.map(|it| it.value);
            match deposits.last_mut() {
                Some(run) if (run.operator, run.stake) == (operator, stake) => run.count += 1,
                _ => deposits.push(DepositRun { count: 1, operator, stake }),
            }
        }
        let moves = update.moves.iter().enumerate().filter(|(at, it)| is_listed("moves", *at, it.operator));
        let moves = moves.map(|(_, it)| it.clone()).collect();
        let (homes, bad_homes) =
            stated::sift(&update.homes, &Vec::from_iter(before.statements()), registry, spec);
        refused.extend(
            bad_homes.into_iter().map(|(at, message)| Refused { field: format!("homes[{at}]"), message }),
        );
        let homes = homes.into_iter().map(|(_, statement)| statement).collect();
        Self { nodes, deposits, moves, homes, refused, well_formed, left_out }
    }
}

impl Change {
    /// Checks all of an update, on top of the epoch `before`. That takes a millisecond for each deposit.
    pub(super) fn check(
        update: &EpochUpdate,
        digest: Hash256,
        spec: &Spec,
        genesis: &Genesis,
        before: &EpochInfo,
    ) -> Result<Checked, FeedError> {
        update.upgrade.map_or(Ok(()), |upgrade| check_upgrade(upgrade, update.epoch))?;
        let Sifted { nodes, deposits, moves, homes, refused, well_formed, left_out } =
            Sifted::new(update, spec, before);
        let change = Change {
            premises: Premises::new(genesis, &nodes, &well_formed, left_out),
            epoch: update.epoch,
            seed: update.seed,
            digest,
            validators_before: before.registry.count(),
            nodes,
            deposits,
            keys: proven_keys(&update.deposits)?,
            moves,
            homes,
            stakes: update.stakes.clone(),
            exits: update.exits.iter().map(|it| it.value).collect(),
            upgrade: update.upgrade,
            extensions: update.extensions.clone(),
        };
        let mut after = before.clone();
        let moved = change.apply(spec, &mut after, Registry::check_new)?;
        if !(change.keys.is_empty() && change.exits.is_empty()) {
            check_committees(spec, change.epoch, &after.registry)?;
        }
        Ok(Checked { change, after, moved, refused })
    }

    /// Makes a saved change again. It fails, perhaps halfway, only if the network file has been edited since.
    pub(super) fn replay(
        &self,
        spec: &Spec,
        genesis: &Genesis,
        info: &mut EpochInfo,
    ) -> Result<Moved, FeedError> {
        if info.registry.count() != self.validators_before {
            return Err(invalid(
                "deposits",
                format!("they came after {} validators", self.validators_before),
            ));
        }
        if !self.premises.hold_under(genesis, &self.nodes) {
            return Err(invalid(
                "nodes",
                "they and the operators were checked against other [[node]] entries",
            ));
        }
        let has_a_node = |info: &EpochInfo| info.roster.active().next().is_some();
        let had_a_node = has_a_node(info);
        let moved = self.apply(spec, info, |_, _| Ok(()))?;
        if had_a_node && !has_a_node(info) { Err(invalid("nodes", NO_NODE_LEFT)) } else { Ok(moved) }
    }

    /// How many of its update's [refusable parts](EpochUpdate::refusable_parts) it has.
    pub(super) fn parts_taken(&self) -> usize {
        let with_operator = self.deposits.iter().filter(|run| run.operator.is_some());
        self.nodes.len()
            + self.moves.len()
            + self.homes.len()
            + with_operator.map(|run| run.count).sum::<usize>()
    }

    /// Whether it lacks a record that some other roster would take.
    pub(super) fn left_out_a_node(&self) -> bool {
        self.premises.has_refused_records()
    }

    pub(super) fn apply_to_roster(&self, roster: &mut Arc<Roster>) {
        upsert(roster, &self.nodes);
        if !self.homes.is_empty() {
            Arc::make_mut(roster).add_statements(&self.homes);
        }
    }

    /// What it does not change stays shared, and what nobody shares is changed in place.
    fn apply(
        &self,
        spec: &Spec,
        info: &mut EpochInfo,
        check_key: impl Fn(&Registry, &PublicKey) -> Result<(), RegistryError>,
    ) -> Result<Moved, FeedError> {
        let EpochInfo { seed, registry, roster, .. } = info;
        *seed = self.seed;
        self.apply_to_roster(roster);
        let mut keys = self.keys.iter().enumerate();
        for run in &self.deposits {
            let (registry, operator) = (Arc::make_mut(registry), operator(spec, roster, run.operator)?);
            for (at, key) in keys.by_ref().take(run.count) {
                let bad = |error| invalid(&format!("deposits[{at}]"), error);
                check_key(registry, key).map_err(bad)?;
                let validator = registry.add_checked(*key, operator, self.epoch);
                run.stake.map_or(Ok(()), |stake| registry.set_stake(validator, stake)).map_err(bad)?;
            }
        }
        let mut moved = Moved::new();
        for &Move { validator, operator: to } in &self.moves {
            let sides = [registry.validators().operator(validator), operator(spec, roster, to)?];
            Arc::make_mut(registry)
                .set_operator(validator, sides[1])
                .map_err(|error| invalid("moves", error))?;
            moved.push((validator, sides));
        }
        for &StakeChange { validator, stake } in &self.stakes {
            Arc::make_mut(registry).set_stake(validator, stake).map_err(|error| invalid("stakes", error))?;
        }
        for &validator in &self.exits {
            let exit = registry.validators().lifetime(validator).end.min(self.epoch);
            Arc::make_mut(registry).exit(validator, exit).map_err(|error| invalid("exits", error))?;
        }
        Ok(moved)
    }
}

fn upsert(roster: &mut Arc<Roster>, nodes: &[RosterNode]) {
    nodes.iter().for_each(|node| _ = Arc::make_mut(roster).upsert(node.clone()));
}

fn proven_keys(joiners: &[Joiner]) -> Result<Vec<PublicKey>, FeedError> {
    let deposit = |it: &Joiner| Deposit {
        pubkey: it.pubkey,
        proof_of_possession: it.proof_of_possession,
        stake: it.stake,
    };
    let keys = Deposit::check_all(&Vec::from_iter(joiners.iter().map(deposit)));
    let keys = keys.map_err(|(at, error)| invalid(&format!("deposits[{at}]"), error))?;
    Ok(keys.iter().map(|it| *it.key()).collect())
}

fn check_upgrade(upgrade: Upgrade, named_in: Epoch) -> Result<(), FeedError> {
    if upgrade.epoch < named_in {
        return Err(invalid("upgrade.epoch", format!("it must be {named_in} or later")));
    }
    check_wire(upgrade.wire).map_err(|problem| invalid("upgrade", problem))
}

fn check_committees(spec: &Spec, epoch: Epoch, registry: &Registry) -> Result<(), FeedError> {
    let active = registry.validators().active_in(epoch).len() as u64;
    let duties = spec.slots_per_epoch * u64::from(spec.committees_per_slot);
    if active == 0 || active.div_ceil(duties) > spec.largest_committee().into() {
        let problem = format!("{active} validators would make the {duties} committees empty or too large");
        return Err(invalid("deposits and exits", problem));
    }
    Ok(())
}

fn operator(spec: &Spec, roster: &Roster, identity: Option<PeerId>) -> Result<Option<NodeId>, FeedError> {
    let Some(identity) = identity else { return Ok(None) };
    if spec.homes == Homes::Index {
        return Err(invalid("operator", "this network's homes are by index; leave it out"));
    }
    roster.id_of(&identity).map(Some).ok_or_else(|| invalid("operator", unlisted(identity)))
}

fn unlisted(identity: PeerId) -> String {
    format!("{identity} is not on the roster; add it under `nodes`")
}
