//! Rule 4: which messages wait before they are checked, so that a fuller sum or the twin's cell can come first.

use types::Seats;

use super::merging::Merger;
use super::standing_in::turn_of_orphan;
use crate::column::egress::{Io, Turn};
use crate::column::handover::{Lane, Route, Urgency, Waiting};
use crate::column::policy::{NEVER, SLACK, Scene, TICK, WITNESSES};
use crate::column::tally::{Duty, Tally};
use crate::{CommitteeIndex, Form, Message, Peer, Point, Row, Source, Time};

/// Whether we gather an original that a peer has carried here. If not, we carry it on.
pub(crate) fn is_gathered_here<P>(
    from: Source,
    home: Row,
    duty: &Duty<P>,
    scene: &Scene,
    io: &Io<P>,
) -> bool {
    duty.i_merge && (is_witness(duty.committee, home, scene, io) || is_stranded(from, home, scene))
}

/// Whether a source may have had reason to turn to us with an original of this home.
fn is_witness<P>(committee: CommitteeIndex, home: Row, scene: &Scene, io: &Io<P>) -> bool {
    let mergers = scene.place.topology.mergers_per_row();
    let count = if io.now < scene.times.third { WITNESSES } else { mergers + 2 * WITNESSES };
    let mut gatherers =
        scene.place.gatherers(home, committee).filter(|node| !io.peers.is_silent(*node)).take(count);
    io.peers.is_troubled()
        || scene.stands_in(home, committee)
        || scene.times.is_mending
        || scene.place.takeovers(committee) > 0
        || gatherers.any(|node| scene.place.is_me(node))
}

/// Rule 2: whether a source in our row has sent us an original because its home is in another region.
fn is_stranded(from: Source, home: Row, scene: &Scene) -> bool {
    let place = &scene.place;
    let is_mate = matches!(from, Source::Peer(peer) if place.row_of(peer) == Some(place.row));
    is_mate && place.region(home) != place.region(place.row)
}

/// Whether none of an original's gatherers that come before us is known to be live.
fn is_first_gatherer<P>(original: &Message, is_behind: bool, scene: &Scene, io: &Io<P>) -> bool {
    let (place, committee) = (&scene.place, original.committee);
    let home = scene.committee(committee).common_home(&original.seats);
    // A source turns to the first stand-in that answers it, so only the home's mergers surely come before us.
    let is_shared_out = scene.times.is_mending && !is_behind;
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

/// What repair and the checks know of a message whose turn is sought.
pub(crate) struct Expected<'a> {
    /// Whether we follow a merger that has sent a total.
    pub(crate) has_total: bool,
    /// Whether its sender has been asked for any of its votes.
    pub(crate) is_asked_of: &'a dyn Fn(Peer) -> bool,
    /// Rule 12: the seats that we have been referred to their holders for.
    pub(crate) referred: &'a Seats,
    /// Whether few messages are held back.
    pub(crate) are_few_held: bool,
}

/// Whether it is another row's sum before one-third slot, as it can be again once the clock has been put back.
pub(crate) fn is_out_of_turn(
    Waiting { from, message, route, .. }: &Waiting,
    scene: &Scene,
    now: Time,
) -> bool {
    let home = || scene.committee(message.committee).common_home(&message.seats);
    now < scene.view.third()
        && (*route, &message.form) == (Route::Column, &Form::Merge)
        && matches!(from, Source::Peer(peer) if scene.place.row_of(*peer) != home())
}

/// When a sum is checked that is for the column's sake, before or after our first `totals_left`. One that we lean on goes first.
pub(crate) fn urgency_of_sum<P>(
    waiting: &Waiting,
    home: Option<Row>,
    (totals_left, has_supplier): (bool, bool),
    duty: &Duty<P>,
    scene: &Scene,
    now: Time,
) -> Option<Urgency> {
    let (times, members) = (&scene.times, scene.committee(duty.committee));
    let is_thin =
        || home.is_some_and(|row| 2 * waiting.message.seats.len() < Seats::from(members.subtree(row)).len());
    Some(match waiting.route {
        Route::Column if waiting.is_late => (Lane::Late, now),
        Route::Answer if now + 2 * SLACK < times.third && duty.i_merge => (Lane::Column, now + 2 * SLACK),
        // A cell that leaves early is whole, as a rule. A thin one would be in the way of its twin's.
        Route::Column if now + 4 * SLACK < times.third && is_thin() => {
            (Lane::Column, times.first_total - 2 * TICK)
        }
        // Near cells wait for company while the far ones are on their way.
        Route::Column if !totals_left && !times.is_mending => {
            (Lane::Column, now.max(times.third + TICK).max(times.first_total - 5 * TICK - times.lag) + TICK)
        }
        Route::Column if !totals_left => (Lane::Column, now.max(times.third + TICK) + TICK / 2),
        // The sum that a merger leans on spares it the pieces that wait.
        Route::Answer if duty.i_merge && has_supplier && home.is_none() => (Lane::Totals, now),
        // Its followers have yet to be sent it.
        _ if duty.i_merge && times.linger(now).is_zero() => (Lane::Column, now),
        _ if duty.i_merge => (Lane::Column, now + times.linger(now).max(TICK)),
        _ => return None,
    })
}

