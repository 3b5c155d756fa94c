//! Rule 8: what a node does about sums that cut across each other: it has the piece in the way cut finer.
//!
//! It asks whoever gave it that piece, and the piece's gatherers (`cuts`).

use types::{NodeId, Seats};

use super::repair::Repair;
use super::requests::Ask;
use crate::column::egress::Io;
use crate::column::handover::{Needs, Route, Waiting};
use crate::column::policy::{SLACK, Scene, TICK, WITNESSES};
use crate::wire::WantKind;
use crate::{Form, Peer, Point, Row, Source};

/// About a large batch. Each node of a row may be asked for its part of such a piece.
const SMALL_PIECE: usize = 64;
/// So many shared votes, at most, are taken to be of a key in two signers.
const FEW_SHARED: usize = 16;

/// What the search for cuts needs of others.
pub(crate) struct Sought {
    /// Seats that our own batches should give apart.
    pub(crate) apart: Vec<Seats>,
    /// The sums whose turn has come, and the seats whose shelved originals are worth a check.
    pub(crate) sums: Vec<Waiting>,
    pub(crate) shelved: Seats,
}

impl<P: Point> Repair<'_, P> {
    /// A message of this `home` cuts across our pieces, and has been shelved. Asks for what would let it in.
    pub(crate) fn make_room(&mut self, waiting: &Waiting, home: Option<Row>, scene: &Scene, io: &mut Io<P>) {
        let (message, from, route) = (&waiting.message, waiting.from, waiting.route);
        let (seats, times) = (&message.seats, &scene.times);
        if let (Source::Peer(peer), Route::Answer) = (from, route) {
            let is_piece = self.requests.covers_piece(peer, seats);
            // A sum of several homes is an answer for the rest, though its sender was also asked for pieces of it.
            if !self.duty.i_merge && (!is_piece || home.is_none()) {
                let ours = self
                    .duty
                    .pool
                    .in_the_way(message)
                    .filter(|piece| piece.seats.is_subset(&self.duty.own.loose));
                ours.for_each(|piece| self.tangled.add(&piece.seats));
            }
            if !self.duty.i_merge && !is_piece {
                // A spare's pieces may be as coarse as its sums, and only a merger is sure to have some that fit.
                let merges = |node: NodeId| scene.place.merges(node, self.duty.committee);
                if let Peer::Node(node) = peer
                    && times.is_after_last_call(io.now)
                    && merges(node)
                    && self.following.supplier().is_some_and(|it| !merges(it))
                {
                    self.following.prefer(node);
                }
                // Until our supplier knows what we hold, each of its sums may cut across what another merger gave us.
                if self.following.crossed(from, waiting.is_late, times, io.now) {
                    self.requests.plan_rest(WantKind::Follow, peer);
                }
                return;
            }
        }
        // Builders that are cut off together have no merger to do this for them.
        let is_fellows = scene.place.me.is_none() && matches!(from, Source::Peer(Peer::Guest(_)));
        if !self.links.serves(self.duty.i_merge, scene, io.peers.is_troubled()) && !is_fellows {
            return;
        }
        if self.duty.i_merge && scene.plan.is_on() {
            // After a heal, a row's own mergers join its two cells. Their next one fits everywhere.
            if let (true, Source::Peer(peer), Route::Column) = (scene.plan.is_old(), from, route) {
                let joined_at = times.mended_totals.max(io.now + 6 * SLACK).min(times.deadline - 7 * SLACK);
                let due = if home == Some(scene.place.row) { io.now } else { joined_at };
                return self.requests.plan(Ask::Shown, peer, seats, due);
            }
            self.ask_for_shared_keys(waiting, scene, io);
        }
        self.ask_givers(seats, false, scene, io);
        let Source::Peer(peer) = from else { return };
        if route == Route::Answer && message.form == Form::Merge {
            self.requests.insist(peer);
        } else if route != Route::Column {
            self.cuts.seek(seats);
            self.requests.plan(Ask::Cut, peer, seats, io.now);
            self.requests.plan(
                Ask::ShownAgain,
                peer,
                seats,
                io.now + scene.patience(peer, &io.peers) + SLACK,
            );
            self.wake(io.now);
        } else if (scene.place.row_of(peer) == home || scene.sums_orphans() || scene.guard.is_up())
            && !(io.memory.shuns_peer(peer) && home.is_some_and(|row| self.duty.has_heard_from(row)))
        {
            // Twins' cells cross while votes are still coming in, and the next wave may mend that. So a few votes can wait.
            let is_much = 4 * seats.difference(self.duty.pool.seen()).len() >= seats.len();
            let earliest = if is_much { times.third } else { times.first_total - SLACK };
            self.requests.plan(Ask::Shown, peer, seats, io.now.max(earliest) + 2 * TICK);
        }
    }

    /// If a sum of one home shares a few votes with our pieces, those are of a key in two signers. Its operator can give
    /// them apart, and nobody else.
    fn ask_for_shared_keys(&mut self, Waiting { from, message, .. }: &Waiting, scene: &Scene, io: &Io<P>) {
        let (members, ours) = (scene.committee(self.duty.committee), self.duty.pool.in_the_way(message));
        let shared = ours.fold(Seats::new(), |all, it| all.union(&it.seats.intersection(&message.seats)));
        let are_few = shared.len() <= FEW_SHARED && members.common_home(&message.seats).is_some();
        let Some(operator) = shared.first().filter(|_| are_few).and_then(|it| members.operator(it)) else {
            return;
        };
        self.ask_for_cuts(vec![(operator, shared.clone())], scene, io);
        self.ask_givers(&shared, true, scene, io);
        if let Source::Peer(peer) = from {
            self.requests.plan(Ask::Cut, *peer, &shared, io.now);
        }
    }

    /// A peer has asked for the pieces of these seats. Returns whether we seek them, which we do only if it `may_have_cuts`.
    pub(crate) fn cut_for(
        &mut self,
        peer: Peer,
        wanted: &Seats,
        may_have_cuts: bool,
        scene: &Scene,
        io: &Io<P>,
    ) -> bool {
        // Only its source can give part of a batch, and it has reason to after a fault, or if the batch has a rival.
        let may_be_split = io.peers.has_been_troubled() || self.links.is_any || self.duty.rivals.is_any;
        let is_sought = may_be_split
            && self.links.serves(self.duty.i_merge, scene, io.peers.is_troubled())
            && io.now >= scene.times.third
            && may_have_cuts;
        if is_sought {
            self.ask_givers(wanted, self.links.is_bridged(scene), scene, io);
            self.requests.call_off(Ask::Cut, peer);
        }
        self.wake(io.now);
        is_sought
    }

    /// Asks for the `wanted` part of each piece that holds other seats too. Whoever gave it to us could be reached then,
    /// and has it finer or knows who has. The column's sums are left to their gatherers, unless `of_any`.
    fn ask_givers(&mut self, wanted: &Seats, of_any: bool, scene: &Scene, io: &Io<P>) {
        // Only sums cross a large network's bridge, so a request for part of one goes back the way that it came.
        let is_bridged = self.links.is_bridged(scene);
        for piece in self.duty.pool.tallies().iter().flat_map(|tally| tally.straddling(wanted)) {
            let batch = piece.original.as_ref().and_then(|it| it.membership());
            let mut givers = Vec::from_iter(batch.iter().flat_map(|batch| self.duty.rivals.senders(batch)));
            if let (Source::Peer(giver), true) = (piece.from, piece.is_first_hand || of_any || is_bridged) {
                let is_silent = matches!(giver, Peer::Node(node) if io.peers.is_silent(node));
                givers.push(self.links.way_out.filter(|_| is_silent).unwrap_or(giver));
                // A sum may have left its side before the split, and then a go-between's giver is on the wrong one.
                if is_bridged && self.links.is_followed && of_any {
                    givers.extend(scene.place.column(self.duty.committee).map(Peer::Node));
                }
            }
            let part = piece.seats.intersection(wanted);
            // Whoever sent a batch that has a rival may have shelved its client's singles, and no other node has those.
            givers
                .extend(self.duty.rivals.contested(&part).flat_map(|batch| self.duty.rivals.senders(batch)));
            for giver in givers {
                self.cuts.seek_of_giver(&part);
                self.requests.plan(Ask::Cut, giver, &part, io.now);
            }
        }
    }

    /// A shelved original may hold votes that nobody will send again, so the part that we have counted is cut out.
    fn make_room_for_originals(&mut self, scene: &Scene, io: &Io<P>) {
        let (place, members) = (&scene.place, scene.committee(self.duty.committee));
        // It has not been checked, and anyone can be a stranger.
        let is_known = |from| !matches!(from, Source::Peer(peer) if peer.is_stranger() && !peer.is_member());
        let mut wants = Vec::new();
        for Waiting { from, message, .. } in self.duty.shelf.with_unseen(&self.duty.pool) {
            let part = message.seats.intersection(self.duty.pool.seen());
            if message.form != Form::Merge
                && is_known(*from)
                && let (Some(home), Some(first)) = (members.common_home(&part), part.first())
            {
                // As a rule only the home's mergers have the piece, and a far one that is busy may seem silent.
                let heard = place.gatherers(home, self.duty.committee).filter(|it| !io.peers.is_silent(*it));
                let operator = members.operator(first).filter(|it| place.topology.row_of(*it).is_some());
                let nodes =
                    heard.take(WITNESSES / 2).chain(place.mergers(home, self.duty.committee)).chain(operator);
                wants.extend(nodes.map(|node| (node, part.clone())));
            }
        }
        self.ask_for_cuts(wants, scene, io);
    }

    /// After a fault, a lost peer's sum may hold votes that nobody can send in another form. So what is in its way is cut.
    /// Returns the seats that are in both.
    fn make_room_for_sums(&mut self, scene: &Scene, io: &Io<P>) -> Seats {
        let (place, mut shared, mut wants) = (&scene.place, Seats::new(), Vec::new());
        for Waiting { message, .. } in
            self.duty.shelf.with_unseen(&self.duty.pool).filter(|it| io.has_lost(it.from))
        {
            for piece in self.duty.pool.in_the_way(message) {
                shared.add(&piece.seats.intersection(&message.seats));
                // If its giver is lost too, only a source has a part of it, and a key's second signer may be in any row.
                if self.duty.i_merge && io.has_lost(piece.from) && piece.seats.len() <= SMALL_PIECE {
                    let row = place.topology.members(place.row).iter().copied();
                    let heard = row.chain(place.anyone(0)).filter(|it| !io.peers.is_silent(*it));
                    let part = piece.seats.intersection(&message.seats);
                    for node in heard.take(scene.effort.searched).filter(|it| !place.is_me(*it)) {
                        // Its own source splits it only for a request that names a part.
                        if !self.requests.covers_piece(Peer::Node(node), &part) {
                            self.requests.plan(Ask::CutAgain, Peer::Node(node), &part, io.now);
                        }
                        wants.push((node, piece.seats.clone()));
                    }
                }
            }
        }
        self.ask_for_cuts(wants, scene, io);
        self.ask_givers(&shared, true, scene, io);
        shared
    }

    fn ask_for_cuts(&mut self, wants: Vec<(NodeId, Seats)>, scene: &Scene, io: &Io<P>) {
        for (node, seats) in wants.into_iter().filter(|(node, _)| !scene.place.is_me(*node)) {
            self.cuts.seek_of_giver(&seats);
            self.requests.plan(Ask::Cut, Peer::Node(node), &seats, io.now);
        }
    }

    /// A lost peer's sum may have come to us alone. It fits once it is joined with what it leaves out of the pieces in its
    /// way, and our supplier, whose pieces are finer, can give that as one sum.
    fn complete_lost_sum(&mut self, scene: &Scene, io: &Io<P>) {
        let lost = self.duty.shelf.with_unseen(&self.duty.pool).filter(|it| io.has_lost(it.from));
        let fullest = lost.map(|it| &it.message).max_by_key(|it| it.seats.len());
        let (Some(sum), Some(supplier)) = (fullest, self.following.supplier()) else { return };
        let left_out = self.duty.pool.left_out_by(sum);
        if !left_out.is_empty() && self.cuts.may_complete(io.now, scene.times.round()) {
            self.cuts.seek_of_giver(&left_out);
            self.requests.plan(Ask::CutAgain, Peer::Node(supplier), &left_out, io.now);
        }
    }

    /// Seeks the cuts that are needed. Answers are `stuck` on some votes, and peers have asked for the `pieces` of others.
    pub(crate) fn seek_cuts(
        &mut self,
        Needs { stuck, pieces }: Needs,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Sought {
        let (members, mut apart) = (scene.committee(self.duty.committee), Vec::new());
        let is_idle = stuck.is_empty() && pieces.is_empty() && self.duty.shelf.crossing().next().is_none();
        let is_owing = !is_idle && self.owes_cuts(scene, io);
        if !is_idle && io.now >= scene.times.third && (io.peers.has_been_troubled() || self.links.is_any) {
            if is_owing || self.links.is_bridged(scene) {
                self.ask_givers(&stuck, self.links.is_bridged(scene), scene, io);
            }
            if is_owing && io.peers.has_been_troubled() {
                apart.push(stuck.clone());
            }
            if is_owing {
                apart.push(self.make_room_for_sums(scene, io));
            }
            self.complete_lost_sum(scene, io);
        }
        if !is_idle && io.now >= scene.times.first_round {
            self.make_room_for_originals(scene, io);
        }
        let stuck = if is_owing { stuck } else { Seats::new() };

        // A witness checks the seals of its copies only if their home's mergers do not give it the pieces.
        let needed = if self.duty.i_merge && scene.is_forearmed && io.now + 4 * SLACK < scene.times.third {
            members.all()
        } else if is_owing {
            stuck.union(&self.duty.shelf.finer_seats().intersection(&pieces))
        } else {
            Seats::new()
        };
        self.cuts.ask_gatherers(self.duty.committee, &needed, &stuck, self.requests, scene, io);

        if io.now < scene.times.third && self.following.drop_hasty(io.turnout * members.size() as f64) {
            self.follow_more(1, scene, io);
        }
        let sums = self.following.end_turn(io.now, self.walk.steps, &scene.times);
        *self.due = self.cuts.next_due().min(self.following.next_due(&scene.times));
        Sought { apart, sums, shelved: self.worth_a_check(&stuck, &pieces, scene, io) }
    }

    /// A follower that is asked in passing leaves cuts to the column, unless it may have to make up for a short one.
    fn owes_cuts(&self, scene: &Scene, io: &Io<P>) -> bool {
        let (place, is_troubled) = (&scene.place, io.peers.is_troubled());
        let is_heard = |node: &NodeId| !io.peers.is_silent(*node);
        let stands_in = || {
            let mut witnesses =
                place.gatherers(place.row, self.duty.committee).filter(is_heard).take(WITNESSES);
            let is_needed = is_troubled || self.links.is_followed || witnesses.any(|node| place.is_me(node));
            (scene.effort.has_few_rows && is_needed)
                || !place.column(self.duty.committee).any(|node| is_heard(&node))
        };
        self.duty.i_merge || (self.links.serves(self.duty.i_merge, scene, is_troubled) && stands_in())
    }

    /// The seats whose shelved originals are to be checked, so that they cut our pieces.
    fn worth_a_check(&self, stuck: &Seats, pieces: &Seats, scene: &Scene, io: &Io<P>) -> Seats {
        let mut sought = stuck.union(pieces);
        if !io.peers.is_troubled() {
            let subtree = scene.committee(self.duty.committee).subtree(scene.place.row);
            sought = sought.intersection(&self.cuts.overdue().union(&subtree.into()));
        }
        // No merger can give what a client has sent to us alone.
        sought.add(&pieces.intersection(self.duty.shelf.clients_seats()));
        // A key in two signers can make an original that lies inside another, and cuts the rest of that out.
        let nested = self.duty.shelf.finer_seats().difference(&sought);
        let around = self
            .duty
            .pool
            .touching(&nested)
            .filter(|(_, it)| it.original.is_some() && !it.seats.is_disjoint(&sought));
        let sought = around.fold(sought.clone(), |all, (_, piece)| all.union(&piece.seats));
        // What nobody has asked for would not be checked, and a client's original is shelved only once.
        sought.difference(&self.duty.shelf.clients_seats().difference(&self.duty.asked_of_us))
    }
}
