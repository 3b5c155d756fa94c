//! Answering requests.
//!
//! A request stands for a while, so that votes which come later follow without another round trip. Every
//! answer holds a vote that was asked for, and none is sent twice on a link.

use std::sync::Arc;
use std::time::Duration;

use types::Seats;

use super::context::Context;
use super::limits::ANSWERS_PER_DUTY;
use super::round::Round;
use super::state::Request;
use crate::wire::{Delivery, Grain};
use crate::{CommitteeIndex, Event, Form, Known, Message, Peer, Piece, Point, Source, Tally, Value};

pub(super) const STANDS_FOR: Duration = Duration::from_millis(1000);
/// How many pieces are sent one by one: as a rule, and by a node with few links left, where votes are few too.
const FINE: usize = 3;
const FINE_AMONG_FEW: usize = 24;
/// A cell that has grown within this time is not cut yet.
const GROWING_MS: f64 = 110.0;
const ANSWER_PACE: Duration = Duration::from_millis(25);
/// A total is a long bitlist and a dear check, and is soon out of date.
const TOTALS_PACE_MS: f64 = 90.0;
/// How often a growing total is sent although it may not fit.
const SHOW_PACE_MS: f64 = 180.0;
/// A merger wants cells. It gets a sum that spans subtrees only when cutting that has had this long to work.
const COARSE_AFTER: Duration = Duration::from_millis(200);

impl<P: Point> Round<P> {
    pub(super) fn take_request(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        value: Arc<Value>,
        want: Seats,
        grain: Grain,
        cx: &Context<P>,
    ) {
        let scopes = match grain {
            Grain::Cells => self.subtrees_of(committee, &want),
            Grain::Exact | Grain::Rest | Grain::Total => vec![self.committee(committee).all()],
        };
        let duty = self.duty_mut(committee);
        // A newer word on what the peer holds replaces the older.
        duty.requests.retain(|older| {
            older.peer != peer
                || older.value != value
                || grain == Grain::Exact
                || older.grain == Grain::Exact
                || older.want.is_disjoint(&want)
        });
        duty.requests.push(Request {
            peer,
            value,
            want,
            grain,
            scopes,
            arrived: cx.now,
            served: None,
            shown_at: None,
            review_at: None,
            next_answer: cx.now,
        });
        duty.wake_at(cx.now);
    }

    pub(super) fn serve(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        let mut requests = std::mem::take(&mut self.duty_mut(committee).requests);
        // Cuts that the deadline has overtaken are not worth the strength of a node that is short of it.
        let (deadline, spares_itself) = (self.view.at(2.0 / 3.0), !self.is_owed(cx) && self.is_crowded());
        requests.retain(|request| {
            let is_overtaken = spares_itself && request.grain != Grain::Total && request.arrived < deadline;
            !is_overtaken && cx.now < request.arrived + STANDS_FOR && cx.links.is_open(request.peer)
        });
        for request in &mut requests {
            let state = (
                self.duty(committee).changes,
                request.grain == Grain::Cells && cx.now >= request.arrived + COARSE_AFTER,
            );
            if cx.now < request.next_answer {
                self.duty_mut(committee).wake_at(request.next_answer);
                continue;
            }
            let is_reviewed = request.review_at.take_if(|at| *at <= cx.now).is_some();
            request.review_at.inspect(|at| self.duty_mut(committee).wake_at(*at));
            if request.served.replace(state) == Some(state) && !is_reviewed {
                if request.grain == Grain::Cells && !state.1 {
                    self.duty_mut(committee).wake_at(request.arrived + COARSE_AFTER);
                }
                continue;
            }
            for scope in request.scopes.clone() {
                self.serve_scope(committee, request, &scope, cx);
            }
            if request.grain == Grain::Cells {
                self.serve_coarse(committee, request, cx);
            }
        }
        requests.retain(|request| !request.want.is_empty());
        self.duty_mut(committee).requests = requests;
    }

