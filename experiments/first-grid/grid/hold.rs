//! Holding back a thin merge until a better one has had time to come.
//!
//! A best aggregate never loses a vote, so a sum that leaves honest votes out and is padded with votes that
//! only its sender holds does lasting harm once counted: every honest total cuts across it. Repair can undo
//! that, a round trip at a time. It is cheaper not to count the thin sum while a full one may be on its way.

use types::{Seat, Seats};

use super::context::Context;
use super::gather::MAY_BE_OWED;
use super::round::Round;
use super::state::Waiting;
use crate::wire::Delivery;
use crate::{CommitteeIndex, Form, Message, Peer, Point, Row, Source, Time};

/// A merge that holds this share of what it could, or of what other committees' merges do, is not thin.
const FULL_ENOUGH: f64 = 0.8;
/// Another row's cell needs this much before its twin's has come, less if it beats that one's, and still less to escape
/// the longest hold. A large batch can make a censored cell look nearly full, and hoarded votes an honest one thin.
const FULL_ALONE: f64 = 0.92;
const FULL_IF_FULLEST: f64 = 0.6;
const FULL_IF_CONTRADICTED: f64 = 0.45;
/// How long after one-third slot a thin cell is counted after all, and a thin root.
const CELL_HOLD_MS: f64 = 250.0;
const ROOT_HOLD_MS: f64 = 600.0;
/// The same for either, if its sender and that one's twin contradict each other. Stand-ins need this long.
const CONTRADICTED_HOLD_MS: f64 = 900.0;
/// How long after one-third slot honest mergers have all sent something.
const HEARD_BY_MS: f64 = 170.0;
/// How long one is held at least, however late it comes.
const LEAST_HOLD_MS: f64 = 40.0;

impl<P: Point> Round<P> {
    /// When a queued merge may be checked, if not now.
    pub(super) fn held_until(&self, waiting: &Waiting, cx: &Context<P>) -> Option<Time> {
        let (Source::Peer(peer), message) = (waiting.from, &waiting.message) else { return None };
        let committee = message.committee;
        if !cx.links.is_open(peer) {
            // No better one will come from there, and nobody is left to cut this one once it no longer fits.
            return None;
        }
        let is_doubtful = || self.is_doubtful(peer, committee, &message.seats, cx);
        let is_contradicted = || self.is_contradicted(peer, committee);
        let is_outbid = || {
            let (duty, usual) = (self.duty(committee), self.usual_count());
            let expected = duty.supply.promised().map(|promised| promised.max(usual));
            expected
                .is_some_and(|expected| (duty.claimed_by(peer).len() as f64) < expected as f64 * FULL_ENOUGH)
        };
        let (hold, least) = if self.is_from_twin(waiting) {
            // The twin's sums are coarser than what we can get ourselves, so they are the last resort.
            (if is_doubtful() { CONTRADICTED_HOLD_MS } else { ROOT_HOLD_MS }, ROOT_HOLD_MS / 2.0)
        } else if waiting.delivery == Delivery::Answer {
            let is_thin = cx.settings.hold_back && self.is_thin_answer(peer, message);
            (
                is_thin
                    .then_some(ROOT_HOLD_MS)
                    .or((is_contradicted() && is_doubtful()).then_some(CONTRADICTED_HOLD_MS))?,
                0.0,
            )
        } else if !is_doubtful() {
            return None;
        } else if is_contradicted() || is_outbid() {
            (CONTRADICTED_HOLD_MS, LEAST_HOLD_MS)
        } else if self.place.i_merge(committee)
            || (cx.links.is_distrusted(peer) && !self.is_thin_claim(peer, committee))
        {
            (CELL_HOLD_MS, LEAST_HOLD_MS)
        } else {
            (ROOT_HOLD_MS, LEAST_HOLD_MS)
        };
        let until = (self.view.third() + cx.wait(hold)).max(waiting.arrived + cx.wait(least));
        (until > cx.now).then_some(until)
    }