impl Merger {
    /// When an original is checked that its source has brought. Each job costs a pairing, so what a wave will need waits
    /// for company until that wave hurries it.
    pub(crate) fn urgency_of_original<P>(
        &self,
        waiting: &Waiting,
        home: Option<Row>,
        is_behind: bool,
        duty: &Duty<P>,
        scene: &Scene,
        io: &Io<P>,
    ) -> Urgency {
        let (times, now, message, is_home) =
            (&scene.times, io.now, &waiting.message, home == Some(scene.place.row));
        match () {
            () if waiting.is_late => (Lane::Late, now + SLACK),
            // The whole network may be waiting for it.
            () if !is_home && (scene.plan.is_on() || is_first_gatherer(message, is_behind, scene, io)) => {
                (Lane::Gather, now + TICK)
            }
            () if !is_home => (Lane::Spare, now + times.linger(now).max(TICK)),
            () if self.is_for_twin(message, scene, io) => (Lane::Spare, now + TICK),
            () if message.membership().is_some_and(|it| !duty.rivals.holds(&it)) => {
                (Lane::Gather, now + SLACK)
            }
            () => (Lane::Gather, (times.third - 2 * TICK).max(now + times.linger(now).max(TICK))),
        }
    }

    /// Rule 4: of many originals, each twin checks its own half of the subtree first, and has the other's cell for the rest.
    fn is_for_twin<P>(&self, original: &Message, scene: &Scene, io: &Io<P>) -> bool {
        let (place, committee) = (&scene.place, original.committee);
        let subtree = scene.committee(committee).subtree(place.row);
        let is_upper = original
            .seats
            .first()
            .is_some_and(|seat| 2 * seat.index() >= subtree.start.index() + subtree.end.index());
        let checker = place.mergers(place.row, committee).nth(usize::from(is_upper));
        self.arrivals.are_streaming(io.now)
            && checker.is_some_and(|node| !place.is_me(node) && !io.peers.is_silent(node))
    }

    /// Rule 4: when a peer's message is checked. What may be in the way of a fuller sum waits until that should have come.
    pub(crate) fn turn_of<P: Point>(
        &self,
        waiting: &Waiting,
        expected: &Expected<'_>,
        duty: &Duty<P>,
        scene: &Scene,
        io: &mut Io<P>,
    ) -> Time {
        let (place, message, members) = (&scene.place, &waiting.message, scene.committee(duty.committee));
        let (Source::Peer(peer), Some(home)) = (waiting.from, members.common_home(&message.seats)) else {
            return Time(0);
        };
        // It is not counted by itself, and so can be in the way of nothing.
        if duty.shelf.needs_proof_of(message) && !is_out_of_turn(waiting, scene, io.now) {
            return Time(0);
        }

        let is_home = duty.i_merge && home == place.row;
        let checks_at = scene.tide.checks_at(&scene.times);
        if waiting.is_late
            && duty.i_merge
            && matches!(waiting.route, Route::Carried(_))
            && io.now < checks_at
            && !io.is_leaving
        {
            // The shell lets it go, since a call may bring that time forward.
            return NEVER;
        }
        if let (Route::Carried(came_at), true) =
            (waiting.route, duty.i_merge && !is_home && scene.plan.is_split())
        {
            let Some(row) = place.row_of(peer) else { return Time(0) };
            let wave = waiting.is_late.then(|| scene.times.late_cell(came_at));
            return turn_of_orphan((duty.committee, home), row, wave, scene, &io.peers);
        }
        // Rule 12: a guest can have had an owed vote for this long only if it had to look for a node that knows its value.
        let has_found_us =
            |it: &Tally<P>| it.touching(&it.total().seats).any(|piece| piece.from == waiting.from);
        let is_on_a_fork = || {
            !message.seats.is_disjoint(expected.referred)
                || duty.pool.tally(&message.value).is_none_or(has_found_us)
        };
        let earliest = match waiting.route {
            Route::Column
                if io.memory.shuns_peer(peer) && message.form == Form::Merge && !io.peers.is_troubled() =>
            {
                // It may be honest, and its twin's cell lost or short. So our followers must still get it in time.
                return if duty.has_heard_from(home) {
                    (scene.times.deadline - 4 * SLACK).max(scene.times.first_round)
                } else {
                    scene.times.first_round
                };
            }
            Route::Column if place.row_of(peer) != Some(home) && message.form != Form::Single => {
                if message.form != Form::Merge && scene.is_orphaned(home, duty.committee, &io.peers) {
                    Time(0)
                } else {
                    scene.view.third()
                }
            }
            // Counted together, the cells of a late wave give all mergers the same totals.
            Route::Column if waiting.is_late && !is_home => {
                // The near ones are checked while the far ones are on their way.
                let (totals_at, ahead) = (scene.tide.totals_at(), 6 * TICK + scene.times.lag / 2);
                return if io.now <= totals_at - ahead { totals_at - ahead } else { totals_at - 2 * TICK };
            }
            Route::Column if message.form == Form::Merge && !duty.has_heard_from(home) => Time(0),
            Route::Carried(came_at)
                if !is_home
                    && came_at > scene.times.owed_until
                    && !(expected.is_asked_of)(peer)
                    && (place.row_of(peer).is_some() || !is_on_a_fork())
                    && !is_witness(message.committee, home, scene, io) =>
            {
                return scene.times.deadline;
            }
            Route::Carried(_) if !is_home && (duty.i_merge || message.form != Form::Single) => Time(0),
            _ => return Time(0),
        };
        let mergers = || place.mergers(home, message.committee);
        let has_spoken = if duty.i_merge { duty.has_heard_from(home) } else { expected.has_total };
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
            let is_free = duty.i_merge
                && matches!(waiting.route, Route::Carried(_))
                && expected.are_few_held
                && !scene.is_orphaned(home, duty.committee, &io.peers);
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
        // That cell leaves only once it is checked. Counted first, a stray copy would be pushed to the column in vain.
        let is_cell = place.row_of(peer) == Some(home) && waiting.route == Route::Column;
        let cell_due = if is_cell { cell_due } else { cell_due + 3 * TICK };
        earliest.max(if duty.i_merge { cell_due } else { scene.times.last_call })
    }
}
