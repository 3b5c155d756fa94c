//! What the beacon nodes have said of one slot: the values that are counted, and the one to vote for.

use std::collections::{BTreeMap, BTreeSet};

use types::{AttestationData, Checkpoint, Hash256, Slot, Spec};

use crate::lineage::Lineage;

/// Rival heads in one slot. Each costs the node a tally for each committee.
const MAX_VALUES: usize = 16;
/// Of those, for earlier slots' blocks. A beacon node that is catching up must leave room for its last.
const MAX_OLD_VALUES: usize = 12;
/// The slot's blocks that the next slot's votes are expected for, should that have none.
const MAX_BLOCKS: usize = 4;

/// What one beacon node would vote for.
#[derive(Clone)]
pub(crate) struct Report {
    pub value: AttestationData,
    /// Whether the value's block is of the value's slot.
    pub has_block: bool,
    /// Whether it was asked for when the votes were due, or later.
    pub is_last: bool,
}

/// The followed beacon node: its place in the list, and its head if that is known.
pub(crate) type Followed = (usize, Option<Hash256>);

#[derive(Default)]
pub(crate) struct Reports {
    pub values: Vec<AttestationData>,
    /// By the beacon node's place in the list.
    pub latest: BTreeMap<usize, Report>,
    /// Those that had the slot's block before its aggregates were due.
    pub punctual: BTreeSet<usize>,
    /// That of a beacon node that lacks blocks, once the others have failed to give any.
    pub last_resort: Option<Report>,
    /// The heads that the slot has had, of which it may have heard too late to ask for their values.
    blocks: Vec<Hash256>,
}

impl Reports {
    pub(crate) fn add(&mut self, spec: &Spec, rank: usize, report: Report) {
        let value = &report.value;
        self.count(value.clone(), if report.has_block { MAX_VALUES } else { MAX_OLD_VALUES });
        // Beacon nodes that agree on an earlier slot's block may disagree on whether its payload came.
        if spec.has_gloas(value.slot) && !report.has_block {
            self.count(AttestationData { index: value.index ^ 1, ..value.clone() }, MAX_VALUES / 2);
        }
        self.hear_of(value.beacon_block_root);
        self.latest.insert(rank, report);
    }

    pub(crate) fn resort_to(&mut self, value: AttestationData) {
        self.count(value.clone(), MAX_VALUES);
        self.last_resort = Some(Report { value, has_block: false, is_last: true });
    }

    fn count(&mut self, value: AttestationData, room: usize) {
        if self.values.len() < room && !self.values.contains(&value) {
            self.values.push(value);
        }
    }

    pub(crate) fn hear_of(&mut self, block: Hash256) {
        if self.blocks.len() < MAX_BLOCKS && !self.blocks.contains(&block) {
            self.blocks.push(block);
        }
    }

    /// The report of the followed node; with none followed, that of the first that answered.
    pub(crate) fn own(&self, followed: Option<Followed>) -> Option<&Report> {
        match followed {
            Some((rank, _)) => self.latest.get(&rank),
            None => self.latest.values().next(),
        }
    }

    /// What to vote for once the wait for the block is over. A spare counts only where it is on the followed node's
    /// fork, with the same source or a later epoch's, and then only for a block or an answer that the followed node lacks.
    pub(crate) fn best(&self, followed: Option<Followed>, lineage: &Lineage) -> Option<&Report> {
        let own = self.own(followed);
        let head = own.map(|own| own.value.beacon_block_root).or(followed.and_then(|(_, head)| head));
        let agrees = |other: &&Report| {
            head.is_none_or(|head| lineage.builds_on(other.value.beacon_block_root, head))
                && own.is_none_or(|own| {
                    let (ours, theirs) = (own.value.source, other.value.source);
                    ours == theirs || ours.epoch < theirs.epoch
                })
        };
        let all = own.into_iter().chain(self.latest.values().filter(agrees)).chain(&self.last_resort);
        all.min_by_key(|report| !report.has_block)
    }

    /// What those vote for who have the parent of one of this slot's blocks, and not the block.
    pub(crate) fn without_block(&self, spec: &Spec, lineage: &Lineage) -> Vec<AttestationData> {
        let mut all = Vec::new();
        for Report { value, .. } in self.latest.values().filter(|report| report.has_block) {
            let Some(parent) = lineage.parent(value.beacon_block_root) else { continue };
            let root = if value.target.root == value.beacon_block_root { parent } else { value.target.root };
            let target = Checkpoint { root, ..value.target };
            for index in 0..=u64::from(spec.has_gloas(value.slot)) {
                all.push(AttestationData { index, beacon_block_root: parent, target, ..value.clone() });
            }
        }
        all
    }

    /// What others will vote for in `next`, a later slot, if no block since this one's reaches them.
    /// `known` are the values that it has so far.
    pub(crate) fn carried_over(
        &self,
        spec: &Spec,
        next: Slot,
        known: &[AttestationData],
    ) -> Vec<AttestationData> {
        let (epoch, mut all) = (spec.epoch_of(next), Vec::new());
        for &block in &self.blocks {
            let of_block = self.values.iter().find(|value| value.beacon_block_root == block);
            let Some(last) = of_block.or(self.values.first()) else { continue };
            let is_boundary = last.slot <= spec.first_slot(epoch);
            let target = if is_boundary { Checkpoint { epoch, root: block } } else { last.target };
            // A new epoch has most likely justified the last, or else nothing.
            let mut sources = vec![last.source];
            if last.target.epoch < epoch {
                sources.extend([last.target].into_iter().chain(known.first().map(|value| value.source)));
            }
            for source in sources {
                for index in 0..=u64::from(spec.has_gloas(next)) {
                    all.push(AttestationData { slot: next, index, beacon_block_root: block, source, target });
                }
            }
        }
        all
    }
}
