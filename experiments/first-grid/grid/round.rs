//! One slot of the grid. Each step of the protocol adds its methods to [`Round`] in a file of its own.

use std::sync::Arc;

use types::{Seat, Seats, Slot};

use super::context::Context;
use super::duty::Duty;
use super::place::Place;
use super::state::{Digests, Pace, Parked, Queues};
use crate::wire::{Item, Subject};
use crate::{
    Aggregate, Committee, CommitteeIndex, FairQueue, Output, Peer, Point, Refusal, SlotView, Source, Time,
    Value, Verdict,
};

const BACKLOG_MS: f64 = 30.0;

pub(super) struct Round<P> {
    pub(super) view: Arc<SlotView>,
    pub(super) place: Arc<Place>,
    pub(super) values: Vec<Arc<Value>>,
    pub(super) duties: Vec<Duty<P>>,
    /// The committees that this node merges.
    pub(super) merged: Vec<CommitteeIndex>,
    pub(super) parked: FairQueue<Parked<P>>,
    pub(super) queues: Queues,
    pub(super) cell_pace: Pace,
    pub(super) home_pace: Pace,
    pub(super) root_pace: Pace,
    pub(super) digests: Digests,
    /// Whether so many links have been lost in this slot that every sum is thin.
    pub(super) is_split: bool,
    /// How many duties have votes that are being sought.
    pub(super) duties_sought: usize,
    /// Who each check for evidence alone was spent on.
    pub(super) evidence_checks: Vec<Source>,
    /// Whether the clock has shown a moment inside the slot.
    pub(super) was_running: bool,
}

impl<P: Point> Round<P> {
    pub(super) fn new(view: Arc<SlotView>, place: Arc<Place>, cx: &Context<P>) -> Self {
        let committees = 0..view.committees.len() as CommitteeIndex;
        Round {
            values: Vec::new(),
            duties: committees.clone().map(|_| Duty::new()).collect(),
            merged: committees.filter(|committee| place.i_merge(*committee)).collect(),
            parked: FairQueue::default(),
            queues: Queues::default(),
            cell_pace: Pace::default(),
            home_pace: Pace::default(),
            root_pace: Pace::default(),
            digests: Digests::new(&view, cx),
            evidence_checks: Vec::new(),
            is_split: false,
            was_running: false,
            duties_sought: 0,
            view,
            place,
        }
    }

    pub(super) fn slot(&self) -> Slot {
        self.view.slot
    }

    pub(super) fn committees(&self) -> std::ops::Range<CommitteeIndex> {
        0..self.duties.len() as CommitteeIndex
    }

    pub(super) fn committee(&self, committee: CommitteeIndex) -> &Committee {
        &self.view.committees[usize::from(committee)]
    }

    pub(super) fn duty(&self, committee: CommitteeIndex) -> &Duty<P> {
        &self.duties[usize::from(committee)]
    }

    pub(super) fn duty_mut(&mut self, committee: CommitteeIndex) -> &mut Duty<P> {
        &mut self.duties[usize::from(committee)]
    }

    /// The seats whose home is this node's row.
    pub(super) fn home(&self, committee: CommitteeIndex) -> Seats {
        self.committee(committee).subtree(self.place.row).into()
    }

    /// Whether any other merger of our row is live.
    pub(super) fn has_mergers(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        self.place.mergers(self.place.row, committee).any(|merger| cx.is_live(merger))
    }

    /// Whether nobody will push us this committee's votes.
    pub(super) fn is_orphan(&self, committee: CommitteeIndex, cx: &Context<P>) -> bool {
        !self.place.i_merge(committee) && !self.has_mergers(committee, cx)
    }

    /// The subtrees that hold any of these seats.
    pub(super) fn subtrees_of(&self, committee: CommitteeIndex, seats: &Seats) -> Vec<Seats> {
        let committee = self.committee(committee);
        let mut rows: Vec<_> = seats
            .runs()
            .flat_map(|run| committee.home(run.start)..=committee.home(Seat(run.end.0 - 1)))
            .collect();
        rows.dedup();
        rows.into_iter()
            .map(|row| Seats::from(committee.subtree(row)))
            .filter(|seats| !seats.is_empty())
            .collect()
    }

    /// The row mates and the guests that follow us, as far as their links are open.
    pub(super) fn row_audience(&self, cx: &Context<P>) -> Vec<Peer> {
        let mates = self
            .place
            .row_mates
            .iter()
            .copied()
            .map(Peer::Node)
            .filter(|peer| cx.links.takes_pushes(*peer, cx.now));
        mates
            .chain(cx.links.followers().iter().copied().filter(|peer| self.place.row_of(*peer).is_none()))
            .collect()
    }

