//! Rule 10: when a committee's whole column is lost or silent, the next in the public order takes over.
//!
//! Each node decides that for itself, and then runs the three hops again with the new mergers. One that errs only
//! follows a node that has the total anyway, and sends its originals to nodes that carry them on.

use std::sync::Arc;

use super::repair::{Lacking, Repair};
use super::state::Fetcher;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{ENOUGH_MERGERS, SLACK, Scene, Times};
use crate::column::spread::Following;
use crate::column::tally::Duty;
use crate::wire::{Mark, WantKind};
use crate::{CommitteeIndex, Message, Output, Peer, Point, Time};

/// A column has failed if it has brought under one in so many of the votes that the others have. A censor leaves more.
const LACKING: f64 = 3.0;
/// A committee with fewer expected votes may well have none.
const FEW_VOTES: f64 = 4.0;
/// A column is out of reach once so many of its silent mergers would have answered, if it were like any other.
const EXPECTED_ACKS: f64 = 4.0;
/// No slot has time for more.
const MOST_TAKEOVERS: u8 = 3;

impl Fetcher {
    /// In each round, finds the committees that lack votes.
    pub(crate) fn suspect_columns<P: Point>(
        &mut self,
        duties: &[Duty<P>],
        following: &[Following],
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        let place = &scene.place;
        let is_time = !place.has_spares_in_reach() && io.now >= scene.times.third && !io.peers.is_scarce();
        // Only one committee's lack is its column's fault. If all lack votes, the votes or the network are slow.
        let size = |duty: &Duty<P>| scene.committee(duty.committee).size() as f64;
        // Our own votes that wait for a late wave are no sign that any column has had votes to bring.
        let waiting = |duty: &Duty<P>| {
            duty.own.unshown.difference(duty.holding.owed()).union(&duty.own.held_back).len()
        };
        let brought = |duty: &Duty<P>| duty.held().saturating_sub(waiting(duty));
        let shares = duties.iter().map(|duty| brought(duty) as f64 / size(duty));
        let mut shares = Vec::from_iter(shares.take_while(|_| is_time).filter(|it| it.is_finite()));
        shares.sort_by(f64::total_cmp);
        // A lone committee has none to be compared with. It must have votes, and no sum at all, for two rounds longer
        // than a column that is merely slow is given to send one.
        let has_proof = |(duty, it): (&Duty<P>, &Following)| {
            let unshown = &duty.own.unshown;
            let is_due =
                !unshown.is_disjoint(duty.holding.owed()) || io.now >= scene.times.late_totals(1).end;
            !duty.i_merge && !it.has_any_sum() && !unshown.is_empty() && is_due
        };
        let is_overdue = io.now >= scene.times.first_round + scene.times.round() * 3 / 2;
        let usual = match shares[..] {
            [_] if is_overdue && duties.iter().zip(following).any(has_proof) => io.turnout,
            [] | [_] => 0.0,
            _ => shares[shares.len() / 2],
        };
        for (Lacking { takeover, .. }, duty) in self.duties.iter_mut().zip(duties) {
            let expected = usual * size(duty);
            let enough = (expected / LACKING).ceil() as usize;
            let is_suspect = expected >= FEW_VOTES
                && duty.held() < enough
                && !takeover.is_under_way(io.now)
                && place.takeovers(duty.committee) < MOST_TAKEOVERS;
            if is_suspect && !takeover.is_suspicious() {
                dial_next_column(duty, scene, io);
            }
            // To try a long column a few at a time would take the rest of the slot. A guest would have to call each,
            // and where there are standbys, only trouble keeps those from it.
            if is_suspect
                && place.me.is_some()
                && (scene.effort.standby_calls == 0 || io.peers.is_troubled())
                && mergers_in_vain(duty, scene, io) >= place.topology.mergers_per_row()
            {
                for node in Vec::from_iter(
                    place
                        .column(duty.committee)
                        .filter(|it| !io.peers.is_silent(*it) && !io.peers.is_probed(*it)),
                ) {
                    io.probe(node, scene.slot(), Turn::Request);
                }
            }
            takeover.suspect(is_suspect.then_some(enough));
        }
    }

    pub(crate) fn is_suspicious(&self) -> bool {
        self.duties.iter().any(|it| it.takeover.is_suspicious())
    }

