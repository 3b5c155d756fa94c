//! How one slot fills up, for the progress line.

use std::sync::Arc;

use chain::StakeRun;
use check::record::Micros;
use protocol::{Message, SlotView};
use types::{Seats, ValidatorIndex};

pub(super) struct Filling {
    pub(super) view: Arc<SlotView>,
    pub(super) quorum_at: Option<Micros>,
    seen: Vec<Seats>,
    /// They cover all validators. If there are none each has 1, and no validator is looked at.
    stake: Vec<StakeRun>,
    to_quorum: u128,
}

impl Filling {
    pub(super) fn new(view: Arc<SlotView>, stake: Vec<StakeRun>) -> Self {
        let committees = view.committees.iter();
        let total: u128 =
            committees.map(|it| weigh(&stake, it.size(), it.validators().iter().copied())).sum();
        let seen = vec![Seats::new(); view.committees.len()];
        Self { view, quorum_at: None, seen, stake, to_quorum: (total * 2).div_ceil(3) }
    }

    pub(super) fn count(&mut self, at: Micros, message: &Message) {
        let Some(committee) = self.view.committee(message.committee).filter(|_| self.to_quorum > 0) else {
            return;
        };
        let seen = &mut self.seen[usize::from(message.committee)];
        let unseen = message.seats.difference(seen);
        seen.add(&unseen);
        let validators = unseen.iter().map_while(|seat| committee.validators().get(seat.index()).copied());
        self.to_quorum = self.to_quorum.saturating_sub(weigh(&self.stake, unseen.len(), validators));
        self.quorum_at = (self.to_quorum == 0).then_some(at);
    }
}

fn weigh(stake: &[StakeRun], count: usize, validators: impl Iterator<Item = ValidatorIndex>) -> u128 {
    let of =
        |validator| stake.iter().rfind(|run| run.first <= validator).map_or(1, |run| u128::from(run.stake));
    if stake.is_empty() { count as u128 } else { validators.map(of).sum() }
}
