//! Who has a duty in one slot, and what their votes weigh.

use std::collections::BTreeMap;
use std::sync::Arc;

use certificate::Stake;
use chain::{Committees, Registry, Stakes};
use protocol::CommitteeIndex;
use types::{Bitlist, Hash256, Slot, ValidatorIndex};

use crate::best::Best;

/// Tells one drawing of a slot's committees and stakes from another. A reorg or a replaced epoch makes a second.
pub(crate) type Basis = (Hash256, Hash256);

/// For each value and committee, one aggregate with its stake.
pub(super) type Weighed<'a> = BTreeMap<Hash256, BTreeMap<CommitteeIndex, (Stake, &'a Best)>>;

pub(crate) struct Electorate {
    pub(super) slot: Slot,
    pub(super) committees: Arc<Committees>,
    pub(super) registry: Arc<Registry>,
    pub(super) stakes: Stakes,
}

impl Electorate {
    pub(super) fn members(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.committees.of_slot(self.slot).flatten().copied()
    }

    pub(super) fn total_stake(&self) -> Stake {
        self.members().map(|member| self.stakes.of(member)).sum()
    }

    /// Some of its members, by validator index.
    pub(super) fn bits(&self, members: impl Iterator<Item = ValidatorIndex>) -> Bitlist {
        let len = self.members().max().map_or(0, |last| last.index() + 1);
        Bitlist::from_positions(len, members.map(ValidatorIndex::index))
    }

    /// Nobody, if the aggregate is of another committee than the chain's.
    pub(super) fn signers(&self, best: &Best) -> impl Iterator<Item = ValidatorIndex> {
        let members = self.committees.committee(self.slot, best.committee.into());
        best.bits.positions().take_while(|_| best.bits.len() == members.len()).map(|at| members[at])
    }

    /// A validator is in one committee, and of aggregates that overlap only the heaviest is taken. So nobody counts twice
    /// for a value, and one signature can prove each sum.
    pub(super) fn weigh<'a>(&self, aggregates: impl Iterator<Item = &'a Best>) -> Weighed<'a> {
        let mut weighed = Weighed::new();
        for best in aggregates.filter(|best| self.signers(best).next().is_some()) {
            let stake = self.signers(best).map(|signer| self.stakes.of(signer)).sum();
            let heaviest =
                weighed.entry(best.value.root).or_default().entry(best.committee).or_insert((stake, best));
            if stake > heaviest.0 {
                *heaviest = (stake, best);
            }
        }
        weighed
    }
}
