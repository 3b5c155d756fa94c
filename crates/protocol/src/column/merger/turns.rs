//! Rule 4: which messages wait before they are checked, so that a fuller sum or the twin's cell can come first.

use crate::column::egress::{Io, Turn};
use crate::column::policy::{SLACK, Scene, TICK, WITNESSES};
use crate::column::shell::SlotState;
use crate::column::tally::Tally;
use crate::column::verify::{Route, Waiting};
use crate::{CommitteeIndex, Form, Message, Point, Row, Source, Time};

/// Whether a source may have had reason to turn to us with an original of this home.
pub(crate) fn is_witness<P>(committee: CommitteeIndex, home: Row, scene: &Scene, io: &Io<P>) -> bool {
    let mergers = scene.place.topology.mergers_per_row();
    let count = if io.now < scene.times.third { WITNESSES } else { mergers + 2 * WITNESSES };
    let mut gatherers =
        scene.place.gatherers(home, committee).filter(|node| !io.peers.is_silent(*node)).take(count);
    io.peers.is_troubled()
        || scene.times.is_mending
        || scene.place.takeovers(committee) > 0
        || gatherers.any(|node| scene.place.is_me(node))
}

/// Rule 2: whether a source in our row has sent us an original because its home is in another region.
pub(crate) fn is_stranded(from: Source, home: Row, scene: &Scene) -> bool {
    let place = &scene.place;
    let is_mate = matches!(from, Source::Peer(peer) if place.row_of(peer) == Some(place.row));
    is_mate && place.region(home) != place.region(place.row)
}

impl<P: Point> SlotState<P> {
    /// Rule 4: of many originals, each twin checks its own half of the subtree first, and has the other's cell for the rest.
    pub(crate) fn is_for_twin(&self, original: &Message, io: &Io<P>) -> bool {
        let (place, committee) = (&self.scene.place, original.committee);
        let subtree = self.scene.committee(committee).subtree(place.row);
        let is_upper = original
            .seats
            .first()
            .is_some_and(|seat| 2 * seat.index() >= subtree.start.index() + subtree.end.index());
        let checker = place.mergers(place.row, committee).nth(usize::from(is_upper));
        self.arrivals.are_streaming(io.now)
            && checker.is_some_and(|node| !place.is_me(node) && !io.peers.is_silent(node))
    }

    /// Whether none of an original's gatherers that come before us is known to be live.
    pub(crate) fn is_first_gatherer(&self, original: &Message, io: &Io<P>) -> bool {
        let (place, committee) = (&self.scene.place, original.committee);
        let home = self.scene.committee(committee).common_home(&original.seats);
        // A source turns to the first stand-in that answers it, so only the home's mergers surely come before us.
        let is_shared_out = self.scene.times.is_mending && !self.queue.is_behind();
        let ahead = if is_shared_out { place.topology.mergers_per_row() } else { usize::MAX };
        io.peers.is_troubled()
            && home.is_some_and(|home| {
                place
                    .gatherers(home, committee)
                    .take(ahead)
                    .take_while(|node| !place.is_me(*node))
                    .all(|node| !io.peers.is_live(node))
            })
    }

