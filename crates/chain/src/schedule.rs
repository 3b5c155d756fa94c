//! The roster changes that a running node knows of, from its network file.
//!
//! An epoch's roster is a function of the file alone. So nodes with the same file agree, however and whenever each
//! came by it, and a restart changes nothing.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use types::{Epoch, NodeId, ValidatorIndex};

use crate::{EpochInfo, Feed, Network, Registry, Roster, RosterChange};

/// See the [module](self).
pub struct RosterSchedule {
    network: Mutex<Arc<Network>>,
    last: Mutex<Option<Applied>>,
}

/// Kept so that epochs with no change share their pointers, as a feed's do.
struct Applied {
    changes: Vec<RosterChange>,
    before: EpochInfo,
    after: EpochInfo,
}

impl RosterSchedule {
    /// Starts from the file as it is now.
    pub fn new(network: Network) -> Self {
        Self { network: Mutex::new(Arc::new(network)), last: Mutex::default() }
    }

    /// The latest version of the file that was taken.
    pub fn network(&self) -> Arc<Network> {
        lock(&self.network).clone()
    }

    /// Takes a new version of the file, unless it differs in more than upgrades, additions and changes that are still to come.
    /// `begun` is the latest epoch that the node may have prepared. Returns the epochs of the changes that are new.
    pub fn update(&self, mut new: Network, begun: Epoch) -> Result<Vec<Epoch>, String> {
        let mut held = lock(&self.network);
        // Where the key table lies is each operator's own affair. Its digest is compared.
        new.registry.keys = held.registry.keys.clone();
        if (Network { changes: held.changes.clone(), upgrades: held.upgrades.clone(), ..new.clone() })
            != **held
        {
            return Err(
                "it differs from the running one in more than its [[change]] entries; put it back and \
                        give `sealcast network` --from-epoch, or restart every node on the new file"
                    .into(),
            );
        }
        // The held version may have been read while it was being copied, and so end within its last change.
        let is_last = |change| held.changes.last().is_some_and(|last| std::ptr::eq(last, change));
        let is_kept = |&epoch: &Epoch| {
            let mut new = of_epoch(&new, epoch).iter();
            of_epoch(&held, epoch).iter().all(|old| match new.next() {
                Some(new) => old == new || (is_last(old) && old.is_start_of(new)),
                None => is_last(old) && old.is_empty(),
            })
        };
        if let Some(lost) = epochs(&held).find(|epoch| *epoch <= begun && !is_kept(epoch)) {
            return Err(format!(
                "it alters or drops the change of epoch {lost}, which has taken effect here. If the other nodes run \
                 on this file, restart this node; if not, put that change back, and undo it by a later one"
            ));
        }
        let added = epochs(&new).filter(|&epoch| of_epoch(&new, epoch) != of_epoch(&held, epoch)).collect();
        *held = Arc::new(new);
        Ok(added)
    }

    /// Every operator that the feed's `registry`, its moves or any change gives the validator. Its keys are moved by hand, before or
    /// after a change takes effect, so they may be running at any of them.
    pub fn operators_of(
        &self,
        validator: ValidatorIndex,
        feed: &dyn Feed,
        registry: &Registry,
    ) -> Vec<Option<NodeId>> {
        let network = self.network();
        [registry.validators().operator(validator)]
            .into_iter()
            .chain(feed.moved_among(validator))
            .chain(moves_of(validator, &network.changes).map(Some))
            .collect()
    }

    /// The validator's operator in `epoch`, given the feed's `registry` for it.
    pub fn operator_in(
        &self,
        epoch: Epoch,
        validator: ValidatorIndex,
        registry: &Registry,
    ) -> Option<NodeId> {
        let network = self.network();
        let moved_to = moves_of(validator, RosterChange::in_force(&network.changes, epoch)).last();
        moved_to.or(registry.validators().operator(validator))
    }

    /// The roster in `epoch`, given the feed's `roster` for it.
    pub fn roster_in(&self, epoch: Epoch, roster: &Roster) -> Roster {
        let (network, mut roster) = (self.network(), roster.clone());
        RosterChange::in_force(&network.changes, epoch).iter().for_each(|it| it.apply_to(&mut roster));
        roster
    }

    /// What the feed says of `epoch`, with the changes that are in force by then.
    pub fn apply(&self, epoch: Epoch, info: EpochInfo) -> EpochInfo {
        let network = self.network();
        let changes = RosterChange::in_force(&network.changes, epoch);
        if changes.is_empty() {
            return info;
        }
        let mut last = lock(&self.last);
        let is_same = |last: &Applied| {
            last.changes == changes
                && Arc::ptr_eq(&last.before.roster, &info.roster)
                && Arc::ptr_eq(&last.before.registry, &info.registry)
        };
        let applied = last.take().filter(is_same).unwrap_or_else(|| Applied::new(changes, &info));
        let after = &last.insert(applied).after;
        EpochInfo { registry: after.registry.clone(), roster: after.roster.clone(), ..info }
    }
}

/// The nodes to which these changes give the validator, in order.
fn moves_of(validator: ValidatorIndex, changes: &[RosterChange]) -> impl Iterator<Item = NodeId> {
    let runs = changes.iter().flat_map(|change| &change.operators);
    runs.filter(move |run| validator.0.checked_sub(run.first.0).is_some_and(|nth| nth < run.count))
        .map(|run| run.node)
}

impl Applied {
    fn new(changes: &[RosterChange], before: &EpochInfo) -> Self {
        let mut after = before.clone();
        for change in changes {
            change.apply_to(Arc::make_mut(&mut after.roster));
            for run in &change.operators {
                for validator in (run.first.0..run.first.0 + run.count).map(ValidatorIndex) {
                    // Fails only for a validator that the feed does not have, which then needs no home.
                    let _ = Arc::make_mut(&mut after.registry).set_operator(validator, Some(run.node));
                }
            }
        }
        Self { changes: changes.to_vec(), before: before.clone(), after }
    }
}

/// Those that have changes, each once.
fn epochs(network: &Network) -> impl Iterator<Item = Epoch> {
    network.changes.chunk_by(|one, next| one.epoch == next.epoch).map(|changes| changes[0].epoch)
}

fn of_epoch(network: &Network, epoch: Epoch) -> &[RosterChange] {
    let in_force = RosterChange::in_force(&network.changes, epoch);
    &in_force[in_force.partition_point(|change| change.epoch < epoch)..]
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