    /// Takes a digest if it answers our question about those committees: with these marks, or with none because the peer
    /// holds what we do. Returns whether it does.
    pub(crate) fn take_polled(&mut self, from: Peer, salt: u16, marks: &[Mark]) -> bool {
        let is_polled = self.digests.take_polled(from, salt);
        for (at, it) in self.duties.iter_mut().enumerate().take_while(|_| is_polled) {
            it.takeover.compare(marks.get(at));
        }
        is_polled
    }

    pub(crate) fn failed_columns<P: Point>(
        &self,
        duties: &[Duty<P>],
        scene: &Scene,
        io: &Io<P>,
    ) -> Vec<CommitteeIndex> {
        let has_failed = |(Lacking { takeover, .. }, duty): &(&Lacking, &Duty<P>)| {
            let in_vain = if duty.i_merge { 0 } else { mergers_in_vain(duty, scene, io) };
            let beyond_chance =
                scene.place.column(duty.committee).take((EXPECTED_ACKS / io.peers.reach()) as usize).count();
            // A split makes all committees uneven, so others' lack then needs some silence too.
            // But they may have taken over before us, and lack nothing.
            let is_likely =
                !(io.peers.has_been_troubled() || io.peers.may_be_split()) || in_vain >= ENOUGH_MERGERS;
            in_vain >= beyond_chance || (is_likely && takeover.is_shared())
        };
        let lacking =
            self.duties.iter().zip(duties).filter(|(it, duty)| it.takeover.is_lacking(|| duty.held()));
        lacking.filter(has_failed).map(|(_, duty)| duty.committee).collect()
    }

    /// Begins anew with the mergers that the scene now names.
    pub(crate) fn turn_to_new_column(&mut self, at: usize, times: &Times, now: Time) {
        // They have checked no seals ahead.
        let (it, path) = (&mut self.duties[at], times.path() + SLACK);
        it.takeover.begin((now + path).min(times.due_after(now) - 4 * SLACK));
        (it.walk, it.doubt) = Default::default();
    }

    /// As a new merger, we would have pushed this merge.
    pub(crate) fn keep_cell(&mut self, cell: Arc<Message>) {
        self.duties[usize::from(cell.committee)].takeover.add_cell(cell);
    }

    /// A roster node wants those.
    pub(crate) fn add_asker(&mut self, at: usize, peer: Peer) {
        self.duties[at].takeover.add_asker(peer);
    }

    /// Gives the other new mergers the cells that they have asked for and not had.
    pub(crate) fn answer_with_cells<P>(
        &mut self,
        duties: &[Duty<P>],
        scene: &Scene,
        mut send: impl FnMut(Peer, &Arc<Message>, &Duty<P>),
    ) {
        for (it, duty) in self.duties.iter_mut().zip(duties).filter(|(_, duty)| duty.i_merge) {
            let is_in_column = |peer: Peer| scene.place.merger_for(peer, duty.committee).is_some();
            it.takeover.answer(is_in_column, |peer, cell| send(peer, cell, duty));
        }
    }
}

impl<P: Point> Repair<'_, P> {
    /// A new merger asks the others for their cells, and its row's sources for their votes.
    pub(crate) fn join_column(&mut self, scene: &Scene, io: &Io<P>) {
        for node in scene.place.column(self.duty.committee) {
            self.requests.plan_rest(WantKind::Cells, Peer::Node(node));
        }
        // Until then most have yet to vote.
        if io.now >= scene.times.third {
            self.ask_sources([scene.place.row], usize::MAX, io.now + 2 * SLACK, scene, io);
        }
    }
}

/// How many of the mergers are silent, unless one has answered since one-third slot.
fn mergers_in_vain<P: Point>(duty: &Duty<P>, scene: &Scene, io: &Io<P>) -> usize {
    let column = scene.place.column(duty.committee);
    let is_heard = |node| io.peers.is_live(node) && io.peers.has_answered_since(node, scene.times.third);
    if column.clone().any(is_heard) { 0 } else { column.filter(|node| io.peers.is_silent(*node)).count() }
}

/// A node that has to call its peers would else lose a round trip to each new merger.
fn dial_next_column<P: Point>(duty: &Duty<P>, scene: &Scene, io: &mut Io<P>) {
    let (place, members) = (&scene.place, scene.committee(duty.committee));
    let is_needed = |row: &_| *row == place.row || duty.own.unshown.count_in(members.subtree(*row)) > 0;
    for row in place.rows().filter(is_needed) {
        let next = place.mergers_after(place.takeovers(duty.committee) + 1, row, duty.committee);
        io.outputs.extend(next.filter(|node| !place.is_me(*node)).map(Output::Dial));
    }
}
