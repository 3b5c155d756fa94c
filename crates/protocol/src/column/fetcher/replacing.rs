//! Rule 10: when a committee's whole column is lost or silent, the next in the public order takes over.
//!
//! Each node decides that for itself, and then runs the three hops again with the new mergers. One that errs only
//! follows a node that has the total anyway, and sends its originals to nodes that carry them on.

use std::sync::Arc;

use crate::column::egress::{Io, Turn};
use crate::column::policy::{ENOUGH_MERGERS, SLACK, Scene};
use crate::column::shell::{Duty, SlotState};
use crate::column::verify::Waiting;
use crate::wire::{Mark, WantKind};
use crate::{CommitteeIndex, Output, Peer, Point, Source};

/// A column has failed if it has brought under one in so many of the votes that the others have. A censor leaves more.
const LACKING: f64 = 3.0;
/// A committee with fewer expected votes may well have none.
const FEW_VOTES: f64 = 4.0;
/// A column is out of reach once so many of its silent mergers would have answered, if it were like any other.
const EXPECTED_ACKS: f64 = 4.0;
/// No slot has time for more.
const MOST_TAKEOVERS: u8 = 3;

impl<P: Point> SlotState<P> {
    /// In each round, finds the committees that lack votes. Returns whether there are any.
    pub(crate) fn suspect_columns(&mut self, io: &mut Io<P>) -> bool {
        let (scene, place) = (&self.scene, &self.scene.place);
        let is_time = !place.has_spares_in_reach() && io.now >= scene.times.third && !io.peers.is_scarce();
        // Only one committee's lack is its column's fault. If all lack votes, the votes or the network are slow.
        let size = |duty: &Duty<P>| scene.committee(duty.committee).size() as f64;
        // Our own votes that wait for a late wave are no sign that any column has had votes to bring.
        let brought = |duty: &Duty<P>| duty.held().saturating_sub(duty.carrier.held_back().len());
        let shares = self.duties.iter().map(|duty| brought(duty) as f64 / size(duty));
        let mut shares = Vec::from_iter(shares.take_while(|_| is_time).filter(|it| it.is_finite()));
        shares.sort_by(f64::total_cmp);
        // A lone committee has none to be compared with. It must have votes, and no sum at all, for two rounds longer
        // than a column that is merely slow is given to send one.
        let has_proof =
            |duty: &Duty<P>| !duty.i_merge && !duty.walk.has_any_sum() && !duty.carrier.unshown().is_empty();
        let is_overdue = io.now >= scene.times.first_round + scene.times.round() * 3 / 2;
        let usual = match shares[..] {
            [_] if is_overdue && self.duties.iter().any(has_proof) => io.turnout,
            [] | [_] => 0.0,
            _ => shares[shares.len() / 2],
        };
        for duty in &mut self.duties {
            let expected = usual * size(duty);
            let enough = (expected / LACKING).ceil() as usize;
            let is_suspect = expected >= FEW_VOTES
                && duty.held() < enough
                && !duty.takeover.is_under_way(io.now)
                && place.takeovers(duty.committee) < MOST_TAKEOVERS;
            if is_suspect && !duty.takeover.is_suspicious() {
                duty.dial_next_column(scene, io);
            }
            // To try a long column a few at a time would take the rest of the slot. A guest would have to call each.
            if is_suspect
                && place.me.is_some()
                && duty.mergers_in_vain(scene, io) >= place.topology.mergers_per_row()
            {
                for node in Vec::from_iter(
                    place
                        .column(duty.committee)
                        .filter(|it| !io.peers.is_silent(*it) && !io.peers.is_probed(*it)),
                ) {
                    io.probe(node, scene.slot(), Turn::Request);
                }
            }
            duty.takeover.suspect(is_suspect.then_some(enough));
        }
        self.replace_failed_columns(io);
        self.duties.iter().any(|duty| duty.takeover.is_suspicious())
    }

    /// A peer has answered our digest with these marks, or with none because it holds what we do.
    pub(crate) fn compare_suspicions(&mut self, marks: &[Mark], io: &mut Io<P>) {
        for (at, duty) in self.duties.iter_mut().enumerate() {
            duty.takeover.compare(marks.get(at));
        }
        self.replace_failed_columns(io);
    }

