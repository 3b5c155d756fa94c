//! Rule 7: sends every request, out of one allowance for each round.
//!
//! What a merger lacks goes first, since its followers wait for that too. A node that is behind asks for less. A request
//! is worded only as it leaves, so it names nothing that has come meanwhile.

use std::cmp::Reverse;

use types::Seats;

use super::allowance::Allowance;
use super::requests::Ask;
use super::walking::Lack;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{NEVER, SLACK, Scene, TICK};
use crate::column::shell::{Duty, SlotState};
use crate::wire::{Want, WantKind};
use crate::{Peer, Point, Time};

/// The frames of one round's allowance, for what others wait for too.
const FOR_THE_COLUMN: usize = 64;

/// A lone go-between has every column to deal with.
const FOR_A_BRIDGE: usize = 256;
/// More pieces than this are dear, and the next cell may well hold them all.
const FEW_RUNS: usize = 16;

impl<P: Point> SlotState<P> {
    /// How many frames of the allowance may have been spent, if a duty is to have more.
    fn room_for(&self, duty: &Duty<P>, io: &Io<P>) -> usize {
        match (self.scene.is_congested(io), duty.i_merge || duty.links.is_followed()) {
            // What we lack is in our own queue, and each answer would lengthen that.
            _ if self.queue.is_behind() && io.now < self.scene.times.deadline => 0,
            (true, _) => self.scene.effort.congested,
            (false, true) => FOR_THE_COLUMN,
            (false, false) => self.scene.effort.own_requests,
        }
    }

    /// Begins a round, in which these duties lack something. Those that find no room have their turn in the next.
    pub(crate) fn take_steps(&mut self, mut lacks: Vec<(usize, Lack)>, io: &mut Io<P>) {
        self.allowance.renew(io.now + self.scene.times.round());
        lacks.sort_by_key(|(at, _)| {
            let duty = &self.duties[*at];
            (
                !duty.i_merge,
                duty.lacks_total(),
                duty.walk.fruitless() + usize::from(!duty.doubt.is_outvoted()),
                Reverse(duty.doubt.deficit()),
            )
        });
        for (at, lack) in lacks {
            let duty = &self.duties[at];
            if duty.lacks_total() || self.allowance.is_under(self.room_for(duty, io)) {
                self.duties[at].step(&lack, &self.scene, io);
                self.ask_in(at, io);
                // Its probes cost as much as a request.
                if let Some(node) = self.duties[at].walk.supplier.filter(|_| self.duties[at].walk.is_stalled)
                {
                    self.allowance.spend(Peer::Node(node), io.now);
                }
            }
        }
    }

    /// Sends the planned requests that are due. Returns when more are.
    pub(crate) fn ask(&mut self, io: &mut Io<P>) -> Time {
        if self.allowance.renews_at() <= io.now {
            self.allowance.renew(io.now + self.scene.times.round());
        }
        let mut due = Vec::from_iter(
            (0..self.duties.len()).filter(|at| self.duties[*at].requests.next_due() <= io.now),
        );
        due.sort_by_key(|at| !self.duties[*at].i_merge);
        due.into_iter().for_each(|at| self.ask_in(at, io));
        // Those that are due at about one time share frames.
        let next = self.duties.iter().map(|duty| duty.requests.next_due()).min().unwrap_or(NEVER);
        next.max(io.now + TICK)
    }

    fn ask_in(&mut self, at: usize, io: &mut Io<P>) {
        let room = self.room_for(&self.duties[at], io);
        self.duties[at].ask(&mut self.allowance, room, &self.scene, io);
    }
}

impl<P: Point> Duty<P> {
    pub(crate) fn ask(&mut self, allowance: &mut Allowance, room: usize, scene: &Scene, io: &mut Io<P>) {
        for (ask, peer, seats) in self.requests.take_due(io.now) {
            let want = self.want(ask, peer, &seats, scene);
            let is_hearsay = matches!(ask, Ask::Shown | Ask::ShownAgain | Ask::Lead)
                && scene.place.merger_for(peer, self.committee).is_none();
            let room = if is_hearsay { room.min(FOR_THE_COLUMN / 2) } else { room };
            let earliest = match ask {
                Ask::Rest(kind) if kind.is_link() && !allowance.is_under(FOR_A_BRIDGE) => {
                    allowance.renews_at()
                }
                Ask::Rest(_) => io.now,
                _ if want.wanted.is_empty() => continue,
                // Anyone can show votes, or send a batch that does not fit. The limiter bounds what strangers cost us.
                _ if !peer.is_stranger() && !allowance.is_under(room) => io.now + SLACK / 2,
                Ask::Lead => self.walk.dry_at(&scene.times),
                Ask::Shown | Ask::ShownAgain if want.wanted.run_count() > FEW_RUNS => {
                    self.walk.pouring_until.max(scene.times.first_round + SLACK)
                }
                _ => io.now,
            };
            if io.now < earliest {
                self.requests.plan(ask, peer, &want.wanted, earliest);
                continue;
            }
            if matches!(ask, Ask::Shown | Ask::Lead) {
                let overdue = io.now + scene.patience(peer, &io.peers) + 2 * SLACK;
                self.requests.plan(Ask::ShownAgain, peer, &want.wanted, overdue);
            }
            let kind = want.kind;
            if !self.requests.send(peer, want, scene, io) {
                continue;
            }
            if !peer.is_stranger() {
                allowance.spend(peer, io.now);
            }
            // Nobody can stand in for a source, so it matters little whether that can be reached.
            if let Peer::Node(node) = peer
                && !kind.is_link()
                && ask != Ask::LeftOut
                && (kind != WantKind::Only || io.peers.is_unknown(node))
            {
                io.probe(node, scene.slot(), Turn::Request);
            }
        }
    }

    fn want(&self, ask: Ask, peer: Peer, seats: &Seats, scene: &Scene) -> Want {
        let (all, seen) = (scene.committee(self.committee).all(), self.pool.seen());
        let lacking = || all.difference(seen).difference(self.holding.coming());
        let plain = |kind, wanted| Want { committee: self.committee, kind, wanted, loose: Seats::new() };
        match ask {
            Ask::Rest(kind @ WantKind::Cells) => plain(kind, all),
            Ask::Rest(kind) if kind.is_link() => plain(kind, self.links.uncarried().unwrap_or_else(lacking)),
            // Our own votes are wanted too, until a sum has shown them.
            Ask::Rest(kind) => {
                let unshown =
                    self.carrier.unshown().union(self.carrier.held_back()).difference(&self.tangled);
                Want {
                    loose: self.carrier.loose().difference(&self.tangled),
                    ..plain(kind, lacking().union(&unshown))
                }
            }
            // A request for pieces would stand, and bring late votes too.
            Ask::LeftOut => plain(WantKind::Fine, seats.difference(seen)),
            Ask::Shown | Ask::Lead => {
                plain(WantKind::Only, self.requests.unasked(peer, &seats.difference(seen)))
            }
            Ask::ShownAgain => plain(WantKind::Only, seats.difference(seen)),
            Ask::Cut => plain(WantKind::Only, self.requests.unasked(peer, seats)),
            Ask::CutAgain => plain(WantKind::Only, seats.clone()),
        }
    }
}
