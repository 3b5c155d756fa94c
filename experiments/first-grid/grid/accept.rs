//! What follows a signature check: counting, and deciding where the new votes go next.

use types::Seats;

use super::context::Context;
use super::restraint::{DROP, POURING};
use super::round::Round;
use super::state::{Entry, Waiting};
use crate::wire::Delivery;
use crate::{Event, Form, Misfit, Outcome, Output, Point, Refusal, Source, Verdict};

const SECOND_THOUGHTS_MS: f64 = 150.0;

impl<P: Point> Round<P> {
    pub(super) fn finish_job(&mut self, entries: Vec<Entry>, outcomes: Vec<Outcome<P>>, cx: &mut Context<P>) {
        assert_eq!(entries.len(), outcomes.len(), "every claim has one outcome");
        for (entry, outcome) in entries.into_iter().zip(outcomes) {
            match (entry, outcome) {
                (Entry::Membership(from, membership), Outcome::Valid(_)) => {
                    self.take_good_membership(from, membership, cx)
                }
                (Entry::Membership(from, _), Outcome::Invalid) => {
                    cx.refuse(from, Some(self.slot()), Refusal::BadSignature)
                }
                (Entry::Membership(..), Outcome::Skipped) => {}
                (Entry::Votes(waiting), outcome) => {
                    let duty = self.duty_mut(waiting.message.committee);
                    duty.checking = Seats::new();
                    duty.wake_at(cx.now);
                    let result = match outcome {
                        Outcome::Valid(point) => self.count_verified(&waiting, point, cx),
                        Outcome::Invalid => Err(Refusal::BadSignature),
                        Outcome::Skipped => Err(Refusal::Identity),
                    };
                    if let Err(reason) = result {
                        self.turn_away(&waiting, reason, cx);
                    }
                }
            }
        }
        self.cell_pace.job_finished();
        self.home_pace.job_finished();
        self.root_pace.job_finished();
    }

    /// Counts a message whose signatures hold, or keeps it if it is a cut that we wanted.
    pub(super) fn count_verified(
        &mut self,
        waiting: &Waiting,
        point: P,
        cx: &mut Context<P>,
    ) -> Result<(), Refusal> {
        let (from, message) = (waiting.from, &waiting.message);
        let committee = message.committee;
        self.report_equivocation(message, cx);
        self.note_good_batch(from, message, cx);
        let is_wanted_cut = self.is_wanted_cut(waiting);
        let duty = self.duty_mut(committee);
        duty.wake_at(cx.now);
        duty.changes += 1;
        match duty.count.admit(message, point, from) {
            Ok(gained) => {
                duty.grew_at = cx.now;
                duty.drained_at = (duty.drained_at.max(cx.now) + DROP).min(cx.now + 2 * POURING);
                if waiting.delivery != Delivery::Answer && message.form == Form::Merge {
                    duty.pushed_at = cx.now;
                }
                if message.form != Form::Merge {
                    duty.originals.push(message.clone());
                }
                let answer = waiting.delivery == Delivery::Answer;
                cx.trace(Event::Accepted { from, message: message.clone(), answer });
                cx.emit(Output::Grew(self.slot(), committee));
                self.route(waiting, &gained, cx);
                if !self.duty(committee).waiting.is_empty() {
                    // A merge that is held back may overlap now, or be borne out.
                    self.queues.check_by(cx.now + cx.wait(SECOND_THOUGHTS_MS));
                }
            }
            Err(Misfit::NothingNew) if is_wanted_cut && duty.count.refine(message, point, from) => {
                duty.forwards.barred.push(message.seats.clone());
                cx.trace(Event::Kept { from, message: message.clone() });
                self.note_cut(message);
            }
            Err(misfit) => return Err(misfit.into()),
        }
        if let Some(ticket) = waiting.ticket {
            cx.emit(Output::Verdict(ticket, Verdict::Counted));
        }
        Ok(())
    }

    fn route(&mut self, waiting: &Waiting, gained: &Seats, cx: &mut Context<P>) {
        let committee = waiting.message.committee;
        let merger_row = match waiting.from {
            Source::Peer(peer) => self.place.merger_for(peer, committee),
            Source::Signer | Source::Api => None,
        };
        let (i_merge, is_answer) = (self.place.i_merge(committee), waiting.delivery == Delivery::Answer);
        let is_own = !matches!(waiting.from, Source::Peer(_));
        if is_answer {
            if let Source::Peer(peer) = waiting.from {
                cx.links.answered(peer);
            }
            if self.is_settled(committee, cx) && cx.now < self.view.at(2.0 / 3.0) {
                self.digests.repaired(cx);
            } else if self.is_settled(committee, cx) {
                self.digests.look_again(cx);
            }
            // What a merger gave us is already on its way to those whom we would pass it to.
            if merger_row.is_none_or(|row| i_merge == (row == self.place.row)) {
                self.duty_mut(committee).to_pass_on.add(gained);
            }
        } else if waiting.message.form != Form::Merge && !self.came_from_above(waiting, merger_row) {
            self.carry(waiting, cx);
        }
        if waiting.delivery == Delivery::Urgent {
            self.digests.wait_for_quiet(cx);
        }
        // A late vote of our own starts a wave when it is released, not now.
        if i_merge && !(is_own && waiting.delivery == Delivery::Late) {
            self.note_news(committee, gained, waiting.delivery, cx);
        }
    }

    /// Whether a single or batch came from a merger in the place of a sum, and so has been gathered already.
    fn came_from_above(&self, waiting: &Waiting, merger_row: Option<crate::Row>) -> bool {
        let committee = waiting.message.committee;
        let home = self.committee(committee).common_home(&waiting.message.seats);
        merger_row.is_some_and(|row| row == self.place.row || Some(row) == home)
    }
}
