//! Rule 7: a row's next gatherers ask its sources for what its cells left out.
//!
//! Both mergers of a row may be hostile, and show each source its own votes. The source would learn of that only from
//! digests, when few rounds are left.

use std::collections::BTreeMap;

use types::{NodeId, Seats};

use super::requests::Ask;
use crate::column::counting::queue::Lane;
use crate::column::duty::Duty;
use crate::column::io::Io;
use crate::column::scene::Scene;
use crate::column::state::SlotState;
use crate::column::times::{NEVER, SLACK};
use crate::{Peer, Point, Row, Time};

/// How many gatherers after a row's own mergers audit it.
const AUDITORS: usize = 4;
/// More votes of one source may be singles that its mergers are still checking, and their sum would cross the next cell.
const MOST_VOTES: usize = 64;

impl<P: Point> SlotState<P> {
    /// Audits once, when the cells should have come and have been checked. Returns when that is due.
    pub(crate) fn audit(&mut self, io: &mut Io<P>) -> Time {
        if self.timers.has_audited {
            return NEVER;
        }
        let times = &self.scene.times;
        let due = if self.timers.was_short { times.first_round + times.round() } else { times.first_total };
        if let Some(later) = self.queue.wait_for(&[Lane::Column], due, &mut self.timers.audit, SLACK, io.now)
        {
            return later;
        }
        self.timers.has_audited = true;
        // A fault or a heavy load leaves votes out too, and requests would only add to either.
        let is_loaded = self.arrivals.have_streamed() || self.queue.is_behind();
        if io.peers.has_been_troubled() || is_loaded {
            return NEVER;
        }
        for duty in self.duties.iter_mut().filter(|duty| duty.i_merge) {
            let sources = left_out(duty, &self.scene);
            // While the network lags, many that are missing are only slow.
            if self.scene.times.is_lagging() && sources.len() > self.scene.effort.audited {
                continue;
            }
            for (source, wanted) in sources {
                duty.requests.plan(Ask::LeftOut, Peer::Node(source), &wanted, io.now);
            }
        }
        NEVER
    }
}

/// For each operator on the roster, its unseen seats in the rows that we audit and that have pushed a cell.
fn left_out<P: Point>(duty: &Duty<P>, scene: &Scene) -> BTreeMap<NodeId, Seats> {
    let (place, committee, members) = (&scene.place, duty.committee, scene.committee(duty.committee));
    let is_audited = |row: &Row| {
        let mut auditors =
            place.gatherers(*row, committee).skip(place.topology.mergers_per_row()).take(AUDITORS);
        place.mergers(*row, committee).any(|node| duty.has_pushed(node))
            && auditors.any(|node| place.is_me(node))
    };
    let mut sources: BTreeMap<NodeId, Seats> = BTreeMap::new();
    for row in place.rows().filter(is_audited) {
        for seat in Seats::from(members.subtree(row)).difference(duty.pool.seen()).iter() {
            if let Some(source) = members.operator(seat) {
                sources.entry(source).or_default().add(&Seats::one(seat));
            }
        }
    }
    sources.retain(|source, seats| {
        place.topology.row_of(*source).is_some() && !place.is_me(*source) && seats.len() <= MOST_VOTES
    });
    sources
}
