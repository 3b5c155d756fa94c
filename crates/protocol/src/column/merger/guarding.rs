//! Rule 13: what a merger on guard counts, so that all honest mergers of a column come to hold the same votes.
//!
//! A hostile merger can pad its sums differently for each receiver. So only the fuller of a row's two cells is taken, and
//! whatever that lacks comes from the row's witnesses, to which its sources give copies.

use super::cells::FULL;
use crate::column::handover::{Route, Waiting};
use crate::column::policy::{SLACK, Scene, TICK};
use crate::column::tally::Duty;
use crate::column::watch::Peers;
use crate::{Form, Peer, Point, Source, Time};

/// When a peer's message is checked, unless the usual rules say.
pub(crate) fn guarded_turn<P: Point>(
    waiting: &Waiting,
    duty: &Duty<P>,
    scene: &Scene,
    peers: &Peers,
    now: Time,
) -> Option<Time> {
    let (place, times, message) = (&scene.place, &scene.times, &waiting.message);
    let Source::Peer(Peer::Node(from)) = waiting.from else { return None };
    if !scene.guard.is_up() || !duty.i_merge || place.takeovers(duty.committee) > 0 {
        return None;
    }
    let members = scene.committee(duty.committee);
    // Mergers answer each other home by home.
    let Some(home) = members.common_home(&message.seats) else { return Some(scene.view.end()) };
    let cell_due = times.close + peers.distance(place.region(home)) / 2 + 2 * TICK;
    let is_all_news = || message.seats.is_disjoint(duty.pool.seen());
    let is_hasty = scene.guard.is_hasty(from, duty.committee);
    match waiting.route {
        Route::Answer if is_hasty => Some(scene.view.end()),
        // A copy is checked only if the cells lack it, and so do the sums of the witnesses that come before us.
        Route::Carried(came_at) if home != place.row => {
            let late_cell_due = || times.late_cell(came_at) + times.trips.near / 2 + 2 * SLACK + times.lag;
            let rank = place.me.and_then(|me| place.witness_rank(me, home, duty.committee)).unwrap_or(0);
            let stagger = 2 * SLACK * (rank / place.topology.mergers_per_row()).saturating_sub(1) as u32;
            let due = if waiting.is_late { late_cell_due() } else { cell_due + TICK };
            Some(due + stagger).filter(|at| *at > now)
        }
        Route::Column if message.form != Form::Merge => None,
        Route::Column if place.topology.row_of(from) != Some(home) => Some(match () {
            () if is_hasty => scene.view.end(),
            () if place.witness_rank(from, home, duty.committee).is_some() => {
                times.third.max(scene.view.third())
            }
            // Any other that is not on guard sends sums too, of nothing but what the cells have left out.
            () if is_all_news() => times.last_call,
            () => scene.view.end(),
        }),
        Route::Column if waiting.is_late => is_hasty.then(|| scene.view.end()),
        Route::Column => {
            let size_of = |node| scene.guard.size_of(node, duty.committee);
            let twins = place.mergers(home, duty.committee).filter(|it| *it != from && !place.is_me(*it));
            let subtree = members.subtree(home);
            let expected = scene.turnout.expected(subtree.end.index() - subtree.start.index());
            let was_early = |node| scene.guard.was_early(node, duty.committee);
            let is_full = size_of(from) as f64 >= FULL * expected;
            let is_trusted = match twins.max_by_key(|it| size_of(*it)) {
                _ if now < times.third && home != place.row => return Some(times.third),
                Some(twin) if size_of(twin) == 0 && now < cell_due => return Some(cell_due),
                _ if is_hasty => false,
                Some(twin) if duty.shown.agree(from, twin, subtree.clone()) => true,
                _ if was_early(from) => false,
                Some(twin) if was_early(twin) => size_of(from) as f64 >= FULL * expected / 2.0,
                Some(twin) => is_full && size_of(twin) <= size_of(from),
                None => is_full,
            };
            // It may be honest, and so our followers must still get it in time.
            Some(match () {
                () if is_trusted => Time(0),
                () if duty.pool.seen().count_in(subtree) < message.seats.len() && is_all_news() => {
                    times.last_call
                }
                () if is_hasty => scene.view.end(),
                () => (times.deadline - 4 * SLACK).max(times.last_call),
            })
        }
        _ => None,
    }
}
