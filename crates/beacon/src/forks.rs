//! Which schedule of forks is the chain's, when the network file and the beacon nodes differ.
//!
//! The first beacon node that is synced decides, whatever the date that a fork had before, and also if it withdraws one.
//! But one that has never listed a fork may only have missed an upgrade, and then the blocks decide: the fork is the
//! chain's if only those who have it get blocks from its first slot on, and it was called off if only the one who lacks it
//! does. If both do, a fork that we have once had is kept, unless only a spare's block brought it. That one stays in
//! [contest](Contest), and the side that has lately got more blocks wins.
//!
//! A node that is far behind one on another fork is *left*, and the next decides. A rare block does not bring it back:
//! it must come to the other's fork, or get more blocks than it. A node's word stands for an epoch, so that a short failure
//! changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use tracing::{info, warn};
use types::{Epoch, Fork, ForkVersion, KNOWN_FORKS, Slot, Spec};

/// A node with no block for this many slots is left for any that has one, on whichever fork.
pub(crate) const FAR_BEHIND: u64 = 16;
/// One that was left for its schedule is believed again once it has got this many more blocks than the others.
const WELL_AHEAD: u64 = 4;

/// What a beacon node that is synced says.
pub(crate) struct Schedule {
    pub forks: Vec<Fork>,
    pub head_slot: Slot,
    /// Whether validators had stopped waiting for the running slot's block when it said so.
    pub is_last: bool,
}

impl Schedule {
    fn fork_at(&self, epoch: Epoch) -> Option<(Epoch, ForkVersion)> {
        self.forks.iter().rfind(|fork| fork.epoch <= epoch).map(|fork| (fork.epoch, fork.version))
    }
}

/// A fork that was taken only because a spare had the first block after its date.
struct Contest {
    start: Slot,
    /// How many forks come before it.
    at: usize,
    /// How many more blocks those who lack it have got than those who have it, up to [`WELL_AHEAD`] either way.
    lead: i64,
}

#[derive(Default)]
pub(crate) struct Schedules {
    /// By the beacon node's place in the list, with the slot in which it said so.
    synced: BTreeMap<usize, (Slot, Schedule)>,
    /// Every fork that each has ever listed.
    listed: BTreeSet<(usize, ForkVersion)>,
    /// Those that were left, each with how many more blocks than the others it has got lately.
    left: BTreeMap<usize, u64>,
    /// The most forks that we have had.
    most: usize,
    contest: Option<Contest>,
    has_decided: bool,
}