    fn serve_scope(
        &mut self,
        committee: CommitteeIndex,
        request: &mut Request,
        scope: &Seats,
        cx: &mut Context<P>,
    ) {
        let duty = self.duty(committee);
        let Some(tally) = duty.count.tally(&request.value) else { return };
        if request.grain != Grain::Exact {
            let theirs = tally.pieces().iter().filter(|piece| piece.from == Source::Peer(request.peer));
            theirs.for_each(|piece| request.want.remove(&piece.seats));
        }
        let want = request.want.intersection(scope);
        if want.intersection(&tally.total().seats).is_disjoint(&duty.public(cx.now)) {
            return;
        }
        // A few small pieces go as they are, since what is never summed need never be cut.
        let (pieces, stuck) = tally.cover(&want);
        let most = if self.digests.has_few_peers() { FINE_AMONG_FEW } else { FINE };
        let is_small = |piece: &&Piece<P>| self.committee(committee).common_home(&piece.seats).is_some();
        let (small, large): (Vec<_>, Vec<_>) = pieces.into_iter().partition(is_small);
        if stuck.is_empty() && small.len() <= most && (large.is_empty() || most > FINE) {
            let groups = small.chunks(1).chain([large.as_slice()]);
            let messages: Vec<_> = groups.map(|pieces| message_of(committee, tally, pieces)).collect();
            for message in messages {
                self.answer(committee, request, message, cx);
            }
            return;
        }
        // Our whole sum is sure to fit if it contains theirs. If not it still may, and shows them what we have.
        let is_nested = scope.difference(&want).is_subset(&tally.total().seats);
        let shows_again = self.is_owed(cx) && (!self.is_crowded() || self.place.i_merge(committee));
        let may_show = request.shown_at.is_none_or(|at| shows_again && cx.now >= at + cx.wait(SHOW_PACE_MS));
        let is_worth_sending = is_nested || (!stuck.is_empty() && may_show);
        if is_worth_sending && !is_nested {
            request.shown_at = Some(cx.now);
        }
        let whole =
            (request.grain != Grain::Exact && is_worth_sending).then(|| tally.shared(scope)).flatten();
        let whole = whole.and_then(|whole| merge(committee, tally, whole));
        let wanted = request.want.clone();
        if self.answer(committee, request, whole, cx) && is_nested {
            return;
        }
        request.want = wanted;
        // A peer that asked for a total may have had the votes elsewhere by now, or ours may yet come to contain its own.
        if request.grain != Grain::Total || stuck.is_empty() || self.last_call(cx).contains(&cx.now) {
            let tally = self.duty(committee).count.tally(&request.value);
            let parts = tally.and_then(|tally| message_of(committee, tally, &tally.cover(&want).0));
            self.answer(committee, request, parts, cx);
        }
        if !stuck.is_empty() {
            let show_at = request
                .shown_at
                .filter(|_| shows_again && !is_worth_sending)
                .map(|at| at + cx.wait(SHOW_PACE_MS));
            let parts_at =
                Some(self.last_call(cx).start).filter(|at| request.grain == Grain::Total && cx.now < *at);
            if let Some(again) =
                show_at.into_iter().chain(parts_at).min().filter(|_| request.grain != Grain::Exact)
            {
                request.review_at = Some(again);
                self.duty_mut(committee).wake_at(again);
            }
        }
        if request.grain == Grain::Total {
            return;
        }
        // While we are still gaining votes, our cell may yet come to contain theirs, which needs no cut.
        let settled_at = (self.duty(committee).grew_at + cx.wait(GROWING_MS))
            .min(request.arrived + cx.wait(3.0 * GROWING_MS));
        if request.grain != Grain::Cells || settled_at <= cx.now || self.digests.has_few_peers() {
            self.need_cut(committee, &request.value, &stuck, request.peer, cx);
        } else if !stuck.is_empty() {
            (request.served, request.next_answer) = (None, request.next_answer.max(cx.now + ANSWER_PACE));
            self.duty_mut(committee).wake_at(settled_at);
        }
    }

    fn serve_coarse(&mut self, committee: CommitteeIndex, request: &mut Request, cx: &mut Context<P>) {
        let Some(tally) = self.duty(committee).count.tally(&request.value) else { return };
        if request.want.is_disjoint(&tally.total().seats) {
            return;
        }
        if cx.now < request.arrived + COARSE_AFTER {
            return self.duty_mut(committee).wake_at(request.arrived + COARSE_AFTER);
        }
        let message = message_of(committee, tally, &tally.cover(&request.want).0);
        self.answer(committee, request, message, cx);
    }

    /// Sends an answer, unless it is a repeat or over the ration.
    fn answer(
        &mut self,
        committee: CommitteeIndex,
        request: &mut Request,
        message: Option<Arc<Message>>,
        cx: &mut Context<P>,
    ) -> bool {
        let ration = ANSWERS_PER_DUTY.min(self.committee(committee).size().saturating_sub(1).max(1));
        let spent = self.duty(committee).answered_before.get(&request.peer).copied().unwrap_or(0);
        let (Some(message), sent) = (message, &mut self.duty_mut(committee).with(request.peer).answers_sent)
        else {
            return false;
        };
        let is_repeat =
            sent.iter().any(|earlier| earlier.value == message.value && earlier.seats == message.seats);
        if is_repeat || spent + sent.len() >= ration {
            return false;
        }
        sent.push(message.clone());
        request.want.remove(&message.seats);
        let is_total = matches!(request.grain, Grain::Total | Grain::Rest) && !self.digests.has_few_peers();
        request.next_answer = cx.now + if is_total { cx.wait(TOTALS_PACE_MS) } else { ANSWER_PACE };
        cx.send_votes(&[request.peer], &message, Delivery::Answer);
        cx.trace(Event::Answered { to: request.peer, message });
        true
    }
}

/// The sum of these pieces. Our own single or batch goes as it came, with its seals.
fn message_of<P: Point>(
    committee: CommitteeIndex,
    tally: &Tally<P>,
    pieces: &[&Piece<P>],
) -> Option<Arc<Message>> {
    match pieces {
        [Piece { original: Some(original), from: Source::Signer | Source::Api, .. }] => {
            Some(original.clone())
        }
        _ => merge(committee, tally, Known::sum(pieces.iter().copied())),
    }
}

fn merge<P: Point>(committee: CommitteeIndex, tally: &Tally<P>, sum: Known<P>) -> Option<Arc<Message>> {
    (!sum.point.is_identity()).then(|| {
        let (value, signature) = (tally.value().clone(), sum.point.to_bytes());
        Arc::new(Message { committee, value, seats: sum.seats, signature, form: Form::Merge })
    })
}
