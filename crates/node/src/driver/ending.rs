//! A slot between its end and the node's last word on it: its mark, its own votes' fates, and its summary.

use std::sync::Arc;

use protocol::{CommitteeIndex, SlotView};
use rustc_hash::FxHashSet;
use types::{Seats, ValidatorIndex};

use super::reach::Reach;
use crate::history::{Coverage, Ended, Standing, Unchecked};
use crate::inquiry::closing::{Compared, Voters, union};
use crate::ledger::{Fate, SlotEnd};
use crate::report::SlotSummary;
use crate::{Best, Handle};

pub(super) struct Ending {
    pub(super) view: Arc<SlotView>,
    pub(super) aggregates: Arc<[Best]>,
    /// Who is in none of the core's aggregates, and has voted by a peer's word, or may have.
    pub(super) lacking: Voters,
    /// The most that the node could claim at the end.
    pub(super) coverage: Coverage,
    pub(super) reach: Reach,
    pub(super) end: SlotEnd,
    /// What to add to the slot's file if it is witnessed. It has all votes again, since the line before it may be lost.
    pub(super) mark: Option<Ended>,
    pub(super) summary: SlotSummary,
}

impl Ending {
    /// Takes what the peers have said since. Gives whether the node was in touch with the network, and the summary, with
    /// so many of the signer's votes that came `too_late` for any slot.
    pub(super) fn settle(self, node: &Handle, compared: Compared, too_late: usize) -> (bool, SlotSummary) {
        let Self { view, aggregates, lacking, coverage, reach, mut end, mark, summary } = self;
        let lacking = union(lacking, &compared.lacking);
        end.is_witnessed &= reach.has_quorum(compared.still_in_reach);
        let lacks_some = compared.has_more || lacking.values().any(|seats| !seats.is_empty());
        let coverage = if lacks_some { coverage.min(Coverage::Partial) } else { coverage };
        let unchecked = Unchecked::new(&view, &lacking, &[]).leaving(coverage);

        // Readers wait for this lock, and then find the ledger closed and the mark on its way to the disk.
        let mut history = node.0.history.lock();
        history.settle(
            view.slot,
            if end.is_witnessed { Standing::Witnessed } else { Standing::Final },
            unchecked,
        );
        let held = history.get(view.slot);
        if let Some(mark) = mark.filter(|_| held.as_ref().is_some_and(|it| node.is_witnessed(view.slot, it)))
        {
            node.recent().keep_slot(view.slot, mark);
        }
        let elsewhere = FxHashSet::from_iter(validators(&view, &lacking));
        let may_vote_apart = |it| elsewhere.contains(&it) || history.doubts.contains(it, view.slot);
        node.0.ledger.doubt(view.slot, held.is_some_and(|it| it.estranged.is_some()), may_vote_apart);
        let record = node.0.ledger.close(view.slot, end, aggregates);
        let (why, left_out) = record.commonest(Fate::may_be_left_out).unwrap_or((Fate::SignerLate, 0));
        node.metrics().missed_duties.inc_by(record.fates().filter(Fate::is_missed_duty).count() as u64);
        node.metrics().own_votes_left_out.inc_by((left_out + too_late) as u64);
        drop(history);

        let summary = SlotSummary {
            own_votes_left_out: Some((why, left_out + too_late)).filter(|(_, votes)| *votes > 0),
            missed: record.commonest(Fate::got_none_from_a_client),
            ..summary
        };
        (end.is_witnessed, summary)
    }
}

pub(super) fn seats_of<'a>(view: &SlotView, aggregates: impl Iterator<Item = &'a Best>) -> Voters {
    let mut voters = Voters::new();
    for (best, committee) in aggregates.filter_map(|it| Some((it, view.committee(it.committee)?))) {
        let mut seats = Vec::from_iter(best.bits.positions().filter_map(|at| committee.seat_at(at)));
        seats.sort_unstable();
        voters.entry(best.committee).or_default().add(&seats.into_iter().collect());
    }
    voters
}

/// Those who have these seats. A reorg may have made a committee smaller since its seats were noted.
pub(super) fn validators<'a>(
    view: &SlotView,
    seats: impl IntoIterator<Item = (&'a CommitteeIndex, &'a Seats)>,
) -> impl Iterator<Item = ValidatorIndex> {
    let known = seats.into_iter().filter_map(|(index, seats)| Some((view.committee(*index)?, seats)));
    known.flat_map(|(committee, seats)| {
        seats.iter().take_while(|seat| seat.index() < committee.size()).map(|seat| committee.validator(seat))
    })
}

/// All who have the same operator as one of these `voters`, or like one of them have none.
pub(super) fn with_their_operators_others(view: &SlotView, voters: &Voters) -> Voters {
    let known = voters.iter().filter_map(|(index, seats)| Some((view.committee(*index)?, seats)));
    let operators =
        FxHashSet::from_iter(known.flat_map(|(it, seats)| seats.iter().map(|seat| it.operator(seat))));
    let committees = (0..).zip(&view.committees).filter(|_| !operators.is_empty());
    committees
        .map(|(index, it)| {
            (index, it.all().iter().filter(|seat| operators.contains(&it.operator(*seat))).collect())
        })
        .collect()
}
