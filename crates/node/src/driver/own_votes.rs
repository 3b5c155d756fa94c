//! Enters the core's verdicts and receipts in the [`Ledger`]. They name seats, and may come in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::{CommitteeIndex, Form, Message, ReceiptKind, Refusal, SlotView, Time};
use types::{NodeId, Seats, Slot};

use crate::ledger::{Confirmation, Ledger, OwnVote, Place, Stage};

/// A single or a batch that was given to the core.
pub(super) struct Submitted {
    pub(super) message: Arc<Message>,
    pub(super) by_signer: bool,
    pub(super) at: Time,
    /// When the chain gave its value.
    pub(super) head_at: Time,
}

#[derive(Default)]
struct Duty {
    own: Seats,
    acknowledged: Seats,
    shown: Seats,
    /// The core carries no repeat of these, and so gets no receipt for it.
    from_guests: Seats,
    /// Our own that were counted, each of which has added a seat to `counted`.
    originals: Vec<(Time, Arc<Message>)>,
    counted: Seats,
    /// Each adds a seat to one of the two sets above, which bounds them. A signer that also sends to another node
    /// can have its vote confirmed before it is submitted here.
    confirmations: Vec<(Seats, Confirmation)>,
}

/// The duties of the slots that are running.
#[derive(Default)]
pub(super) struct OwnVotes {
    duties: BTreeMap<(Slot, CommitteeIndex), Duty>,
}

impl OwnVotes {
    /// `refused` are those of its seats that were not counted, and why.
    pub(super) fn judged(
        &mut self,
        ledger: &Ledger,
        view: &SlotView,
        submitted: &Submitted,
        refused: Option<(Refusal, &Seats)>,
    ) {
        let Submitted { message, by_signer, at, head_at } = submitted;
        let enter = |seats: &Seats, change: &dyn Fn(&mut OwnVote)| {
            enter(ledger, view, message.committee, seats, change)
        };
        let reach = |seats: &Seats, stage: Stage| {
            enter(seats, &|vote| {
                if !vote.is_counted() && matches!(stage, Stage::Counted) {
                    vote.head_ms = Some(millis_into(view, *head_at));
                }
                vote.submit(stage.clone(), *by_signer, millis_into(view, *at));
            });
        };
        if refused.is_none() && matches!(message.form, Form::Batch(_)) {
            enter(&message.seats, &|vote| vote.in_batch |= !vote.is_counted());
        }
        match refused {
            Some((why, seats)) => {
                reach(seats, Stage::Refused(why));
                reach(&message.seats.difference(seats), Stage::Counted);
            }
            None => reach(&message.seats, Stage::Counted),
        }
        let duty = self.duties.entry((view.slot, message.committee)).or_default();
        duty.own.add(&message.seats);
        if refused.is_none() && !message.seats.is_subset(&duty.counted) {
            duty.counted.add(&message.seats);
            duty.originals.push((*at, message.clone()));
        }
        enter(&duty.from_guests.intersection(&message.seats), &|vote| vote.came_by_a_guest = true);
        for (seats, confirmation) in
            duty.confirmations.iter().filter(|(it, _)| !it.is_disjoint(&message.seats))
        {
            enter(&seats.intersection(&message.seats), &|vote| vote.confirm(*confirmation));
        }
    }

    /// These were judged before a wrong clock ended their slot.
    pub(super) fn are_own(&mut self, slot: Slot, committee: CommitteeIndex, seats: &Seats) {
        self.duties.entry((slot, committee)).or_default().own.add(seats);
    }

    pub(super) fn came_from_a_guest(&mut self, message: &Message) {
        let duty = self.duties.entry((message.slot(), message.committee)).or_default();
        duty.from_guests.add(&message.seats.difference(&duty.own));
    }