impl Schedules {
    /// Takes the word of a beacon node in slot `now`, and changes the forks of `spec` if need be.
    pub(crate) fn hear(&mut self, spec: &Spec, now: Slot, rank: usize, schedule: Schedule) {
        self.synced.retain(|_, (heard, _)| heard.0.abs_diff(now.0) <= spec.slots_per_epoch);
        self.listed.extend(schedule.forks.iter().map(|fork| (rank, fork.version)));
        self.count_block(rank, schedule.head_slot);
        self.count_for_contest(&schedule);
        self.synced.insert(rank, (now, schedule));
        let left = self.synced.keys().filter(|it| self.is_left(**it, spec.epoch_of(now)));
        self.left = left.map(|it| (*it, self.left.get(it).copied().unwrap_or(0))).collect();
        let ours = spec.forks.to_vec();
        self.most = self.most.max(ours.len());
        let chosen = self.choose(spec, now, &ours).to_vec();
        if let Some((first, (_, its))) = self.synced.first_key_value()
            && let Some(fork) = chosen.get(its.forks.len())
            && chosen.len() > self.most
            && !self.left.contains_key(first)
        {
            self.contest =
                Some(Contest { start: spec.first_slot(fork.epoch), at: its.forks.len(), lead: -1 });
        }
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

    /// Whether any beacon node has listed the fork that `spec` has in slot `now`.
    pub(crate) fn has_heard_of(&self, spec: &Spec, now: Slot) -> bool {
        self.listed.iter().any(|(_, version)| *version == spec.version_at(spec.epoch_of(now)))
    }

    fn count_block(&mut self, rank: usize, head: Slot) {
        let is_news_to = |rank: &usize| self.synced.get(rank).is_some_and(|(_, it)| it.head_slot < head);
        if let Some(lead) = self.left.get_mut(&rank) {
            *lead += u64::from(is_news_to(&rank));
        } else if self.synced.keys().filter(|it| !self.left.contains_key(it)).all(is_news_to) {
            self.left.values_mut().for_each(|lead| *lead = lead.saturating_sub(1));
        }
    }

    fn count_for_contest(&mut self, new: &Schedule) {
        let Some(Contest { start, at, lead }) = &mut self.contest else { return };
        let has_it = |node: &Schedule| node.forks.len() > *at;
        let mut same_side = self.synced.values().filter(|(_, it)| has_it(it) == has_it(new));
        if new.head_slot >= *start && same_side.all(|(_, it)| it.head_slot < new.head_slot) {
            let most = WELL_AHEAD as i64;
            *lead = (*lead + if has_it(new) { -1 } else { 1 }).clamp(-most, most);
        }
    }

    fn is_left(&self, rank: usize, epoch: Epoch) -> bool {
        let (heard, own) = &self.synced[&rank];
        let mut rivals = self.synced.values().filter(|(_, it)| it.fork_at(epoch) != own.fork_at(epoch));
        // Neither is blamed for blocks that have come since it was heard.
        let lead =
            |of: &Schedule, over: &Schedule, heard: Slot| of.head_slot.min(heard).since(over.head_slot);
        rivals.any(|(rival_heard, rival)| match self.left.get(&rank) {
            Some(blocks) => *blocks < WELL_AHEAD && lead(own, rival, *rival_heard) < Some(FAR_BEHIND),
            None => lead(rival, own, *heard) >= Some(FAR_BEHIND),
        })
    }

    fn is_withdrawn(&self, fork: &Fork) -> bool {
        self.synced.iter().any(|(rank, (_, schedule))| {
            self.listed.contains(&(*rank, fork.version))
                && schedule.forks.iter().all(|it| it.version != fork.version)
        })
    }

    fn choose<'a>(&'a self, spec: &Spec, now: Slot, ours: &'a [Fork]) -> &'a [Fork] {
        let believed = self.synced.iter().filter(|(rank, _)| !self.left.contains_key(rank));
        let mut synced = believed.map(|(_, (heard, schedule))| (*heard, schedule));
        let Some((first_heard, first)) = synced.next() else { return ours };
        let lacked = first.forks.len();
        let rival = synced.find(|(_, other)| other.forks.len() > lacked);
        let Some(fork) = rival.map_or(ours, |(_, rival)| &rival.forks).get(lacked) else {
            return &first.forks;
        };
        let start = spec.first_slot(fork.epoch);
        let has_passed = |node: &Schedule| node.head_slot >= start;
        // Of two, one always has a block a moment before the other.
        let has_missed = |heard: Slot, node: &Schedule| {
            !has_passed(node) && (now > start || heard == start && node.is_last)
        };
        let lead = self.contest.as_ref().filter(|it| (it.at, it.start) == (lacked, start)).map(|it| it.lead);
        match rival {
            None if has_passed(first) => &first.forks,
            Some((heard, rival)) if has_passed(first) && has_missed(heard, rival) => &first.forks,
            Some((_, rival)) if has_passed(rival) && has_missed(first_heard, first) => &rival.forks,
            _ if self.is_withdrawn(fork) => &first.forks,
            _ if lead > Some(0) => &first.forks,
            _ if ours.len() > lacked => ours,
            Some((_, rival)) if self.most > lacked && lead != Some(0) => &rival.forks,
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
        let word = |(rank, (epochs, head)): (usize, &(_, Epoch))| {
            (320 + slots * rank as u64, rank, *epochs, 32 * head)
        };
        learnt_from(ours, &Vec::from_iter(nodes.iter().enumerate().map(word)))
    }

    /// The same from words of `(slot, rank, epochs of its forks, slot of its head)`.
    fn learnt_from(ours: &[Epoch], words: &[(u64, usize, &[Epoch], u64)]) -> Vec<Epoch> {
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
        for &(now, rank, epochs, head) in words {
            all.hear(
                &spec,
                Slot(now),
                rank,
                Schedule { forks: forks(epochs), head_slot: Slot(head), is_last: false },
            );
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
    fn a_first_node_that_is_far_behind_on_another_fork_is_left_until_it_is_well_ahead() {
        for (firsts, spares) in [(&[0][..], &[0, 5][..]), (&[0, 5], &[0, 99]), (&[0, 5], &[0])] {
            let words =
                [(175, 0, firsts, 160), (175, 1, spares, 175), (176, 0, firsts, 160), (176, 1, spares, 176)];
            let later = [(177, 1, spares, 176), (177, 0, firsts, 177)];
            let words = [&words[..], &later].concat();
            assert_eq!([2, 4, 6].map(|count| learnt_from(firsts, &words[..count])), [firsts, spares, spares]);
            // The first then gets every block, and the spare every third. A fork that we have once had is kept.
            let both = (178..186).flat_map(|now| [(now, 1, spares, now / 3 * 3), (now, 0, firsts, now)]);
            assert_eq!(learnt_from(firsts, &[words, both.collect()].concat()), [0, 5]);
        }
    }

    #[test]
    fn a_first_node_is_not_left_for_the_blocks_that_came_while_it_was_away() {
        assert_eq!(learnt_from(&[0], &[(200, 0, &[0, 99], 200), (220, 1, &[0, 5], 220)]), [0, 99]);
    }

    #[test]
    fn a_fork_that_the_first_node_withdraws_is_dropped_unless_only_those_who_have_it_get_blocks() {
        let (with, without) = (&[0, 5][..], &[0][..]);
        let words = [(150, 0, with, 150), (150, 1, with, 150), (159, 0, without, 159), (161, 1, with, 161)];
        assert_eq!([3, 4].map(|count| learnt_from(with, &words[..count])), [without, with]);
        assert_eq!(learnt_from(with, &[words[0], words[1], (151, 1, without, 151)]), with);
    }

    #[test]
    fn a_fork_that_one_block_of_a_spare_has_brought_goes_to_the_side_with_more_blocks() {
        let (with, without) = (&[0, 5][..], &[0][..]);
        let heads = [(0, 159), (1, 160), (0, 161), (0, 162), (1, 163), (1, 164)];
        let words =
            heads.map(|(rank, head): (usize, u64)| (head.max(161), rank, [without, with][rank], head));
        let learnt = [2, 3, 4, 5, 6].map(|count| learnt_from(without, &words[..count]));
        assert_eq!(learnt, [with, with, without, without, with]);
    }

    #[test]
    fn a_spare_decides_once_the_first_has_been_silent_for_an_epoch() {
        let nodes: [(&[Epoch], Epoch); 2] = [(&[0, 30], 10), (&[0, 5], 10)];
        assert_eq!([32, 33].map(|slots| learnt_over(slots, &[0], &nodes)), [[0, 30], [0, 5]]);
    }
}
