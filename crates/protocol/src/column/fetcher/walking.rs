//! Rule 7: whom a node asks for the rest of one committee's votes, when nobody has shown it which it lacks.
//!
//! It follows one merger, its supplier. While it is in doubt it walks through the column, a step in each round.

use std::collections::BTreeSet;

use rand::seq::{IteratorRandom, SliceRandom};
use types::{NodeId, Seats};

use super::repair::Repair;
use super::requests::Ask;
use crate::column::egress::{Io, Turn};
use crate::column::policy::{ENOUGH_MERGERS, MUCH, SLACK, Scene, TICK, WITNESSES, spend};
use crate::wire::{Want, WantKind};
use crate::{Peer, Point, Row, Source, Time};

/// How many steps are spent on what may not exist: a row or a committee of which we have nothing may not have voted.
const SEARCHES: usize = 3;
/// With under one in so many of a row's votes, we have as good as nothing of it.
const HARDLY_ANY: usize = 8;

/// What a round has found amiss in one duty.
pub(crate) struct Lack {
    /// The rows of which we have nothing.
    rows: Vec<Row>,
    /// Whether so many duties are in doubt that lost frames do not explain it.
    is_widespread: bool,
    /// Whether the next wave is likely to bring more than a step would.
    pub(crate) can_wait: bool,
}

