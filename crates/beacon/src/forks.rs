//! Which schedule of forks is the chain's, when the network file and the beacon nodes differ.
//!
//! One schedule is *expected*: that of the first beacon node that is synced, whatever date a fork had before, and also if it
//! withdraws one. But a node that has never listed an expected fork may only have missed an upgrade, so that fork stays.
//!
//! The expected schedule holds unless blocks speak against it. Two schedules *part* in the first slot that they give different
//! forks, and from there each slot with a block counts for one of them: for the expected one if that has a block, and else for
//! its rival. The rival holds while most of the recent slots that count are its own.
//!
//! A fork that no synced node has can show no blocks. If it never had one, it is *in doubt* until a rival has. The rival's schedule
//! holds meanwhile, since votes under it beat none, and a client that has a better beacon node goes first.
//!
//! A node's word stands for an epoch, so that a short failure changes nothing. The blocks that it got unwatched, before our start
//! or during its outage, are *recalled* from its head's ancestors.

use std::collections::{BTreeMap, BTreeSet};

use tracing::{info, warn};
use types::{Fork, ForkVersion, Hash256, KNOWN_FORKS, Slot, Spec};

/// The slots whose blocks count. So a side whose blocks have ended loses within 16.
const LATELY: u64 = 30;

/// For so long after a start, a fork of an earlier epoch is not doubted: the node that has its blocks may be about to answer.
const SLOTS_TO_HEAR_ALL: u64 = 4;

/// What a beacon node that is synced says.
pub(crate) struct Schedule {
    pub forks: Vec<Fork>,
    pub head_slot: Slot,
    /// Whether validators had stopped waiting for the running slot's block when it said so.
    pub is_last: bool,
}

/// A beacon node's last word, and the slot in which it was given.
struct Word {
    schedule: Schedule,
    heard: Slot,
    /// Lately, the slots of its heads and those for which it has told whether it had a block.
    blocks: BTreeSet<Slot>,
    watched: BTreeSet<Slot>,
    /// The slots of their ancestors, and when those were last asked for.
    recalled: BTreeSet<Slot>,
    recalled_in: Option<Slot>,
    /// The oldest that was then found, and its parent.
    recalled_to: Option<(Slot, Hash256)>,
}

impl Word {
    /// Whether it has kept up since `start`, and may be about to get a block of the running slot.
    fn awaits_block(&self, start: Slot, now: Slot) -> bool {
        let Schedule { head_slot, is_last, .. } = self.schedule;
        start.max(head_slot.saturating_add(1)) == now && !(is_last && self.heard == now)
    }

    /// Whether its blocks from `start` on speak against the schedule of `other`.
    fn outdoes(&self, other: &Word, start: Slot, now: Slot) -> bool {
        // Of two, one always has a block a moment before the other.
        let is_open = self.awaits_block(start, now) || other.awaits_block(start, now);
        let counts = |slot: &&Slot| **slot >= start && is_recent(**slot, now) && !(is_open && **slot == now);
        // It may have got blocks while it was away, but none after its head.
        let is_fair = |slot: &&Slot| other.watched.contains(slot) || **slot > other.schedule.head_slot;
        // Our past does not count before the other's has been asked for.
        let is_even = other.recalled_in.is_some() || other.first_unwatched(start, now).is_none();
        let own = if is_even { &self.blocks | &self.recalled } else { self.blocks.clone() };
        let others = &other.blocks | &other.recalled;
        own.difference(&others).filter(counts).filter(is_fair).count() > others.iter().filter(counts).count()
    }

    /// Among the recent slots from `start` on that have ended.
    fn first_unwatched(&self, start: Slot, now: Slot) -> Option<Slot> {
        Slot::range(start.max(now.saturating_sub(LATELY - 1))..now).find(|slot| !self.watched.contains(slot))
    }

    fn lists(&self, fork: &Fork) -> bool {
        self.schedule.forks.iter().any(|it| it.version == fork.version)
    }
}

fn is_recent(slot: Slot, now: Slot) -> bool {
    now.since(slot).is_some_and(|age| age < LATELY)
}

fn lately_since(first: Slot, now: Slot) -> impl Iterator<Item = Slot> {
    first.clamp(now.saturating_sub(LATELY), now).through(now)
}

/// Two chains that came to one version at different dates are still two chains.
pub(crate) fn is_same(a: &Fork, b: &Fork) -> bool {
    (a.epoch, a.version) == (b.epoch, b.version)
}

