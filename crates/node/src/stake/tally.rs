//! One slot's stake for each value. A committee is weighed again only once it has grown.

use std::collections::{BTreeMap, BTreeSet};

use certificate::{Stake, Threshold};
use protocol::CommitteeIndex;
use types::{AttestationData, Hash256};

use super::electorate::{Basis, Electorate};
use crate::best::Best;

/// At least two thirds of the stake that has a duty in a slot, or the share that a reader asks for, has voted for one value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Quorum {
    /// The value, which holds the slot.
    pub data: AttestationData,
    /// The stake that had voted for it when the node found that.
    pub stake: Stake,
    /// The stake of all who have a duty in the slot.
    pub total_stake: Stake,
}

impl Quorum {
    pub(super) fn meets(&self, threshold: Threshold) -> bool {
        threshold.is_met(self.stake, self.total_stake)
    }
}

#[derive(Default)]
pub(super) struct Tally {
    pub(super) basis: Basis,
    /// The committees that have not grown since they were weighed.
    pub(super) weighed: BTreeSet<CommitteeIndex>,
    /// The first of two thirds that was found. A second needs a third of the stake to vote twice.
    pub(super) quorum: Option<Quorum>,
    /// The value that has the most stake, however little that is.
    heaviest: Option<Quorum>,
    total_stake: Option<Stake>,
    stakes: BTreeMap<Hash256, BTreeMap<CommitteeIndex, Stake>>,
}

impl Tally {
    pub(super) fn new(basis: Basis) -> Self {
        Self { basis, ..Self::default() }
    }

    /// Takes all that the node now holds of some committees.
    pub(super) fn update<'a>(&mut self, electorate: &Electorate, aggregates: impl Iterator<Item = &'a Best>) {
        let total_stake = *self.total_stake.get_or_insert_with(|| electorate.total_stake());
        for (value, committees) in electorate.weigh(aggregates) {
            let stakes = self.stakes.entry(value).or_default();
            stakes.extend(committees.iter().map(|(committee, (stake, _))| (*committee, *stake)));
            let stake = stakes.values().copied().sum();
            let is_heaviest = self.heaviest.as_ref().is_none_or(|it| it.stake < stake);
            if let Some((_, best)) = committees.values().next().filter(|_| is_heaviest) {
                self.heaviest = Some(Quorum { data: best.value.data.clone(), stake, total_stake });
            }
        }
        if self.quorum.is_none() {
            self.quorum = self.heaviest.clone().filter(|it| it.meets(Threshold::TWO_THIRDS));
        }
    }

    /// Every reader of two thirds is told of the same value, and so is a later life.
    pub(super) fn meeting(&self, threshold: Threshold) -> Option<Quorum> {
        [&self.quorum, &self.heaviest].into_iter().flatten().find(|it| it.meets(threshold)).cloned()
    }
}
