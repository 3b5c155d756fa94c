//! Which checks a node can refuse, and so must not acknowledge.
//!
//! The ceiling has room for a node's own votes, those that it merges, and those whose mergers are lost. Any other check is
//! a favour, of which there are only so many. A source counts on whoever acknowledges its original, so that takes a promise.

use crate::column::egress::{Favour, Io};
use crate::column::handover::{Route, Waiting};
use crate::column::policy::Scene;
use crate::column::tally::Duty;
use crate::{Form, Point, Row, Source};

/// Whether an original of this home is one of lost mergers, in a committee that is not ours by the layout. No stranger's
/// is: all of those together have a fixed share.
pub(crate) fn is_orphan<P>(waiting: &Waiting, home: Row, scene: &Scene, io: &Io<P>) -> bool {
    let (Route::Carried(_), Source::Peer(peer)) = (waiting.route, waiting.from) else { return false };
    let (topology, committee) = (&scene.place.topology, waiting.message.committee);
    (!peer.is_stranger() || peer.is_member())
        && !scene.place.me.is_some_and(|me| topology.merges(me, committee))
        && topology.mergers(home, committee).all(|it| io.peers.is_silent(it))
}

/// The favour that its check would be, if any.
pub(super) fn favour<P>(waiting: &Waiting, duty: &Duty<P>, scene: &Scene, io: &Io<P>) -> Option<Favour> {
    let first = waiting
        .message
        .seats
        .first()
        .filter(|_| !duty.i_merge && matches!(waiting.route, Route::Carried(_)))?;
    let home = scene.committee(duty.committee).home(first);
    let is_lost = || scene.place.mergers(home, duty.committee).all(|it| io.peers.is_silent(it));
    let kind = || if io.peers.is_troubled() || is_lost() { Favour::InNeed } else { Favour::Plain };
    (!is_orphan(waiting, home, scene, io)).then(kind)
}

/// Whether an original that has just arrived is sure of its check, or needs none.
pub(crate) fn promise<P: Point>(waiting: &Waiting, duty: &Duty<P>, scene: &Scene, io: &mut Io<P>) -> bool {
    let signatures = if waiting.message.form == Form::Single { 1 } else { 3 };
    favour(waiting, duty, scene, io).is_none_or(|it| io.limiter.promise(it, waiting.from, signatures))
        || waiting.message.seats.is_subset(duty.pool.seen())
}