    pub(super) fn confirmed(
        &mut self,
        ledger: &Ledger,
        view: &SlotView,
        (committee, seats): (CommitteeIndex, &Seats),
        (by, kind, at): (NodeId, ReceiptKind, Time),
    ) {
        let duty = self.duties.entry((view.slot, committee)).or_default();
        let known = if kind == ReceiptKind::Shown { &mut duty.shown } else { &mut duty.acknowledged };
        if seats.is_subset(known) {
            return;
        }
        let (new, confirmation) =
            (seats.difference(known), Confirmation { by, kind, at_ms: millis_into(view, at) });
        known.add(&new);
        if !new.is_disjoint(&duty.own) {
            enter(ledger, view, committee, &new.intersection(&duty.own), &|vote| vote.confirm(confirmation));
        }
        duty.confirmations.push((new, confirmation));
    }

    /// Those that were submitted by a time, and counted.
    pub(super) fn counted(&self, slot: Slot, by: Time) -> Vec<Arc<Message>> {
        let duties = self.duties.range((slot, 0)..=(slot, CommitteeIndex::MAX));
        let originals = duties.flat_map(|(_, duty)| &duty.originals);
        originals.filter(|(at, _)| *at <= by).map(|(_, message)| message.clone()).collect()
    }

    /// Those that were submitted by a time, and that no roster node has shown. One that acknowledged them may have died.
    pub(super) fn unconfirmed(&self, slot: Slot, by: Time) -> Vec<Arc<Message>> {
        let mut all = Vec::new();
        for (_, duty) in self.duties.range((slot, 0)..=(slot, CommitteeIndex::MAX)) {
            let heard = duty.shown.union(&duty.from_guests);
            let lacking = duty.originals.iter().filter(|(at, it)| *at <= by && !it.seats.is_subset(&heard));
            all.extend(lacking.map(|(_, message)| message.clone()));
        }
        all
    }

    /// Notes the batches of which peers have shown only a part.
    pub(super) fn slot_over(&self, ledger: &Ledger, view: &SlotView) {
        for (&(_, committee), duty) in self.duties.range((view.slot, 0)..=(view.slot, CommitteeIndex::MAX)) {
            for seats in duty.originals.iter().map(|(_, it)| &it.seats) {
                if !seats.is_disjoint(&duty.shown) && !seats.is_subset(&duty.shown) {
                    enter(ledger, view, committee, seats, &|vote| vote.is_cut_across = true);
                }
            }
        }
    }

    pub(super) fn forget_up_to(&mut self, ended: Slot) {
        self.duties.retain(|(slot, _), _| *slot > ended);
    }
}

fn enter(
    ledger: &Ledger,
    view: &SlotView,
    committee: CommitteeIndex,
    seats: &Seats,
    change: &dyn Fn(&mut OwnVote),
) {
    let Some(members) = view.committee(committee) else { return };
    let seats = seats.iter().filter(|seat| seat.index() < members.size());
    ledger.update(view.slot, seats.map(|seat| Place::of_seat(committee, members, seat)), change);
}

