//! Telling signers that they share keys, so that they stop sending batches that overlap.
//!
//! A signer seals each key to one batcher, and signs one membership for each batcher. So two good memberships of
//! one duty that differ and share a seat are *rivals*: they prove that the keys in both are in two signers.
//! Whoever holds both sends each the way that the other came, and so hop by hop to the signer, which is told.
//!
//! A batch that cannot be counted is not checked. Its sender gets the rival all the same, and answers with the
//! batch's membership once it has checked that. Only what is verified is ever sent, or told to a signer.

use types::Seats;

use super::context::Context;
use super::duty::spend;
use super::limits::RIVALS_PER_DUTY;
use super::round::Round;
use super::state::{Held, Rivals};
use crate::wire::Item;
use crate::{CommitteeIndex, Membership, Message, Output, Point, Source};

/// How far into the slot rivals are checked. Before that a source needs its CPU to cut the batches that overlap,
/// and some while after it the next slot is sealed.
const CHECKED_FROM: f64 = 0.5;

fn are_rivals(one: &Membership, other: &Membership) -> bool {
    one != other && !one.seats.is_disjoint(&other.seats)
}

fn is_own(source: &Source) -> bool {
    !matches!(source, Source::Peer(_))
}

impl Rivals {
    /// Whether it would be proof, if it were good.
    pub(super) fn has_rival_of(&self, membership: &Membership) -> bool {
        !self.seats.is_disjoint(&membership.seats)
            && self.held.iter().any(|held| are_rivals(&held.membership, membership))
    }

    fn position(&self, membership: &Membership) -> Option<usize> {
        if !membership.seats.is_subset(&self.seats) {
            return None;
        }
        self.held.iter().position(|held| held.membership == *membership)
    }

    /// The rivals of a membership that a peer lacks, as far as its ration goes. They count as sent.
    fn take_due(&mut self, to: Source, membership: &Membership) -> Vec<Membership> {
        let mut due = Vec::new();
        for held in self.held.iter_mut().filter(|held| are_rivals(&held.membership, membership)) {
            let has_it = held.came_from.contains(&to) || held.sent_to.contains(&to);
            if !has_it && spend(self.sent.entry(to).or_default(), RIVALS_PER_DUTY) {
                held.sent_to.push(to);
                due.push(held.membership.clone());
            }
        }
        due
    }
}

impl<P: Point> Round<P> {
    /// Takes a membership that was found good without its votes. A rival from another home goes no further.
    pub(super) fn take_good_membership(&mut self, from: Source, membership: Membership, cx: &mut Context<P>) {
        self.compare(from, &membership, cx);
        if is_own(&from) || membership.seats.is_subset(&self.home(membership.committee)) {
            self.note_sealed(from, membership, cx);
        }
    }

    /// Takes note of a verified message, if it is a batch on its way to being gathered.
    pub(super) fn note_good_batch(&mut self, from: Source, message: &Message, cx: &mut Context<P>) {
        if let Some(membership) = message.membership()
            && (is_own(&from) || membership.seats.is_subset(&self.home(membership.committee)))
        {
            self.compare(from, &membership, cx);
        }
    }

    /// Takes note of a message that may never be checked, if it is a batch with a rival.
    pub(super) fn note_unchecked_batch(&mut self, from: Source, message: &Message, cx: &mut Context<P>) {
        let Some(membership) = message.membership() else { return };
        let rivals = &self.duty(membership.committee).rivals;
        if rivals.position(&membership).is_some() {
            self.compare(from, &membership, cx);
        } else if rivals.has_rival_of(&membership) {
            if from == Source::Api {
                // A client cannot answer as a peer does. If the line is full, a later slot will tell.
                let _ = self.queues.push_membership(from, membership, cx);
            } else {
                self.send_rivals(from, &membership, cx);
            }
        }
    }

    /// Whether a membership is worth a check: as proof within the sender's ration, or ahead of its votes.
    pub(super) fn is_worth_checking(
        &mut self,
        from: Source,
        membership: &Membership,
        cx: &mut Context<P>,
    ) -> bool {
        let (turn, duty) = (self.view.at(CHECKED_FROM), self.duty_mut(membership.committee));
        if duty.rivals.position(membership).is_some() {
            self.compare(from, membership, cx);
            return false;
        }
        if duty.rivals.has_rival_of(membership) {
            if cx.now >= turn {
                return spend(duty.rivals.checked.entry(from).or_default(), RIVALS_PER_DUTY);
            }
            if duty.rivals.put_off.iter().filter(|(sender, _)| *sender == from).count() < RIVALS_PER_DUTY {
                duty.rivals.put_off.push((from, membership.clone()));
                duty.wake_at(turn);
            }
            return false;
        }
        !membership.seats.is_subset(duty.count.seen())
    }

    /// Queues the rivals that were put off, once it is their turn.
    pub(super) fn tend_rivals(&mut self, committee: CommitteeIndex, cx: &Context<P>) {
        let (turn, duty) = (self.view.at(CHECKED_FROM), self.duty_mut(committee));
        if cx.now >= turn {
            for (from, membership) in std::mem::take(&mut duty.rivals.put_off) {
                let _ = self.queues.push_membership(from, membership, cx);
            }
        } else if !duty.rivals.put_off.is_empty() {
            duty.wake_at(turn);
        }
    }

    /// Keeps a verified membership, and lets its source and each rival's hear of the other.
    fn compare(&mut self, from: Source, membership: &Membership, cx: &mut Context<P>) {
        let rivals = &mut self.duty_mut(membership.committee).rivals;
        let has_rival = rivals.has_rival_of(membership);
        let known = rivals.position(membership);
        let index = known.unwrap_or_else(|| {
            rivals.seats.add(&membership.seats);
            rivals.held.push(Held { membership: membership.clone(), came_from: vec![], sent_to: vec![] });
            rivals.held.len() - 1
        });
        let came_from = &mut rivals.held[index].came_from;
        if came_from.contains(&from) {
            return;
        }
        came_from.push(from);
        if !has_rival {
            return;
        }
        let (mut shared, mut others) = (Seats::new(), Vec::new());
        for rival in rivals.held.iter().filter(|held| are_rivals(&held.membership, membership)) {
            if is_own(&from) || (known.is_none() && rival.came_from.iter().any(is_own)) {
                shared.add(&rival.membership.seats.intersection(&membership.seats));
            }
            others.extend(rival.came_from.iter().map(|source| (*source, rival.membership.clone())));
        }
        self.send_rivals(from, membership, cx);
        others.iter().for_each(|(source, rival)| self.send_rivals(*source, rival, cx));
        if !shared.is_empty() {
            let members = self.committee(membership.committee);
            cx.emit(Output::SharedKeys(shared.iter().map(|seat| members.validator(seat)).collect()));
        }
    }

    /// Sends a peer the rivals of a membership that came from it.
    fn send_rivals(&mut self, to: Source, membership: &Membership, cx: &mut Context<P>) {
        if let Source::Peer(peer) = to
            && cx.links.is_open(peer)
            && !cx.links.is_stranger(peer, cx.now)
        {
            for rival in self.duty_mut(membership.committee).rivals.take_due(to, membership) {
                cx.send(peer, self.slot(), &Item::Membership(rival));
            }
        }
    }
}
