//! Rule 9: when the `plan` is on, who is in reach under it, and who gathers for our row.

use rand::seq::IteratorRandom;
use types::NodeId;

use super::scene::Scene;
use super::times::{Fault, SLACK};
use crate::column::egress::Io;
use crate::column::watch::Peers;
use crate::{CommitteeIndex, Row, Time};

/// A stand-in is given up once so many probes are unanswered.
const STAND_IN_TRIES: u8 = 2;

impl Scene {
    /// Decides whether there is a fault for the plan, and sets its times.
    pub(super) fn make_plan<P>(&mut self, io: &Io<P>) {
        let (times, place, plan, peers) = (self.times, &self.place, &mut self.plan, &io.peers);
        let has_signs = peers.is_alert || peers.has_been_troubled();
        if !has_signs || self.effort.has_few_rows || io.now < self.view.start + SLACK {
            return;
        }
        // Trouble that only we have seen, as after a stall, is no fault once it has passed. Our row's alert shows a new one.
        if !peers.was_troubled() && !peers.is_troubled() && io.now < times.third {
            (plan.is_old, plan.is_row_hit) = (false, false);
            return;
        }
        plan.is_old = (plan.is_old || (peers.has_been_troubled() && io.now < times.third))
            && (!peers.is_alert || peers.was_troubled());
        // A lost column or region leaves our row whole, and is mended otherwise.
        if !plan.is_row_hit
            && peers.has_been_troubled()
            && io.now < times.first_round + 2 * (SLACK + peers.slowness())
        {
            let lost = place.topology.members(place.row).iter().filter(|it| peers.is_lost(**it));
            plan.is_row_hit = lost.count() >= peers.few();
        }
        let fault = match peers.healed_at.filter(|at| (self.view.start..=io.now).contains(at)) {
            Some(at) if plan.is_old && !peers.is_troubled() => Fault::Healed(at),
            _ if plan.is_old => Fault::Lasting,
            _ => Fault::New,
        };
        // A small side has no merger near, and needs every round to find one.
        let is_made = plan.is_row_hit && io.now >= times.third && !peers.is_scarce();
        let is_on = is_made && (peers.is_troubled() || matches!(fault, Fault::Healed(_)));
        plan.fault = is_on.then_some(fault);
        if is_made {
            self.times.follow_plan(fault);
        } else if peers.is_alert && !plan.is_old {
            self.times.wait_for_roll_call();
        }
    }

    /// Whether the plan is on and has owed votes to deliver. It leaves so little time that repair waits for nothing.
    pub(crate) fn is_pressed(&self, now: Time) -> bool {
        self.plan.is_on() && now < self.times.deadline
    }

    /// Whether it has answered since the network changed. A probe that was lost shortly before a new fault makes that seem
    /// older than it is.
    pub(crate) fn has_answered(&self, node: NodeId, peers: &Peers) -> bool {
        peers.is_live(node) && peers.has_answered_since(node, self.changed_at(peers))
    }

    /// The same, or under the plan whether it has sent a frame since.
    pub(crate) fn hears(&self, node: NodeId, peers: &Peers) -> bool {
        let since = || self.changed_at(peers) + peers.distance(self.place.region_of(node)) / 2 + SLACK / 4;
        self.has_answered(node, peers)
            || (self.plan.is_on() && !peers.is_silent(node) && peers.has_sent_since(node, since()))
    }

    fn changed_at(&self, peers: &Peers) -> Time {
        let is_new = self.plan.fault == Some(Fault::New);
        peers.changed_at().max(if is_new { self.times.third + SLACK } else { Time(0) })
    }

    /// One of a committee's mergers in other rows that we hear: of the nearest, or else of the others.
    pub(crate) fn heard_merger<P>(
        &self,
        committee: CommitteeIndex,
        is_near: bool,
        io: &mut Io<P>,
    ) -> Option<NodeId> {
        let (place, peers) = (&self.place, &io.peers);
        let is_heard = |it: &NodeId| place.topology.row_of(*it) != Some(place.row) && self.hears(*it, peers);
        let heard = place.column(committee).filter(is_heard);
        let heard = Vec::from_iter(heard.map(|it| (peers.distance(place.region_of(it)), it)));
        let nearest = heard.iter().map(|it| it.0).min();
        heard.iter().filter(|it| (Some(it.0) == nearest) == is_near).map(|it| it.1).choose(&mut io.rng)
    }

    pub(crate) fn column_of(&self, committee: CommitteeIndex) -> usize {
        usize::from(committee) % self.place.topology.columns()
    }

    pub(crate) fn stand_in_for(&mut self, home: Row, committee: CommitteeIndex) {
        self.plan.ours.insert((self.column_of(committee), home));
    }

    pub(crate) fn stands_in(&self, home: Row, committee: CommitteeIndex) -> bool {
        self.plan.ours.contains(&(self.column_of(committee), home))
    }

    /// A node says that it stands in for our row. Returns whether it may, and that is news.
    pub(crate) fn take_stand_in(&mut self, node: NodeId, committee: CommitteeIndex) -> bool {
        let place = &self.place;
        !self.effort.has_few_rows
            && place.merges(node, committee)
            && place.region_of(node) == place.region(place.row)
            && self.plan.theirs.insert((self.column_of(committee), node))
    }

    /// Of those who have said so, the first in the public order. To speak early gains nothing.
    pub(crate) fn stand_in(&self, committee: CommitteeIndex, peers: &Peers) -> Option<NodeId> {
        let (place, column) = (&self.place, self.column_of(committee));
        self.plan.theirs.range((column, NodeId(0))..(column + 1, NodeId(0))).next()?;
        let mut mergers = place.gatherers(place.row, committee).take_while(|it| place.merges(*it, committee));
        // One lost frame must not cost a row its stand-in.
        let may_be_there = |node| {
            !peers.is_silent(node) || (peers.is_lost(node) && peers.probes_in_vain(node) < STAND_IN_TRIES)
        };
        mergers.find(|it| self.plan.theirs.contains(&(column, *it)) && may_be_there(*it))
    }

    /// Who is to gather our row's votes and serve it after a new fault: a merger of its own, or else one that stands in.
    pub(crate) fn gatherer<P>(&self, committee: CommitteeIndex, io: &Io<P>) -> Gatherer {
        let (place, peers) = (&self.place, &io.peers);
        let mut own = place.mergers(place.row, committee);
        let stand_in = self.stand_in(committee, peers);
        let is_orphan = peers.is_alert && stand_in.is_some() && own.clone().all(|it| peers.is_silent(it));
        if !(self.plan.is_split() || is_orphan)
            || self.plan.is_old
            || place.takeovers(committee) > 0
            || place.me.is_none()
        {
            return Gatherer::Unplanned;
        }
        if let Some(node) = own.clone().find(|it| place.is_me(*it) || self.hears(*it, peers)).or(stand_in) {
            return Gatherer::Known(node);
        }
        let has_neighbours =
            place.rows().any(|row| row != place.row && place.region(row) == place.region(place.row));
        let is_awaited = own.any(|it| !peers.is_silent(it) && peers.is_probed(it))
            || (has_neighbours && io.now < self.times.notices().end);
        if is_awaited { Gatherer::Awaited } else { Gatherer::Unplanned }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gatherer {
    Known(NodeId),
    /// One may yet turn up.
    Awaited,
    /// There is no plan, or it has failed.
    Unplanned,
}