pub(super) fn millis_into(view: &SlotView, time: Time) -> u32 {
    time.since(view.start).as_millis().try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use protocol::{Homes, Shape, Topology, Value};
    use types::{Seat, ValidatorIndex};

    use super::*;
    use crate::ledger::{Fate, SlotEnd};

    #[test]
    fn a_receipt_counts_for_our_own_seats_only_whether_it_comes_before_the_vote_or_after() {
        let topology = Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 });
        let homes = Arc::new(Homes::new(topology.into(), vec![None; 8]));
        let members: Vec<_> = ValidatorIndex::all(8).collect();
        let view = SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes, [members]);
        let (ledger, mut own, seats) =
            (Ledger::default(), OwnVotes::default(), |a, b| Seats::from(Seat(a)..Seat(b)));
        ledger.open(Slot(0));
        let value = Value::new(Default::default());
        let message =
            Message { committee: 0, value, seats: seats(1, 5), signature: [0; 96], form: Form::Merge };

        own.confirmed(&ledger, &view, (0, &seats(0, 2)), (NodeId(7), ReceiptKind::Shown, Time(1000)));
        let submitted =
            Submitted { message: message.into(), by_signer: true, at: Time(2000), head_at: Time(0) };
        own.judged(&ledger, &view, &submitted, Some((Refusal::Overlap, &seats(4, 5))));
        own.confirmed(&ledger, &view, (0, &seats(0, 4)), (NodeId(8), ReceiptKind::Acknowledged, Time(3000)));
        own.confirmed(&ledger, &view, (0, &seats(0, 3)), (NodeId(9), ReceiptKind::Shown, Time(4000)));

        let record = ledger.slot(Slot(0)).unwrap();
        let entry = |index| record.votes.get(&ValidatorIndex(index)).unwrap();
        assert_eq!(record.votes.iter().count(), 4);
        assert_eq!([1, 2, 3].map(|index| entry(index).confirmation.unwrap().by.0), [7, 9, 8]);
        assert_eq!(
            [2, 3, 4].map(|index| Fate::of(&entry(index), None)),
            [Fate::ShownByPeer, Fate::Running, Fate::SignersRefused(Refusal::Overlap)]
        );

        // A repeat of what a guest has brought gets no receipt, and is not for that left out.
        let message = |seats| Message { seats, ..(*submitted.message).clone() };
        own.came_from_a_guest(&message(seats(6, 7)));
        own.judged(&ledger, &view, &Submitted { message: message(seats(6, 8)).into(), ..submitted }, None);
        let end = SlotEnd {
            expects_receipts: true,
            is_whole: true,
            is_witnessed: true,
            peers: 1,
            third_ms: 1333,
            ..SlotEnd::default()
        };
        let fate = |index| {
            Fate::of(&ledger.slot(Slot(0)).unwrap().votes.get(&ValidatorIndex(index)).unwrap(), Some(&end))
        };
        assert_eq!([6, 7].map(fate), [Fate::FromElsewhere, Fate::Unconfirmed]);
    }

    #[test]
    fn an_acknowledged_batch_is_proved_until_it_is_shown_and_is_not_called_left_out_if_a_sum_cut_across_it() {
        let topology = Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 });
        let homes = Arc::new(Homes::new(topology.into(), vec![None; 8]));
        let view = SlotView::new(
            Slot(0),
            Time(0),
            Duration::from_secs(4),
            homes,
            [Vec::from_iter(ValidatorIndex::all(8))],
        );
        let (ledger, mut own, seats) =
            (Ledger::default(), OwnVotes::default(), |a, b| Seats::from(Seat(a)..Seat(b)));
        ledger.open(Slot(0));
        for seats in [seats(0, 2), seats(2, 4), seats(4, 6)] {
            let value = Value::new(Default::default());
            let message =
                Message { committee: 0, value, seats, signature: [0; 96], form: Form::Merge }.into();
            own.judged(
                &ledger,
                &view,
                &Submitted { message, by_signer: true, at: Time(0), head_at: Time(0) },
                None,
            );
        }
        own.confirmed(&ledger, &view, (0, &seats(0, 6)), (NodeId(7), ReceiptKind::Acknowledged, Time(1)));
        own.confirmed(&ledger, &view, (0, &seats(0, 3)), (NodeId(7), ReceiptKind::Shown, Time(2)));
        assert_eq!(own.unconfirmed(Slot(0), Time(0)).len(), 2);

        own.slot_over(&ledger, &view);
        let end = SlotEnd {
            expects_receipts: true,
            is_whole: true,
            is_witnessed: true,
            peers: 1,
            ..SlotEnd::default()
        };
        let fate = |index| {
            Fate::of(&ledger.slot(Slot(0)).unwrap().votes.get(&ValidatorIndex(index)).unwrap(), Some(&end))
        };
        assert_eq!([2, 3, 4].map(fate), [Fate::ShownByPeer, Fate::CutAcross, Fate::NotMerged]);
        assert!(!Fate::CutAcross.is_failure());
    }
}