    /// Whether a peer's single or batch has come to us on one of the ways that `gather` and `merge` take.
    /// One that has not may be a batch that overlaps what the mergers got, so it waits until their sums are in.
    pub(super) fn is_expected(&self, waiting: &Waiting, cx: &Context<P>) -> bool {
        let (Source::Peer(peer), message) = (waiting.from, &waiting.message) else { return true };
        let committee = message.committee;
        let is_home = message.seats.is_subset(&self.home(committee));

        if message.form == Form::Single || waiting.delivery == Delivery::Answer || self.is_split {
            return true;
        }
        // A distrusted source's own batch is not put off: with many such, every cell would be thin and late.
        if cx.links.is_distrusted(peer) && !self.place.i_merge(committee) {
            return false;
        }
        self.is_due_from(peer, message)
            || (is_home && (self.place.i_merge(committee) || !self.place.is_row_mate(peer)))
            || (is_home && (cx.now >= self.view.third() || !self.has_mergers(committee, cx)))
    }

    /// Whether this is a batch from a peer that has broken the rules, and too late to be owed. It is likely to overlap,
    /// and would keep the totals from agreeing just when they must.
    pub(super) fn is_put_off(&self, waiting: &Waiting, cx: &Context<P>) -> bool {
        matches!(waiting.from, Source::Peer(peer) if cx.links.is_distrusted(peer))
            && matches!(waiting.message.form, Form::Batch(_))
            && waiting.delivery != Delivery::Answer
            && waiting.arrived > self.view.third() + MAY_BE_OWED
            && self.is_owed(cx)
    }

    pub(super) fn turn_of_the_unexpected(&self, cx: &Context<P>) -> Time {
        self.view.third() + cx.wait(CELL_HOLD_MS)
    }

    /// Whether this is a merge that another merger of our own row and committee pushed.
    pub(super) fn is_from_twin(&self, waiting: &Waiting) -> bool {
        let committee = waiting.message.committee;
        waiting.message.form == Form::Merge
            && waiting.delivery != Delivery::Answer
            && self.place.i_merge(committee)
            && matches!(waiting.from, Source::Peer(peer) if self.place.is_row_mate(peer))
    }

    /// Whether a merger's sum of these seats is thin or from one we distrust, with nobody to bear it out.
    pub(super) fn is_doubtful(
        &self,
        peer: Peer,
        committee: CommitteeIndex,
        seats: &Seats,
        cx: &Context<P>,
    ) -> bool {
        let (duty, Some(row)) = (self.duty(committee), self.place.row_of(peer)) else { return false };
        let is_cell = seats.is_subset(&self.committee(committee).subtree(row).into());
        // Another row's merger sends a third row's cell only in repair, which cannot wait.
        if !cx.settings.hold_back || (!is_cell && row != self.place.row) {
            return false;
        }
        let (own, is_distrusted) =
            (self.fullness(peer, committee, row, is_cell), cx.links.is_distrusted(peer));
        let enough = if row == self.place.row { FULL_ENOUGH } else { FULL_ALONE };
        if own >= enough && !is_distrusted {
            return false;
        }
        let twins = || self.place.mergers(row, committee).filter(|twin| *twin != peer);
        let is_borne_out = || twins().map(|twin| duty.claimed_by(twin)).any(|claim| seats.is_subset(&claim));
        if row != self.place.row {
            let is_fullest = || {
                twins().all(|twin| {
                    !cx.is_live(twin) || (0.1..own * 0.9).contains(&self.fullness(twin, committee, row, true))
                })
            };
            return !is_borne_out()
                && (is_distrusted || !(self.is_split || (own >= FULL_IF_FULLEST && is_fullest())));
        }
        if is_distrusted && !is_borne_out() {
            return true;
        }
        if own >= FULL_ENOUGH {
            return false;
        }
        self.usual_fullness(is_cell, cx)
            .is_none_or(|usual| own < usual * FULL_ENOUGH && !(is_cell && is_borne_out()))
    }

    /// Whether a merger's cell cuts across its twin's. Honest ones agree.
    pub(super) fn cuts_across_twin(&self, peer: Peer, committee: CommitteeIndex) -> bool {
        self.against_twins(peer, committee, |_, _, _| true)
    }

    /// Whether it does, and is not clearly the better.
    fn is_contradicted(&self, peer: Peer, committee: CommitteeIndex) -> bool {
        self.against_twins(peer, committee, |own, other, all| {
            other > own || (own as f64) < all as f64 * FULL_IF_CONTRADICTED
        })
    }