    fn replace_failed_columns(&mut self, io: &mut Io<P>) {
        let has_failed = |duty: &&Duty<P>| {
            let in_vain = if duty.i_merge { 0 } else { duty.mergers_in_vain(&self.scene, io) };
            let beyond_chance = self
                .scene
                .place
                .column(duty.committee)
                .take((EXPECTED_ACKS / io.peers.reach()) as usize)
                .count();
            // A split makes all committees uneven, so others' lack then needs some silence too.
            // But they may have taken over before us, and lack nothing.
            let is_likely = !io.peers.has_been_troubled() || in_vain >= ENOUGH_MERGERS;
            in_vain >= beyond_chance || (is_likely && duty.takeover.is_shared())
        };
        let lacking = self.duties.iter().filter(|duty| duty.takeover.is_lacking(|| duty.held()));
        let failed = Vec::from_iter(lacking.filter(has_failed).map(|duty| duty.committee));
        failed.iter().for_each(|committee| self.take_over(*committee, io));
        if !failed.is_empty() {
            self.meet_mates(io);
        }
    }

    fn take_over(&mut self, committee: CommitteeIndex, io: &mut Io<P>) {
        // We may be wrong, so the old column's witnesses get our originals too.
        self.duties[usize::from(committee)].doubt_gatherers();
        self.carry(io);
        Arc::make_mut(&mut self.scene.place).take_over(committee);
        let (scene, duty) = (&self.scene, &mut self.duties[usize::from(committee)]);
        // Its mergers have checked no seals ahead.
        let path = scene.times.first_round.since(scene.times.third) + SLACK;
        duty.takeover.begin((io.now + path).min(scene.times.due_after(io.now) - 4 * SLACK));
        let mut waiting = duty.turn_to_new_column(scene, io);
        if duty.i_merge {
            scene
                .place
                .column(committee)
                .for_each(|node| duty.requests.plan_rest(WantKind::Cells, Peer::Node(node)));
            duty.ask_sources([scene.place.row], usize::MAX, io.now + 2 * SLACK, scene, io);
        }
        waiting.extend(self.queue.take_held_if(|it| it.message.committee == committee));
        self.enqueue_fullest_first(waiting, io);
    }

    /// Gives the other new mergers the cells that they have asked for and not had.
    pub(crate) fn answer_with_cells(&mut self, io: &mut Io<P>) {
        for Duty { takeover, holding, committee, .. } in self.duties.iter_mut().filter(|duty| duty.i_merge) {
            let is_in_column = |peer: Peer| self.scene.place.merger_for(peer, *committee).is_some();
            takeover.answer(is_in_column, |peer, cell| {
                self.server.answer(peer, cell, false, holding.owed(), &self.scene, io);
            });
        }
    }
}

impl<P: Point> Duty<P> {
    /// How many of the mergers are silent, unless one has answered since one-third slot.
    fn mergers_in_vain(&self, scene: &Scene, io: &Io<P>) -> usize {
        let column = scene.place.column(self.committee);
        let is_heard = |node| io.peers.is_live(node) && io.peers.has_answered_since(node, scene.times.third);
        if column.clone().any(is_heard) { 0 } else { column.filter(|node| io.peers.is_silent(*node)).count() }
    }

    /// A node that has to call its peers would else lose a round trip to each new merger.
    fn dial_next_column(&self, scene: &Scene, io: &mut Io<P>) {
        let (place, members) = (&scene.place, scene.committee(self.committee));
        let is_needed =
            |row: &_| *row == place.row || self.carrier.unshown().count_in(members.subtree(*row)) > 0;
        for row in place.rows().filter(is_needed) {
            let next = place.mergers_after(place.takeovers(self.committee) + 1, row, self.committee);
            io.outputs.extend(next.filter(|node| !place.is_me(*node)).map(Output::Dial));
        }
    }

    /// Begins anew with the mergers that the scene now names. Returns the sums that were waiting for their turn.
    fn turn_to_new_column(&mut self, scene: &Scene, io: &mut Io<P>) -> Vec<Waiting> {
        // The sources of what we gathered for the old column may be gone.
        for (_, piece) in self.pool.since(0).filter(|(_, it)| self.i_merge && it.is_first_hand) {
            let home = scene.committee(self.committee).common_home(&piece.seats);
            let is_carried = !piece.seats.is_disjoint(self.carrier.loose());
            if let (Some(original), Some(home), Source::Peer(_)) = (&piece.original, home, piece.from)
                && !is_carried
            {
                self.carrier.carry(original.clone(), home, None, false);
            }
        }
        self.i_merge = scene.place.i_merge(self.committee);
        let waiting = std::mem::take(&mut self.walk).into_waiting();
        (self.cells, self.doubt) = Default::default();
        self.carrier.choose_anew();
        self.carry_at = io.now;
        self.follow(scene, io);
        waiting
    }
}