    /// Rule 4: when a peer's message is checked. What may be in the way of a fuller sum waits until that should have come.
    pub(crate) fn turn_of(&self, waiting: &Waiting, io: &mut Io<P>) -> Time {
        let (scene, place, message) = (&self.scene, &self.scene.place, &waiting.message);
        let (duty, members) =
            (&self.duties[usize::from(message.committee)], scene.committee(message.committee));
        // A late wave's sums can keep a slow follower busy until the deadline, and its repair would wait for them.
        // But they may hold owed votes, if a source's clock is ahead.
        let is_repairing = self.timers.calm_rounds == 0 && !scene.minds_late && !scene.effort.is_small;
        let is_followed = waiting.route == Route::Answer && !duty.i_merge && place.me.is_some();
        if waiting.is_late && is_followed && is_repairing {
            return (io.now + scene.times.round()).min(scene.times.deadline - 3 * SLACK);
        }
        // Counted first, a stray batch or another's sum could keep out the total that waits for its check.
        let is_stray = match waiting.route {
            Route::Carried(_) => message.membership().is_some() && !duty.shelf.needs_proof_of(message),
            _ => is_followed && message.form == Form::Merge && !duty.walk.is_supplier(waiting.from),
        };
        if is_stray
            && io.now + 3 * SLACK < scene.times.deadline
            && !message.seats.intersection(duty.holding.coming()).is_subset(duty.pool.seen())
        {
            return io.now + SLACK / 2;
        }
        let (Source::Peer(peer), Some(home)) = (waiting.from, members.common_home(&message.seats)) else {
            return Time(0);
        };
        // It is not counted by itself, and so can be in the way of nothing.
        if duty.shelf.needs_proof_of(message) && !self.is_out_of_turn(waiting, io.now) {
            return Time(0);
        }

        let is_home = duty.i_merge && home == place.row;
        // Rule 12: a guest can have had an owed vote for this long only if it had to look for a node that knows its value.
        let has_found_us =
            |it: &Tally<P>| it.touching(&it.total().seats).any(|piece| piece.from == waiting.from);
        let is_on_a_fork = || {
            !message.seats.is_disjoint(&duty.referred.seats)
                || duty.pool.tally(&message.value).is_none_or(has_found_us)
        };
        let earliest = match waiting.route {
            Route::Column
                if io.memory.shuns_peer(peer) && message.form == Form::Merge && !io.peers.is_troubled() =>
            {
                // It may be honest, and its twin's cell lost or short. So our followers must still get it in time.
                return if duty.cells.has_heard_from(home) {
                    (scene.times.deadline - 4 * SLACK).max(scene.times.first_round)
                } else {
                    scene.times.first_round
                };
            }
            Route::Column if place.row_of(peer) != Some(home) && message.form != Form::Single => {
                scene.view.third()
            }
            // Counted together, the cells of a late wave give all mergers the same totals.
            Route::Column if waiting.is_late && !is_home => return scene.times.late_total(io.now) - 2 * TICK,
            Route::Column if message.form == Form::Merge && !duty.cells.has_heard_from(home) => Time(0),
            Route::Carried(came_at)
                if !is_home
                    && came_at > scene.times.owed_until
                    && !duty.requests.covers_rest(peer, &message.seats)
                    && (place.row_of(peer).is_some() || !is_on_a_fork())
                    && !is_witness(message.committee, home, scene, io) =>
            {
                return scene.times.deadline;
            }
            Route::Carried(_) if !is_home && (duty.i_merge || message.form != Form::Single) => Time(0),
            _ => return Time(0),
        };
        let mergers = || place.mergers(home, message.committee);
        let has_spoken = if duty.i_merge { duty.cells.has_heard_from(home) } else { duty.walk.has_total() };
        // Other rows are as slow as ours, and their cells will save many checks.
        if duty.i_merge
            && matches!(waiting.route, Route::Carried(_))
            && self.arrivals.are_heavy()
            && has_spoken
        {
            return self.lull().min(scene.times.deadline - 3 * SLACK);
        }
        if has_spoken && !duty.i_merge && !io.peers.is_troubled() {
            // An early total is seldom the last.
            return scene.times.first_total;
        }
        if has_spoken || io.peers.is_troubled() || mergers().all(|node| io.peers.is_silent(node)) {
            // Its row may yet say more. No foreign piece is pushed before one-third slot, so a few can wait for free.
            let is_free =
                duty.i_merge && matches!(waiting.route, Route::Carried(_)) && self.queue.holds_few();
            return earliest.max(if is_free { scene.times.third - 2 * SLACK } else { Time(0) });
        }
        if place.row_of(peer) != Some(home) || waiting.route != Route::Column {
            for node in
                mergers().filter(|node| io.peers.is_unknown(*node) && !place.is_me(*node)).collect::<Vec<_>>()
            {
                io.probe(node, scene.slot(), Turn::Repair);
            }
        }
        let cell_due = scene.times.close + io.peers.distance(place.region(home)) / 2;
        earliest.max(if duty.i_merge { cell_due } else { scene.times.last_call })
    }

    /// Whether it is another row's sum before one-third slot, as it can be again once the clock has been put back.
    pub(crate) fn is_out_of_turn(&self, Waiting { from, message, route, .. }: &Waiting, now: Time) -> bool {
        let home = || self.scene.committee(message.committee).common_home(&message.seats);
        now < self.scene.view.third()
            && (*route, &message.form) == (Route::Column, &Form::Merge)
            && matches!(from, Source::Peer(peer) if self.scene.place.row_of(*peer) != home())
    }
}
