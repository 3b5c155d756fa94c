//! Rule 7: a row's next gatherers ask its sources for what its cells left out.
//!
//! Both mergers of a row may be hostile, and show each source its own votes. The source would learn of that only from
//! digests, when few rounds are left. Or both may be lost, and a source that is short of CPU is the last to notice.

use std::collections::BTreeMap;

use types::{NodeId, Seats};

use super::repair::Repair;
use super::requests::Ask;
use crate::column::egress::Io;
use crate::column::handover::{Lane, Wait};
use crate::column::policy::{NEVER, SLACK, Scene, Times};
use crate::{Peer, Point, Row, Time};

/// How many gatherers after a row's own mergers audit it.
const AUDITORS: usize = 4;
/// More votes of one source may be singles that its mergers are still checking, and their sum would cross the next cell.
const MOST_VOTES: usize = 64;

/// One slot's audit.
#[derive(Debug, Default)]
pub(crate) struct Audit {
    /// Since when it has been due, and has waited only for checks.
    since: Option<Time>,
    is_over: bool,
}

impl Audit {
    /// It is due once, when the cells should have come and have been checked. If that is not now, returns when to look again.
    pub(crate) fn wait(
        &mut self,
        was_short: bool,
        wait_for: impl FnOnce(Wait<'_>) -> Option<Time>,
        times: &Times,
    ) -> Option<Time> {
        if self.is_over {
            return Some(NEVER);
        }
        // After a fault, most sources find a gatherer by themselves in a round.
        let due =
            if was_short || times.is_mending { times.first_round + times.round() } else { times.first_total };
        let later = wait_for(Wait { lane: Lane::Column, due, since: &mut self.since, patience: SLACK });
        self.is_over = later.is_none();
        later
    }
}

impl<P: Point> Repair<'_, P> {
    /// A merger's audit.
    pub(crate) fn audit(&mut self, scene: &Scene, io: &Io<P>) {
        let (place, times, duty) = (&scene.place, &scene.times, self.duty);
        let is_audited = |row: &Row| {
            let mut gatherers = place.gatherers(*row, duty.committee);
            if place.mergers(*row, duty.committee).any(|node| duty.has_pushed(node)) {
                // After a fault, too many sources are out of reach.
                let mut auditors = gatherers.skip(place.topology.mergers_per_row()).take(AUDITORS);
                !times.is_mending && auditors.any(|node| place.is_me(node))
            } else {
                *row != place.row && gatherers.find(|node| !io.peers.is_silent(*node)) == place.me
            }
        };
        // While the network lags, many that are missing are only slow.
        let most = if times.is_lagging() { scene.effort.audited } else { usize::MAX };
        self.ask_sources(Vec::from_iter(place.rows().filter(is_audited)), most, io.now, scene, io);
    }

    /// Has each operator on the roster asked for its unseen votes in these rows, unless over `most` have any.
    pub(super) fn ask_sources(
        &mut self,
        rows: impl IntoIterator<Item = Row>,
        most: usize,
        due: Time,
        scene: &Scene,
        io: &Io<P>,
    ) {
        let (place, members) = (&scene.place, scene.committee(self.duty.committee));
        let mut sources: BTreeMap<NodeId, Seats> = BTreeMap::new();
        // Late cells wait for their check.
        let sent = self.duty.shown.seats().union(self.duty.pool.seen());
        for row in rows {
            for seat in Seats::from(members.subtree(row)).difference(&sent).iter() {
                if let Some(source) = members.operator(seat) {
                    sources.entry(source).or_default().add(&Seats::one(seat));
                }
            }
        }
        sources.retain(|source, seats| {
            place.topology.row_of(*source).is_some()
                && !place.is_me(*source)
                && !io.peers.is_gone(*source)
                && seats.len() <= MOST_VOTES
        });
        for (source, wanted) in sources.iter().take_while(|_| sources.len() <= most) {
            self.requests.plan(Ask::LeftOut, Peer::Node(*source), wanted, due);
        }
    }
}
