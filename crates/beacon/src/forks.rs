//! Which schedule of forks is the chain's, when the network file and the beacon nodes differ.
//!
//! The first beacon node that is synced decides, whatever the date that a fork had before. But one that lacks a fork
//! may only have missed an upgrade, and then the blocks decide: the fork is the chain's if only those who have it get
//! blocks from its first slot on, and it was called off if only the one who lacks it does. If both do, a fork that
//! we have once had is kept. A node's word stands for an epoch, so that a short failure changes nothing.

use std::collections::BTreeMap;

use tracing::{info, warn};
use types::{Fork, KNOWN_FORKS, Slot, Spec};

/// What a beacon node that is synced says.
pub(crate) struct Schedule {
    pub forks: Vec<Fork>,
    pub head_slot: Slot,
}

#[derive(Default)]
pub(crate) struct Schedules {
    /// By the beacon node's place in the list, with the slot in which it said so.
    synced: BTreeMap<usize, (Slot, Schedule)>,
    /// The most forks that we have had.
    most: usize,
    has_decided: bool,
}

impl Schedules {
    /// Takes the word of a beacon node in slot `now`, and changes the forks of `spec` if need be.
    pub(crate) fn hear(&mut self, spec: &Spec, now: Slot, rank: usize, schedule: Schedule) {
        self.synced.retain(|_, (heard, _)| heard.0.abs_diff(now.0) <= spec.slots_per_epoch);
        self.synced.insert(rank, (now, schedule));
        let ours = spec.forks.to_vec();
        self.most = self.most.max(ours.len());
        let chosen = self.choose(spec, now, &ours).to_vec();
        if std::mem::replace(&mut self.has_decided, true) && chosen == ours {
            return;
        }
        for fork in chosen.iter().filter(|fork| !ours.contains(fork)) {
            info!(fork = fork.name, epoch = fork.epoch, "the chain has scheduled a fork");
        }
        for fork in ours.iter().skip(chosen.len()) {
            warn!(fork = fork.name, epoch = fork.epoch, "the chain has gone on without this fork");
        }
        if let Some(last) = chosen.last().filter(|fork| !KNOWN_FORKS.contains(&&*fork.name)) {
            warn!(
                fork = last.name,
                epoch = last.epoch,
                "this fork is newer than this version of Sealcast; upgrade before it"
            );
        }
        spec.forks.replace(chosen);
    }

    fn choose<'a>(&'a self, spec: &Spec, now: Slot, ours: &'a [Fork]) -> &'a [Fork] {
        let mut synced = self.synced.values().map(|(_, schedule)| schedule);
        let Some(first) = synced.next() else { return ours };
        let lacked = first.forks.len();
        let rival = synced.find(|other| other.forks.len() > lacked);
        let Some(fork) = rival.map_or(ours, |rival| &rival.forks).get(lacked) else { return &first.forks };
        let start = spec.first_slot(fork.epoch);
        let has_passed = |node: &Schedule| node.head_slot >= start;
        // Of two, one always has a block a moment before the other.
        match rival {
            None if has_passed(first) => &first.forks,
            Some(rival) if now > start && has_passed(first) != has_passed(rival) => {
                if has_passed(first) {
                    &first.forks
                } else {
                    &rival.forks
                }
            }
            _ if ours.len() > lacked => ours,
            Some(rival) if self.most > lacked => &rival.forks,
            _ => &first.forks,
        }
    }
}

#[cfg(test)]
mod tests {
    use types::Epoch;

    use super::*;

    /// The epochs of our forks in epoch 10, after hearing of each beacon node's and the epoch of its head.
    fn learnt(ours: &[Epoch], nodes: &[(&[Epoch], Epoch)]) -> Vec<Epoch> {
        learnt_over(0, ours, nodes)
    }

    /// The same, if each is heard this many slots after the one before.
    fn learnt_over(slots: u64, ours: &[Epoch], nodes: &[(&[Epoch], Epoch)]) -> Vec<Epoch> {
        let forks = |epochs: &[Epoch]| {
            let fork = |(at, &epoch)| Fork {
                name: "fulu".into(),
                epoch,
                version: [at, 0, 0, 0].into(),
                deadlines: <_>::default(),
            };
            Vec::from_iter((0..).zip(epochs).map(fork))
        };
        let (spec, mut all) = (Spec { forks: forks(ours).into(), ..Spec::ethereum(1) }, Schedules::default());
        for (rank, (epochs, head)) in nodes.iter().enumerate() {
            let schedule = Schedule { forks: forks(epochs), head_slot: spec.first_slot(*head) };
            all.hear(&spec, spec.first_slot(10) + slots * rank as u64, rank, schedule);
        }
        spec.forks.to_vec().iter().map(|fork| fork.epoch).collect()
    }

    #[test]
    fn the_first_synced_node_adds_and_moves_forks_and_a_spare_does_not() {
        assert_eq!(learnt(&[0], &[(&[0, 20], 10)]), [0, 20]);
        assert_eq!(learnt(&[0], &[(&[0, 5], 10)]), [0, 5]);
        assert_eq!(learnt(&[0, 20], &[(&[0, 30], 10)]), [0, 30]);
        assert_eq!(learnt(&[0, 5], &[(&[0, 30], 10), (&[0, 5], 10)]), [0, 30]);
        assert_eq!(learnt(&[0], &[(&[0], 10), (&[0, 5], 10)]), [0]);
    }

    #[test]
    fn blocks_tell_a_missed_upgrade_from_a_fork_that_was_called_off() {
        assert_eq!(learnt(&[0, 20], &[(&[0], 10)]), [0, 20]);
        assert_eq!(learnt(&[0, 5], &[(&[0], 4)]), [0, 5]);
        assert_eq!(learnt(&[0], &[(&[0], 4), (&[0, 5], 10)]), [0, 5]);
        assert_eq!(learnt(&[0, 5], &[(&[0], 10)]), [0]);
        assert_eq!(learnt(&[0, 5], &[(&[0], 10), (&[0, 5], 4)]), [0]);
    }

    #[test]
    fn a_node_that_missed_an_upgrade_and_has_blocks_of_its_own_does_not_win_by_answering_first() {
        assert_eq!(learnt(&[0, 5], &[(&[0], 10), (&[0, 5], 10)]), [0, 5]);
    }

    #[test]
    fn a_spare_decides_once_the_first_has_been_silent_for_an_epoch() {
        let nodes: [(&[Epoch], Epoch); 2] = [(&[0, 30], 10), (&[0, 5], 10)];
        assert_eq!([32, 33].map(|slots| learnt_over(slots, &[0], &nodes)), [[0, 30], [0, 5]]);
    }
}