    /// Tells peers which of these seats we hold, and under which values.
    pub(super) fn offer(
        &self,
        peers: &[Peer],
        committee: CommitteeIndex,
        seats: &Seats,
        cx: &mut Context<P>,
    ) {
        for tally in self.duty(committee).count.tallies() {
            let seats = tally.total().seats.intersection(seats);
            if !seats.is_empty() {
                let item = Item::Offer(Subject { committee, value: tally.value().name(), seats });
                peers.iter().for_each(|peer| cx.send(*peer, self.slot(), &item));
            }
        }
    }

    /// Does all that is due.
    pub(super) fn tend(&mut self, cx: &mut Context<P>) {
        self.duties_sought =
            self.duties.iter().filter(|duty| !duty.leads.is_empty() || !duty.cuts.is_empty()).count();
        let is_backlogged = self.queues.is_backlogged(cx);
        let is_behind = self.is_behind(cx);
        for committee in self.committees() {
            if self.duty_mut(committee).due.take_if(|due| *due <= cx.now).is_some() {
                self.gather(committee, cx);
                self.pass_on(committee, cx);
                self.tell_the_few(committee, cx);
                if is_behind || (is_backlogged && !self.duty(committee).leads.is_empty()) {
                    // What we lack may be in the backlog, and to ask for more would only add to it.
                    self.duty_mut(committee).wake_at(cx.now + cx.wait(BACKLOG_MS));
                } else {
                    self.fetch(committee, cx);
                    self.seek_supply(committee, cx);
                }
                if !self.verifies_first(committee, cx) {
                    self.serve(committee, cx);
                }
                if !is_behind {
                    self.rescue_overlapping(committee, cx);
                    self.pursue_cuts(committee, cx);
                }
                self.tend_rivals(committee, cx);
            }
        }
        self.tend_waves(cx);
        if is_behind {
            self.digests.put_off(cx.now, cx.now + cx.wait(BACKLOG_MS));
        }
        self.tend_digests(cx);
    }

    pub(super) fn next_wakeup(&self, checker_is_free: bool) -> Time {
        let check = self.queues.due.filter(|_| checker_is_free);
        let round = [
            self.cell_pace.due(),
            self.home_pace.due(),
            self.root_pace.due(),
            self.digests.due,
            self.digests.stock_due,
            check,
        ];
        let duties = self.duties.iter().map(|duty| duty.due);
        duties.chain(round).flatten().fold(self.view.end(), Time::min)
    }

    /// A link has opened or closed, so whatever was agreed on the old one is void.
    pub(super) fn link_changed(&mut self, peer: Peer, cx: &mut Context<P>) {
        self.digests.forget(peer);
        if self.duties.iter().any(|duty| !duty.waiting.is_empty()) {
            self.queues.check_by(cx.now);
        }
        for duty in &mut self.duties {
            if let Some(dealings) = duty.dealings.get_mut(&peer) {
                *duty.answered_before.entry(peer).or_default() += dealings.answers_sent.len();
                *dealings = dealings.quotas_only();
            }
            duty.requests.retain(|request| request.peer != peer);
            duty.leads.retain(|lead| lead.peer != peer);
            duty.carried.iter_mut().for_each(|carried| carried.sent_to.retain(|other| *other != peer));
            if !duty.carried.is_empty() || !duty.leads.is_empty() || !duty.overlapping.is_empty() {
                duty.wake_at(cx.now);
            }
        }
    }

    pub(super) fn best(&self, committee: CommitteeIndex) -> Vec<Aggregate<P>> {
        let duty = self.duties.get(usize::from(committee));
        duty.into_iter().flat_map(|duty| duty.count.best(committee)).collect()
    }

    /// Ends the slot: nothing is counted from here on.
    /// Returns whether the slot has ended for good. Votes are taken a little early, so one that never ran may have some.
    pub(super) fn close(mut self, cx: &mut Context<P>) -> bool {
        for ticket in self.queues.tickets() {
            cx.emit(Output::Verdict(ticket, Verdict::Refused(Refusal::SlotOver)));
        }
        self.give_up_parked(Time(u64::MAX), cx);

        let best: Vec<_> = self.committees().flat_map(|committee| self.best(committee)).collect();
        let is_final = self.was_running || !best.is_empty();
        cx.emit(Output::SlotOver(self.view, best));
        is_final
    }
}
