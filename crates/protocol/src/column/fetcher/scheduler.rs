//! Rule 7: sends every request, out of one allowance for each round.
//!
//! What a merger lacks goes first, since its followers wait for that too. A node that is behind asks for less. A request
//! is worded only as it leaves, so it names nothing that has come meanwhile.

use types::Seats;

use super::repair::Repair;
use super::requests::Ask;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{SLACK, Scene};
use crate::wire::{Item, Want, WantKind};
use crate::{Peer, Point, Time};

/// The frames of one round's allowance, for what others wait for too.
const FOR_THE_COLUMN: usize = 64;
/// For a node that is short of CPU, while few rounds are left.
const UNDER_THE_PLAN: usize = 8;

/// A lone go-between has every column to deal with.
const FOR_A_BRIDGE: usize = 256;
/// More pieces than this are dear, and the next cell may well hold them all.
const FEW_RUNS: usize = 16;

impl<P: Point> Repair<'_, P> {
    /// How many frames of the allowance may have been spent, if this duty is to have more. It matters whether checks `are_behind`.
    pub(crate) fn room(&self, are_behind: bool, scene: &Scene, io: &Io<P>) -> usize {
        match (scene.is_congested(io), self.duty.i_merge || self.links.is_followed) {
            // What we lack is in our own queue, and each answer would lengthen that.
            _ if are_behind && io.now < scene.times.deadline => 0,
            (true, _) if scene.plan.is_on() => UNDER_THE_PLAN,
            (true, _) => scene.effort.congested,
            (false, true) => FOR_THE_COLUMN,
            (false, false) => scene.effort.own_requests,
        }
    }

    /// One that finds no room for a step has its turn in the next round.
    pub(crate) fn may_step(&self, room: usize) -> bool {
        self.lacks_total() || self.allowance.is_under(room)
    }

    /// A step's probes cost as much as a request.
    pub(crate) fn charge_probes(&mut self, now: Time) {
        if let Some(node) = self.following.supplier().filter(|_| self.walk.is_stalled) {
            self.allowance.spend(Peer::Node(node), now);
        }
    }

    /// Sends the requests that are due. A builder that gathers for others asks its links for what is `uncarried`.
    pub(crate) fn ask(
        &mut self,
        room: usize,
        uncarried: impl Fn() -> Option<Seats>,
        scene: &Scene,
        io: &mut Io<P>,
    ) {
        for (ask, peer, seats) in self.requests.take_due(io.now) {
            let want = self.want(ask, peer, &seats, &uncarried, scene);
            let is_hearsay = matches!(ask, Ask::Shown | Ask::ShownAgain | Ask::Lead)
                && scene.place.merger_for(peer, self.duty.committee).is_none();
            let room = if is_hearsay { room.min(FOR_THE_COLUMN / 2) } else { room };
            let earliest = match ask {
                Ask::Rest(kind) if kind.is_link() && !self.allowance.is_under(FOR_A_BRIDGE) => {
                    self.allowance.renews_at()
                }
                Ask::Rest(_) => io.now,
                _ if want.wanted.is_empty() => continue,
                // Anyone can show votes, or send a batch that does not fit. The limiter bounds what strangers cost us.
                _ if !peer.is_stranger() && !self.allowance.is_under(room) => io.now + SLACK / 2,
                Ask::Lead => scene.times.dry_at(self.duty.grew_at),
                Ask::Shown | Ask::ShownAgain
                    if want.wanted.run_count() > FEW_RUNS && !(self.duty.i_merge && scene.plan.is_on()) =>
                {
                    self.following.pouring_until().max(scene.times.first_round + SLACK)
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
                self.allowance.spend(peer, io.now);
            }
            // Rule 1: it may stand, if it is to a merger of our row.
            let (place, committee, slots) = (&scene.place, self.duty.committee, scene.effort.standing - 1);
            let is_ours = place.me.is_some() && place.merger_for(peer, committee) == Some(place.row);
            if kind == WantKind::Follow && slots > 0 && is_ours && io.now < scene.times.third {
                io.outbox.put(peer, scene.slot(), &Item::Stands(committee, slots as u8), Turn::Request);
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

    fn want(
        &self,
        ask: Ask,
        peer: Peer,
        seats: &Seats,
        uncarried: impl Fn() -> Option<Seats>,
        scene: &Scene,
    ) -> Want {
        let (all, seen) = (scene.committee(self.duty.committee).all(), self.duty.pool.seen());
        let lacking = || all.difference(seen).difference(self.duty.holding.coming());
        let plain = |kind, wanted| Want { committee: self.duty.committee, kind, wanted, loose: Seats::new() };
        match ask {
            Ask::Rest(kind @ WantKind::Cells) => plain(kind, all),
            Ask::Rest(kind) if kind.is_link() => plain(kind, uncarried().unwrap_or_else(lacking)),
            // Our own votes are wanted too, until a sum has shown them.
            Ask::Rest(kind) => {
                let unshown = self.duty.own.unshown.union(&self.duty.own.held_back).difference(self.tangled);
                Want {
                    loose: self.duty.own.loose.difference(self.tangled),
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