/// The slot in which two schedules have parted by `now`. Not every node lists the oldest forks alike, so that is after the last that they share.
fn parting(spec: &Spec, now: Slot, a: &[Fork], b: &[Fork]) -> Option<Slot> {
    let first_own = |own: &[Fork], other: &[Fork]| {
        let begun = own.iter().rev().filter(|fork| fork.epoch <= spec.epoch_of(now));
        let later = begun.take_while(|fork| !other.iter().any(|it| is_same(it, fork)));
        later.last().map(|fork| spec.first_slot(fork.epoch))
    };
    first_own(a, b).into_iter().chain(first_own(b, a)).min()
}

#[derive(Default)]
pub(crate) struct Schedules {
    /// By the beacon node's place in the list.
    synced: BTreeMap<usize, Word>,
    /// Every fork that each has ever listed.
    listed: BTreeSet<(usize, ForkVersion)>,
    /// The forks under which any has ever had a block.
    with_blocks: BTreeSet<ForkVersion>,
    /// The slot in which a node was first heard.
    began: Option<Slot>,
    /// None until then.
    expected: Option<Vec<Fork>>,
    doubted: Option<Fork>,
}

impl Schedules {
    /// Takes the word of a beacon node in slot `now`, and changes the forks of `spec` if need be.
    pub(crate) fn hear(&mut self, spec: &Spec, now: Slot, rank: usize, schedule: Schedule) {
        self.synced.retain(|_, word| word.heard.0.abs_diff(now.0) <= spec.slots_per_epoch);
        let reached = schedule.forks.iter().filter(|fork| fork.epoch <= spec.epoch_of(schedule.head_slot));
        self.with_blocks.extend(reached.map(|fork| fork.version));
        self.began = Some(self.began.map_or(now, |began| began.min(now)));
        self.note(now, rank, schedule);
        let ours = spec.forks.to_vec();
        let before = self.expected.as_ref().unwrap_or(&ours).clone();
        let expected = self.expect(&before);
        let (chosen, doubted) = self.choose(spec, now, &expected);
        let chosen = chosen.to_vec();
        self.doubted = doubted.cloned();
        // A spare decides only while the first is away, and leaves it no fork to be suspected of having missed.
        let kept = if self.synced.contains_key(&0) { expected } else { before };
        if self.expected.replace(kept).is_some() && chosen == ours {
            return;
        }
        for fork in chosen.iter().filter(|fork| !ours.contains(fork)) {
            info!(fork = fork.name, epoch = fork.epoch, "the chain has scheduled a fork");
        }
        for fork in ours.iter().skip(chosen.len()).filter(|_| self.doubted.is_none()) {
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

    /// Notes a node's first word, so that blocks can be recalled before it decides anything. False if it has one already.
    pub(crate) fn introduce(&mut self, now: Slot, rank: usize, schedule: Schedule) -> bool {
        let is_first = !self.has_word_of(rank);
        if is_first {
            self.note(now, rank, schedule);
        }
        is_first
    }

    pub(crate) fn has_word_of(&self, rank: usize) -> bool {
        self.synced.contains_key(&rank)
    }

    /// The nodes that have a rival, and whose unwatched blocks have never been asked for.
    pub(crate) fn never_recalled(&self, spec: &Spec, now: Slot) -> Vec<usize> {
        let never = self.synced.iter().filter(|(_, word)| word.recalled_in.is_none()).map(|(rank, _)| *rank);
        never.filter(|rank| self.to_recall(spec, now, *rank).is_some()).collect()
    }

    /// Whether any beacon node has listed the fork that `spec` has in slot `now`.
    pub(crate) fn has_heard_of(&self, spec: &Spec, now: Slot) -> bool {
        self.listed.iter().any(|(_, version)| *version == spec.version_at(spec.epoch_of(now)))
    }

    /// The nodes whose word stands.
    pub(crate) fn count(&self) -> usize {
        self.synced.len()
    }

    /// The fork that is left out only for want of a block that shows whether the chain has it.
    pub(crate) fn doubted(&self) -> Option<&Fork> {
        self.doubted.as_ref()
    }

    /// The nodes whose schedules have parted from that of `spec`, under which no block has come since.
    pub(crate) fn unrefuted(&self, spec: &Spec, now: Slot) -> Vec<usize> {
        let ours = spec.forks.to_vec();
        let parted = |word: &Word| parting(spec, now, &ours, &word.schedule.forks);
        let backers = self.synced.values().filter(|word| parted(word).is_none());
        let last_block = backers.map(|word| word.schedule.head_slot).max();
        self.synced.iter().filter(|(_, word)| parted(word) > last_block).map(|(rank, _)| *rank).collect()
    }

    /// The slot back to which this node's blocks should be recalled if it has a rival, and the block to begin with unless
    /// that is its head. A try that found none is the last in its slot.
    pub(crate) fn to_recall(&self, spec: &Spec, now: Slot, rank: usize) -> Option<(Slot, Option<Hash256>)> {
        let word = self
            .synced
            .get(&rank)
            .filter(|word| word.recalled_in != Some(now) || word.recalled_to.is_some())?;
        let parted = |other: &Word| parting(spec, now, &word.schedule.forks, &other.schedule.forks);
        let first = word.first_unwatched(self.synced.values().filter_map(parted).min()?, now)?;
        let unbroken = word.recalled_to.filter(|(oldest, _)| word.first_unwatched(*oldest, now).is_none());
        Some((first, unbroken.map(|(_, parent)| parent)))
    }

    /// Takes the slots that were found, the latest first, and the last one's parent. They count from the next word on.
    pub(crate) fn recall(&mut self, now: Slot, rank: usize, blocks: &[Slot], parent: Option<Hash256>) {
        let Some(word) = self.synced.get_mut(&rank) else { return };
        (word.recalled_in, word.recalled_to) = (Some(now), blocks.last().copied().zip(parent));
        word.recalled.extend(blocks);
        word.watched.extend(blocks.last().into_iter().flat_map(|oldest| lately_since(*oldest, now)));
    }

    fn note(&mut self, now: Slot, rank: usize, mut schedule: Schedule) {
        self.listed.extend(schedule.forks.iter().map(|fork| (rank, fork.version)));
        let before = self.synced.remove(&rank).filter(|word| word.schedule.forks == schedule.forks);
        // A turn can move the time at which votes are due.
        schedule.is_last |= before.as_ref().is_some_and(|word| word.heard == now && word.schedule.is_last);
        let (mut blocks, mut watched, mut recalled, recalled_in, recalled_to) = before
            .map(|word| (word.blocks, word.watched, word.recalled, word.recalled_in, word.recalled_to))
            .unwrap_or_default();
        blocks.insert(schedule.head_slot);
        watched.extend(lately_since(schedule.head_slot, now));
        for slots in [&mut blocks, &mut watched, &mut recalled] {
            slots.retain(|slot| is_recent(*slot, now));
        }
        self.synced
            .insert(rank, Word { schedule, heard: now, blocks, watched, recalled, recalled_in, recalled_to });
    }

    fn is_withdrawn(&self, fork: &Fork) -> bool {
        self.synced
            .iter()
            .any(|(rank, word)| self.listed.contains(&(*rank, fork.version)) && !word.lists(fork))
    }

    /// The first node's forks, and after its last those that were expected `before` and are not withdrawn.
    fn expect(&self, before: &[Fork]) -> Vec<Fork> {
        let Some(first) = self.synced.values().next().map(|word| &word.schedule.forks) else {
            return before.to_vec();
        };
        let last = first.last().map(|fork| fork.version);
        let lacked = before.iter().skip_while(|fork| Some(fork.version) != last).skip(1);
        let lacked = Vec::from_iter(lacked.take_while(|fork| !self.is_withdrawn(fork)).cloned());
        // A node's dates are newer than ours.
        let upgraded = lacked.last().and_then(|fork| self.synced.values().find(|word| word.lists(fork)));
        upgraded.map_or_else(|| [first.clone(), lacked.clone()].concat(), |word| word.schedule.forks.clone())
    }

    /// The schedule that holds, and the fork that is in doubt.
    fn choose<'a>(&'a self, spec: &Spec, now: Slot, expected: &'a [Fork]) -> (&'a [Fork], Option<&'a Fork>) {
        let parted = |word: &Word| parting(spec, now, expected, &word.schedule.forks);
        let mut rivals = self.synced.values().filter_map(|word| Some((word, parted(word)?)));
        let backers = Vec::from_iter(self.synced.values().filter(|word| parted(word).is_none()));
        let wins = |(rival, start): &(&Word, Slot)| {
            rival.schedule.head_slot >= *start
                && backers.iter().all(|backer| rival.outdoes(backer, *start, now))
        };
        if let Some((winner, _)) = rivals.clone().find(wins) {
            return (&winner.schedule.forks, None);
        }
        let running = expected.iter().rfind(|fork| fork.epoch <= spec.epoch_of(now));
        let has_waited = self.began.is_some_and(|began| began.saturating_add(SLOTS_TO_HEAR_ALL) <= now);
        let running = running.filter(|fork| has_waited || fork.epoch == spec.epoch_of(now));
        let new = running.filter(|fork| backers.is_empty() && !self.with_blocks.contains(&fork.version));
        rivals
            .next()
            .zip(new)
            .map_or((expected, None), |((rival, _), new)| (&rival.schedule.forks, Some(new)))
    }
}

#[cfg(test)]
mod tests;