impl<P: Point> Repair<'_, P> {
    pub(crate) fn lacks_total(&self) -> bool {
        self.following.lacks_total(self.duty)
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.doubt.is_raised || self.following.is_out_of_step()
    }

    /// A node that gives a guest a new link has forgotten who followed it, as when that guest has just left the roster.
    /// Until the deadline, the rounds of repair find that out.
    pub(crate) fn follow_again(&mut self, node: NodeId, scene: &Scene, io: &Io<P>) {
        let was_linked =
            self.following.supplier() == Some(node) && io.peers.has_answered_since(node, scene.view.start);
        if scene.place.me.is_none() && was_linked && io.now >= scene.times.deadline {
            self.visit(node, WantKind::Follow, scene, io);
        }
    }

    /// If others lack what our supplier has sent us, it may have died after that. The next one is then told what we hold.
    pub(crate) fn check_on_supplier(&self, scene: &Scene, io: &mut Io<P>) {
        if let Some(node) =
            self.following.supplier().filter(|it| self.doubt.is_ahead && !io.peers.is_probed(*it))
            && !scene.is_congested(io)
        {
            io.probe(node, scene.slot(), Turn::Request);
        }
    }

    /// Also follows so many mergers that have not been asked.
    pub(crate) fn follow_more(&mut self, count: usize, scene: &Scene, io: &mut Io<P>) {
        self.ask_more(count, WantKind::Follow, scene, io);
    }

    pub(crate) fn ask_more(&mut self, count: usize, kind: WantKind, scene: &Scene, io: &mut Io<P>) {
        for node in self.next_mergers(count, scene, io) {
            self.visit(node, kind, scene, io);
        }
    }

    /// Rule 12: a `merger` says that this node holds these votes, or wants them. We know their value. Returns whether that is heeded.
    pub(crate) fn refer(
        &mut self,
        merger: Peer,
        node: NodeId,
        seats: &Seats,
        scene: &Scene,
        io: &Io<P>,
    ) -> bool {
        let place = &scene.place;
        if place.is_me(node) || place.topology.row_of(node).is_none() || !self.referred.admit(node) {
            return false;
        }

        let is_for_all = seats.len() == scene.committee(self.duty.committee).size();
        if self.duty.i_merge || !is_for_all || !place.merges(node, self.duty.committee) {
            self.referred.seats.add(seats);
            self.requests.plan(Ask::Lead, Peer::Node(node), seats, io.now);
        } else if [merger, Peer::Node(node)].iter().any(|it| self.following.is_supplier(Source::Peer(*it)))
            && self.referred.may_follow()
        {
            self.visit(node, WantKind::Follow, scene, io);
            // Few digests would show that one of its totals was lost.
            let last_chance = scene.times.due_after(io.now) - scene.times.trips.far - 2 * SLACK;
            self.requests.plan(Ask::Rest(WantKind::Rest), Peer::Node(node), &Seats::new(), last_chance);
        }
        true
    }

    /// What is amiss, if anything.
    pub(crate) fn lack(&self, is_widespread: bool, scene: &Scene, io: &Io<P>) -> Option<Lack> {
        // Digests will show any votes that it has after all.
        let may_be_empty = scene.turnout.expects_none(scene.committee(self.duty.committee).size())
            && self.duty.own.unshown.is_disjoint(self.duty.holding.owed());
        let is_searching = io.now >= scene.times.third && self.walk.steps < SEARCHES && !may_be_empty;
        let rows = if is_searching { self.empty_rows(scene, io) } else { Vec::new() };
        // A split can leave a cell on its way, so that only some regions have it.
        let is_cut_off = is_searching
            && self.duty.i_merge
            && io.peers.is_troubled()
            && !(scene.plan.is_on() && self.walk.steps > 0);
        // Beside another chain, many committees have no vote here, and to keep asking would use up every quota.
        let is_empty = self.doubt.is_shared && self.walk.steps >= SEARCHES && !io.peers.has_been_troubled();
        let has_gap = is_cut_off || !rows.is_empty();
        let is_amiss = has_gap || self.is_in_doubt() || (self.lacks_total() && !is_empty && !may_be_empty);
        let trusts_waves = (!scene.is_alarmed || scene.times.is_mending) && !scene.is_pressed(io.now);
        let can_wait =
            trusts_waves && io.now < self.following.pouring_until() && !(has_gap && self.walk.steps == 0);
        // Rule 13: a censor's answer would be in the way of what our supplier is still bringing.
        let can_wait = can_wait
            || (scene.guard.is_up() && !self.duty.i_merge && io.now < scene.times.dry_at(self.duty.grew_at));
        (is_amiss && scene.committee(self.duty.committee).size() > 0).then_some(Lack {
            rows,
            is_widespread,
            can_wait,
        })
    }

    /// For a merger those that have not spoken, and for a follower one of which many votes are expected, if no split
    /// explains that.
    fn empty_rows(&self, scene: &Scene, io: &Io<P>) -> Vec<Row> {
        let members = scene.committee(self.duty.committee);
        // Our own votes may have their home there, and a few may have come by witnesses.
        let is_empty = |row: &Row| {
            let subtree = members.subtree(*row);
            HARDLY_ANY * self.duty.pool.seen().count_in(subtree.clone())
                < subtree.end.index() - subtree.start.index()
        };
        if self.duty.i_merge {
            return self.duty.silent_rows(scene).filter(is_empty).collect();
        }
        let is_large =
            |row: &Row| scene.turnout.expected(Seats::from(members.subtree(*row)).len()) >= MUCH as f64;
        let is_due = self.following.has_total()
            && !io.peers.is_troubled()
            && io.now >= scene.times.first_round + SLACK;
        scene.place.rows().take_while(|_| is_due).filter(is_large).filter(is_empty).take(1).collect()
    }

    /// One round's step.
    pub(crate) fn step(&mut self, lack: &Lack, scene: &Scene, io: &mut Io<P>) {
        self.walk.begin_step(self.duty.grew_at, io.now);

        // Rule 13: what only a follower holds is a censor's padding.
        if !scene.guard.is_up() {
            self.ask_dissenter(lack.is_widespread, scene, io);
        }
        if self.duty.i_merge {
            return self.survey(&lack.rows, scene, io);
        }
        self.doubt.is_raised |= !lack.rows.is_empty();
        if self.ask_supplier_again(scene, io) {
            return;
        }

        let (walk, following, times) = (&*self.walk, &*self.following, &scene.times);
        let is_thin = 4.0 * (self.duty.held() as f64)
            < scene.turnout.expected(scene.committee(self.duty.committee).size());
        // A fault delays the first totals by about a round.
        let is_on_its_way = !following.has_total()
            && times.is_mending
            && !scene.plan.is_on()
            && scene.place.me.is_some()
            && io.now < times.first_round + times.round()
            && following.supplier().is_some_and(|node| io.peers.is_live(node));
        if is_on_its_way {
            return;
        }
        if !following.has_total() || (is_thin && self.doubt.is_raised && walk.steps < SEARCHES) {
            // Its total may have been lost. Any other will do as well, so they need not take turns.
            let again = following.supplier().filter(|it| walk.steps == 0 && !io.peers.is_silent(*it));
            // A thin total is counted at the last call, and is in the way of every other from then on.
            let is_last_chance =
                following.holds_back() && times.is_after_last_call(io.now + 2 * times.round());
            let more = 1
                + usize::from(walk.steps > 0 || is_last_chance)
                + usize::from(times.is_after_last_call(io.now) && !lack.is_widespread);
            again.into_iter().for_each(|node| self.visit(node, WantKind::Follow, scene, io));
            self.follow_more(more, scene, io);
            self.walk.steps += 1;
        } else if following.has_turn_at(io.now + 2 * TICK) {
            // A far merger's turn lasts several rounds.
        } else if self.doubt.is_raised && !(following.is_out_of_step() && walk.steps == 0) {
            // A round of probes has found nobody, so few near mergers are left, and to try a few at a time takes too long.
            let is_near =
                |it: &NodeId| walk.is_stalled && !scene.is_far(*it, &io.peers) && io.peers.is_unknown(*it);
            for node in Vec::from_iter(scene.place.column(self.duty.committee).filter(is_near)) {
                io.probe(node, scene.slot(), Turn::Repair);
            }
            self.ask_next_merger(scene, io);
        } else if let Some(node) = following.supplier().filter(|_| following.is_out_of_step()) {
            self.visit(node, WantKind::Follow, scene, io);
            self.following.fall_in_step();
            self.walk.steps += 1;
        }
    }

    /// Under the plan, as a rule a frame was lost, and our supplier is the one merger that is known to be in reach. Returns
    /// whether to ask it again is enough.
    fn ask_supplier_again(&mut self, scene: &Scene, io: &Io<P>) -> bool {
        let is_there =
            |it: &NodeId| scene.hears(*it, &io.peers) && scene.place.merges(*it, self.duty.committee);
        let (deadline, is_planned) = (scene.times.deadline, scene.plan.is_on() && scene.place.me.is_some());
        let Some(node) = self.following.supplier().filter(|it| is_planned && is_there(it)) else {
            return false;
        };
        if !spend(&mut self.walk.asked_again, if io.now < deadline { 1 } else { 3 }) {
            return false;
        }
        self.visit(node, WantKind::Follow, scene, io);
        let is_enough = !(deadline - 5 * SLACK..deadline).contains(&io.now);
        if is_enough {
            self.doubt.is_raised = false;
            self.following.fall_in_step();
        }
        is_enough
    }

    /// Takes the step that had to wait for a probe.
    pub(crate) fn resume(&mut self, scene: &Scene, io: &mut Io<P>) {
        if self.walk.is_stalled && self.is_in_doubt() {
            self.ask_next_merger(scene, io);
        }
    }

    /// The sums that showed our own votes may have been made for us alone. If so, how many witnesses should get those.
    pub(crate) fn witnesses(&self, lack: &Lack, scene: &Scene, io: &Io<P>) -> Option<usize> {
        let times = &scene.times;
        // A lost frame explains one difference without malice, and a split explains more.
        let excused = if times.is_mending { scene.effort.excused } else { usize::from(!lack.is_widespread) };
        let is_in_time =
            io.now + times.trips.far / 2 + 2 * SLACK < times.deadline || io.now >= times.deadline;
        let needs_spares = times.is_mending || io.now >= times.deadline;
        (self.is_in_doubt() && self.walk.steps >= excused && !self.lacks_total() && is_in_time)
            .then(|| if needs_spares { WITNESSES } else { scene.place.witnesses() })
    }

    /// Whoever differs may be the only one in reach with what we lack, and may lack what we hold. It is asked once two
    /// mergers have brought nothing, or at once if it held more and time is short, since mergers may be too busy to answer.
    fn ask_dissenter(&mut self, is_widespread: bool, scene: &Scene, io: &mut Io<P>) {
        // A censor's padding makes all sets differ in all committees, and a follower leaves that to the column.
        let may_be_apart = self.duty.i_merge
            || !is_widespread
            || self.lacks_total()
            || scene.effort.is_small
            || scene.times.is_mending;
        let is_dry = may_be_apart && self.walk.steps >= 2 && io.now >= scene.times.dry_at(self.duty.grew_at);

        let is_pressed = ((!self.duty.i_merge && scene.times.is_after_last_call(io.now))
            || scene.times.is_ending(io.now))
            && (may_be_apart || !scene.effort.has_few_rows);
        // A count is only its sender's word, so the highest is no reason.
        let dissenters = &mut self.doubt.dissenters;
        dissenters.shuffle(&mut io.rng);
        let is_far = |peer: &Peer| matches!(peer, Peer::Node(node) if scene.is_far(*node, &io.peers));
        let Some(&(peer, more)) = dissenters.iter().min_by_key(|(peer, more)| (*more == 0, is_far(peer)))
        else {
            return;
        };
        let is_pressed = is_pressed && more > 0 && self.doubt.deficit() > 0;
        if is_dry || is_pressed {
            self.doubt.dissenters.clear();
            self.requests.plan_rest(if is_pressed { WantKind::Rest } else { WantKind::Fine }, peer);
        }
    }

    /// A merger's step. It is answered in pieces, which need not take turns. So it asks a near merger, and one that is
    /// near each row of which it has nothing, or else from its second step on one that is far.
    fn survey(&mut self, empty_rows: &[Row], scene: &Scene, io: &mut Io<P>) {
        let (place, committee) = (&scene.place, self.duty.committee);
        if scene.plan.is_on() {
            let sides = [true, false]
                .into_iter()
                .filter(|is_near| !is_near || self.is_in_doubt() || !empty_rows.is_empty());
            let nodes =
                Vec::from_iter(sides.filter_map(|is_near| scene.heard_merger(committee, is_near, io)));
            if !nodes.is_empty() {
                return self.end_survey(nodes, scene, io);
            }
        }
        let mut regions: BTreeSet<Row> = empty_rows.iter().map(|row| place.region(*row)).collect();
        if io.peers.is_troubled() {
            regions.extend(place.regions());
        } else if self.walk.steps > 0 {
            regions.extend(place.regions().filter(|it| *it != place.region(place.row)).choose(&mut io.rng));
        }
        regions.remove(&place.region(place.row));
        let mut nodes = BTreeSet::from_iter(self.next_mergers(1, scene, io));
        for region in regions {
            let column =
                place.suppliers(&scene.rows, committee).take_while(|it| place.merges(*it, committee));
            let is_fresh = |it: &NodeId| io.peers.may_answer(*it) && !self.walk.visited.contains(it);
            let mut fresh =
                Vec::from_iter(column.filter(|it| place.region_of(*it) == region).filter(is_fresh));
            // A far probe takes as long as the request, so where none is known to be live it asks two.
            fresh.sort_by_key(|node| !io.peers.is_live(*node));
            let is_sure = (!io.peers.is_troubled() && empty_rows.len() < 2)
                || fresh.first().is_some_and(|it| io.peers.is_live(*it));
            nodes.extend(fresh.into_iter().take(if is_sure { 1 } else { 2 }));
        }
        self.end_survey(nodes, scene, io);
    }

    fn end_survey(&mut self, nodes: impl IntoIterator<Item = NodeId>, scene: &Scene, io: &Io<P>) {
        nodes.into_iter().for_each(|node| self.visit(node, WantKind::Rest, scene, io));
        (self.doubt.is_raised, self.walk.steps) = (false, self.walk.steps + 1);
    }

    /// A follower's step. If the next merger is far, few steps are left, so others are asked too, for pieces, which need
    /// not take turns. One of them is the nearest that is not our supplier, since it may have learnt more.
    fn ask_next_merger(&mut self, scene: &Scene, io: &mut Io<P>) {
        let (place, committee) = (&scene.place, self.duty.committee);
        let mut others = self.next_mergers(1, scene, io);
        self.walk.is_stalled = others.is_empty();
        let Some(node) = others.pop() else { return };
        let is_far = scene.is_far(node, &io.peers);
        if is_far {
            self.walk.visited.extend(others.iter().chain([&node]));
            // Under attack all committees are in doubt at once, and to ask whole columns would leave no time for checks.
            let count = if io.peers.is_troubled() {
                (WITNESSES / 2).saturating_sub(others.len())
            } else {
                scene.effort.far_mergers
            };
            let is_wide = count + others.len() > 1;
            others.extend(self.next_mergers(count, scene, io));
            let is_other = |it: &NodeId| Some(*it) != self.following.supplier() && io.peers.may_answer(*it);
            others.extend(place.suppliers(&scene.rows, committee).take_while(|_| is_wide).find(is_other));
            for other in others.into_iter().filter(|other| *other != node) {
                self.visit(other, WantKind::Fine, scene, io);
            }
        }
        // With no merger left to ask, whoever differs is as likely as any spare to have what we lack.
        if let Some((peer, _)) = self
            .doubt
            .dissenters
            .last()
            .filter(|it| it.0 != Peer::Node(node) && !place.merges(node, committee))
        {
            self.requests.plan_rest(WantKind::Fine, *peer);
        }
        let kind = match () {
            // There is no time to ask it again for what it learns later.
            () if is_far && self.walk.steps > 0 && !scene.times.is_mending => WantKind::Follow,
            () if is_far => WantKind::Fine,
            // By now our supplier is unlikely to bring what the column learns later.
            () if self.walk.steps == 2 => WantKind::Follow,

            () => WantKind::Rest,
        };
        self.visit(node, kind, scene, io);
        (self.doubt.is_raised, self.walk.steps) = (false, self.walk.steps + 1);
    }

    /// The next that have not been asked, among the mergers and as many spares as make up a short column.
    fn next_mergers(&mut self, count: usize, scene: &Scene, io: &mut Io<P>) -> Vec<NodeId> {
        let (place, committee, visited) = (&scene.place, self.duty.committee, &mut self.walk.visited);
        let ranking = place.suppliers(&scene.rows, committee).filter(|node| io.peers.may_answer(*node));
        let has_mergers = place.column(committee).any(|node| !io.peers.is_silent(node));
        let least = if has_mergers { scene.effort.suppliers } else { ENOUGH_MERGERS };
        let column =
            ranking.enumerate().take_while(|(nth, node)| *nth < least || place.merges(*node, committee));
        let mut column = Vec::from_iter(column.map(|(_, node)| node));
        if column.iter().all(|node| visited.contains(node)) {
            // The first two had their turn before the others were needed.
            visited.truncate(if column.len() > 3 { 2 } else { 0 });
        }
        column.retain(|node| !visited.contains(node));
        column.sort_by_key(|node| io.memory.shuns(*node));
        io.pick(column.into_iter(), committee, (count, 2), scene)
    }

    /// A peer says that it holds these votes. If we follow it, it can send us no more, and so we follow another.
    pub(crate) fn offered(&mut self, peer: Peer, seats: &Seats, scene: &Scene, io: &mut Io<P>) {
        if self.duty.i_merge && scene.place.merger_for(peer, self.duty.committee).is_some() {
            self.requests.plan(Ask::Shown, peer, seats, io.now.max(scene.times.third) + 2 * TICK);
        } else if self.following.is_supplier(Source::Peer(peer)) && !seats.is_subset(self.duty.pool.seen()) {
            self.follow_more(1, scene, io);
        }
    }

    /// A node has asked for the rest, and so shown that it holds all else. It may be the only one left who does, and we may not
    /// know of the loss.
    pub(crate) fn asked_by(&mut self, peer: Peer, wanted: &Seats, scene: &Scene, io: &Io<P>) {
        if scene.guard.is_up() && scene.place.merger_for(peer, self.duty.committee).is_none() {
            return;
        }
        let due = io.now.max(scene.times.first_total) + scene.times.round();
        let held = scene.committee(self.duty.committee).all().difference(wanted);
        if !held.is_subset(self.duty.pool.seen()) {
            self.requests.plan(if io.peers.is_troubled() { Ask::Shown } else { Ask::Lead }, peer, &held, due);
        }
    }

    /// A lost peer's sum has been verified. We may be the last who has its votes, and a request shows our supplier that.
    pub(crate) fn show_supplier(&mut self, now: Time) {
        if let Some(node) = self.following.supplier() {
            self.requests.plan(
                Ask::Rest(WantKind::Follow),
                Peer::Node(node),
                &Seats::new(),
                now + SLACK + TICK,
            );
        }
    }

    /// Rule 1: follows a supplier with which our request stands. It served us to the last slot's end.
    pub(crate) fn rely_on(&mut self, node: NodeId, scene: &Scene, io: &mut Io<P>) {
        let committee = self.duty.committee;
        let (wanted, loose) = (scene.committee(committee).all(), Seats::new());
        self.following.ask(node, WantKind::Follow, scene, io);
        self.walk.visited.push(node);
        self.requests.make(
            Peer::Node(node),
            &Want { committee, kind: WantKind::Follow, wanted, loose },
            scene,
            io,
        );
        io.peers.presume_live(node, io.now);
    }

    /// Rule 6: a neighbour has been sent more votes than we have, and we have asked so many `times` for them.
    pub(crate) fn catch_up_with(&mut self, neighbour: NodeId, times: usize, scene: &Scene, io: &mut Io<P>) {
        let (place, committee) = (&scene.place, self.duty.committee);
        // Another's sum might cut across our supplier's, so only a node with no total turns to the twin. A merger gets pieces.
        let supplier = self.following.supplier();
        let near = place.suppliers(&scene.rows, committee).take_while(|it| place.merges(*it, committee));
        let others = near.filter(|it| Some(*it) != supplier && !io.memory.shuns(*it));
        let first = if self.duty.i_merge {
            Some(neighbour).filter(|it| place.merges(*it, committee))
        } else {
            supplier
        };
        let count = 1 + usize::from(self.lacks_total() || (self.duty.i_merge && times > 0));
        let nodes = first.into_iter().chain(others.filter(|it| Some(*it) != first));
        let nodes = Vec::from_iter(nodes.filter(|it| !io.peers.is_silent(*it)).take(count));
        for node in nodes {
            // Whoever sends the first total becomes our supplier.
            let is_followed = self.lacks_total() && place.merges(node, committee);
            self.requests
                .plan_rest(if is_followed { WantKind::Follow } else { WantKind::Rest }, Peer::Node(node));
        }
    }

    /// Asks a node for the rest.
    pub(crate) fn visit(&mut self, node: NodeId, kind: WantKind, scene: &Scene, io: &Io<P>) {
        self.following.ask(node, kind, scene, io);
        self.walk.visited.push(node);
        self.requests.plan_rest(kind, Peer::Node(node));
    }
}
