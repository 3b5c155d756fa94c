//! Rule 9: at the deadline, which mergers have kept votes from us.

use std::collections::BTreeSet;

use crate::Point;
use crate::column::egress::Io;
use crate::column::policy::Scene;
use crate::column::tally::Duty;

/// Shuns them, unless a fault explains it. In so many duties, an answer has `crossed` what we held.
pub(crate) fn remember_censors<P: Point>(duties: &[Duty<P>], crossed: usize, scene: &Scene, io: &mut Io<P>) {
    if io.peers.has_been_troubled() || scene.is_joined_late {
        return;
    }
    let [mut censors, mut all, mut mute] = [(); 3].map(|()| BTreeSet::new());
    for duty in duties {
        let (owed, column) = (
            duty.pool.seen().intersection(duty.holding.owed()),
            duty.i_merge.then_some(&*scene.place.topology),
        );
        censors.extend(duty.shown.censors(&owed, scene.committee(duty.committee), column));
        all.extend(duty.shown.senders());
        mute.extend(duty.shown.mute());
    }
    censors.retain(|node| !io.peers.is_silent(*node));
    // An alarm helps only against sums that are in the way.
    censors.extract_if(.., |node| mute.contains(node)).for_each(|node| io.memory.shun(node, scene.slot()));
    io.memory.blame(&censors, all.len(), scene.slot());
    // A censor who leaves out little is blamed by nobody, but its padding is in the way all the same.
    io.memory.count_crossings(crossed, duties.len(), scene.slot());
}