    /// Puts a test to each twin's cell that cuts across a merger's. It gets the sizes of the two, and of the subtree.
    fn against_twins(
        &self,
        peer: Peer,
        committee: CommitteeIndex,
        test: impl Fn(usize, usize, usize) -> bool,
    ) -> bool {
        let (duty, Some(row)) = (self.duty(committee), self.place.merger_for(peer, committee)) else {
            return false;
        };
        let subtree = Seats::from(self.committee(committee).subtree(row));
        let cell_of = |merger| duty.claimed_by(merger).intersection(&subtree);
        let own = cell_of(peer);
        self.place.mergers(row, committee).map(cell_of).any(|other| {
            let is_crossed = !other.is_subset(&own) && !own.is_subset(&other) && !own.is_disjoint(&other);
            is_crossed && test(own.len(), other.len(), subtree.len())
        })
    }

    /// Whether a sum across subtrees would leave us with far less than its sender offered.
    fn is_thin_answer(&self, peer: Peer, message: &Message) -> bool {
        let duty = self.duty(message.committee);
        let gained = duty.count.seen().union(&message.seats).len() as f64;
        let claimed = duty.claimed_by(peer).difference(&self.home(message.committee));
        message.seats.len() * 8 > claimed.len()
            && gained - (duty.count.seen().intersection(&self.home(message.committee)).len() as f64)
                < claimed.len() as f64 * FULL_ENOUGH
            && self.committee(message.committee).common_home(&message.seats).is_none()
    }

    /// Whether a peer claims far fewer votes than we hold for our other committees.
    pub(super) fn is_thin_claim(&self, peer: Peer, committee: CommitteeIndex) -> bool {
        self.is_thin(committee, self.duty(committee).claimed_by(peer).len())
    }

    pub(super) fn is_thin(&self, committee: CommitteeIndex, claimed: usize) -> bool {
        let usual = self.usual_count();
        usual * 2 > self.committee(committee).size() && (claimed as f64) < usual as f64 * FULL_ENOUGH
    }

    /// How many votes we hold for a typical committee.
    pub(super) fn usual_count(&self) -> usize {
        let mut counts: Vec<usize> = self.duties.iter().map(|duty| duty.count.seen().len()).collect();
        *counts.select_nth_unstable(self.duties.len() / 2).1
    }

    /// The share of a row's subtree, or of all the others, that a peer says it holds.
    fn fullness(&self, peer: Peer, committee: CommitteeIndex, row: Row, is_cell: bool) -> f64 {
        let members = self.committee(committee);
        let subtree = members.subtree(row);
        let claims = self.duty(committee).dealings.get(&peer).into_iter().flat_map(|it| it.claims.sets());
        let inside = |seats: &Seats| seats.count_in(subtree.clone());
        let held: usize = claims.map(|it| if is_cell { inside(it) } else { it.len() - inside(it) }).sum();
        let at_home = Seat::range(subtree.clone()).len();
        let scope = if is_cell { at_home } else { members.size() - at_home };
        held.min(scope) as f64 / scope.max(1) as f64
    }

    /// How full our mergers' cells or roots are in a typical committee, once enough have come to tell.
    /// Committees are random samples of one electorate, so honest sums for them are about equally full.
    fn usual_fullness(&self, is_cell: bool, cx: &Context<P>) -> Option<f64> {
        let now = cx.now;
        let known = &self.queues.usual_fullness[usize::from(is_cell)];
        if let Some((_, usual)) = known.get().filter(|(at, _)| *at == now) {
            return usual;
        }
        let row = self.place.row;
        let fullest = |committee| {
            self.place
                .mergers(row, committee)
                .map(|peer| self.fullness(peer, committee, row, is_cell))
                .reduce(f64::max)
        };
        let mut all: Vec<f64> =
            self.committees().filter_map(fullest).filter(|fullness| *fullness > 0.0).collect();
        all.sort_by(f64::total_cmp);
        // Hostile mergers send first, so until honest ones must have spoken, nearly all have to be heard.
        let heard_enough = if now < self.view.third() + cx.wait(HEARD_BY_MS) { 0.85 } else { 0.25 };
        let usual =
            (all.len() as f64 >= heard_enough * self.duties.len() as f64).then(|| all[all.len() * 2 / 3]);
        known.set(Some((now, usual)));
        usual
    }
}
