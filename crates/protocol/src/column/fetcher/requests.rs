//! Rule 7: one duty's requests: those that are planned, and those that have been made.
//!
//! Any part may plan one, and only the `scheduler` sends it. A merge that is not pushed in the column is taken only in
//! answer to one.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use types::Seats;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{NEVER, Scene, WANTS_PER_DUTY, answers_for, spend};
use crate::wire::{Item, Want, WantKind};
use crate::{Event, Peer, Time};

/// What a peer is to be asked for, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ask {
    /// All that we lack when the request leaves.
    Rest(WantKind),
    /// Its own votes, which its row's cells have left out.
    LeftOut,
    /// Votes that it has shown, as far as they are still unseen.
    Shown,
    /// The same, if it has not given them.
    ShownAgain,
    /// The pieces that hold these seats, whether we hold them or not.
    Cut,
    /// The same, if it has not given them.
    CutAgain,
    /// Votes that a node outside the column has shown. It may be their last holder, but its sums are coarse and would be
    /// in the way of the column's. So it is asked only once the column has run dry.
    Lead,
}

/// What one peer has been asked for.
#[derive(Debug, Default)]
struct Asked {
    /// In requests for the rest, and for pieces.
    rest: Seats,
    pieces: Seats,
    has_insisted: bool,
    count: usize,
    /// How many more answers are taken from it.
    credit: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Requests {
    planned: BTreeMap<(Ask, Peer), (Seats, Time)>,
    due: Option<Time>,
    asked: FxHashMap<Peer, Asked>,
}

impl Requests {
    /// A peer is to be asked by this time. Plans of one kind for one peer become one request.
    pub(crate) fn plan(&mut self, ask: Ask, peer: Peer, seats: &Seats, due: Time) {
        let (all, earliest) = self.planned.entry((ask, peer)).or_insert((Seats::new(), due));
        all.add(seats);
        *earliest = due.min(*earliest);
        self.due = Some(self.next_due().min(due));
    }

    /// A peer is to be told at once what we hold.
    pub(crate) fn plan_rest(&mut self, kind: WantKind, peer: Peer) {
        self.plan(Ask::Rest(kind), peer, &Seats::new(), Time(0));
    }

    pub(crate) fn call_off(&mut self, ask: Ask, peer: Peer) {
        self.planned.remove(&(ask, peer));
    }

    pub(crate) fn next_due(&self) -> Time {
        self.due.unwrap_or(NEVER)
    }

    pub(crate) fn take_due(&mut self, now: Time) -> Vec<(Ask, Peer, Seats)> {
        let due = self.planned.extract_if(.., |_, (_, due)| *due <= now);
        let due = due.map(|((ask, peer), (seats, _))| (ask, peer, seats)).collect();
        self.due = self.planned.values().map(|(_, due)| *due).min();
        due
    }

    /// Returns whether the request has left.
    pub(crate) fn send<P>(&mut self, to: Peer, want: Want, scene: &Scene, io: &mut Io<P>) -> bool {
        let is_made = self.make(to, &want, scene, io);
        if is_made {
            io.outbox.put(to, scene.slot(), &Item::Want(want), Turn::Request);
        }
        is_made
    }

    /// Has answers to a request taken from now on, if the quota allows it.
    pub(crate) fn make<P>(&mut self, to: Peer, want: &Want, scene: &Scene, io: &mut Io<P>) -> bool {
        let (asked, is_for_pieces) = (self.asked.entry(to).or_default(), want.kind == WantKind::Only);
        if io.peers.is_banned(to) || !spend(&mut asked.count, scene.for_all_rounds(WANTS_PER_DUTY)) {
            return false;
        }
        if is_for_pieces { &mut asked.pieces } else { &mut asked.rest }.add(&want.wanted);
        let (slot, committee) = (scene.slot(), want.committee);
        asked.credit += answers_for(want.wanted.len(), scene.place.i_merge_first(committee));
        io.trace(Event::Asked { to, slot, committee, value: None, want: want.wanted.clone() });
        true
    }

    /// Those of these seats whose pieces a peer has not been asked for.
    pub(crate) fn unasked(&self, peer: Peer, seats: &Seats) -> Seats {
        self.asked.get(&peer).map_or_else(|| seats.clone(), |asked| seats.difference(&asked.pieces))
    }

    /// Whether a sum of these seats answers what a peer was asked, and is within its quota. If so, it uses that.
    pub(crate) fn take_answer(&mut self, peer: Peer, seats: &Seats) -> bool {
        let Some(asked) = self.asked.get_mut(&peer).filter(|asked| asked.credit > 0) else { return false };
        let is_asked_for = !seats.is_disjoint(&asked.rest) || !seats.is_disjoint(&asked.pieces);
        asked.credit -= usize::from(is_asked_for);
        is_asked_for
    }

    /// A peer's answer for the rest did not fit. Once, it is asked for its pieces instead.
    pub(crate) fn insist(&mut self, peer: Peer) {
        let is_first = |it: &mut Asked| !it.rest.is_empty() && !std::mem::replace(&mut it.has_insisted, true);
        if self.asked.get_mut(&peer).is_some_and(is_first) {
            self.plan_rest(WantKind::Fine, peer);
        }
    }

    /// Whether the peer has been asked for any of these votes. It pushes them if its link has had all its answers.
    pub(crate) fn covers_rest(&self, peer: Peer, seats: &Seats) -> bool {
        self.asked.get(&peer).is_some_and(|asked| !seats.is_disjoint(&asked.rest))
    }

    /// Whether it answers a request for pieces.
    pub(crate) fn covers_piece(&self, peer: Peer, seats: &Seats) -> bool {
        self.asked.get(&peer).is_some_and(|asked| !seats.is_disjoint(&asked.pieces))
    }
}
