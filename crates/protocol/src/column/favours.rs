//! Rule 15: checks that a peer asks of us, and for which the ceiling keeps no room.
//!
//! It keeps room for our own votes, for those that we merge, and for the answers that we asked for. Any other check is a
//! *favour*. A peer can have as many done as it has valid votes, so favours have an account of their own.

use rustc_hash::FxHashMap;

use super::duty::Duty;
use super::io::{Io, Scene};
use super::queue::{Entry, Route};
use super::quotas::payer;
use super::spending::Need;
use crate::{Ceiling, Source};

/// A batch with its proof, and a single.
const LEAST_SHARE: usize = 4;

/// Whether it is a peer's membership ahead of its votes, or an original that other nodes are there to gather.
pub(super) fn is_favour<P>(entry: &Entry, duties: &[Duty<P>], scene: &Scene, io: &Io<P>) -> bool {
    let message = match entry {
        Entry::Membership(from, _) => return matches!(from, Source::Peer(_)),
        Entry::Votes(waiting) if matches!(waiting.route, Route::Carried(_)) => &waiting.message,
        Entry::Votes(_) => return false,
    };
    let is_orphan = || {
        let home = scene.committee(message.committee).common_home(&message.seats);
        home.is_some_and(|home| {
            scene.place.topology.mergers(home, message.committee).all(|it| io.peers.is_silent(it))
        })
    };
    !(duties[usize::from(message.committee)].i_merge || io.peers.is_troubled() || is_orphan())
}

/// How many signatures each sender has had checked as favours in one slot.
#[derive(Debug, Default)]
pub(super) struct Favours(FxHashMap<Source, usize>);

impl Favours {
    /// Anyone may have them until half of the spare checks are used. After that, only those who have had few.
    pub(super) fn allow<P>(&self, sender: Source, scene: &Scene, io: &Io<P>) -> bool {
        let share = Ceiling::SPARE_SIGNATURES as usize / 2 / (scene.place.roster.len() + 1);
        io.favours.allows(Need::Extras)
            || self.0.get(&payer(sender)).is_none_or(|had| *had < share.max(LEAST_SHARE))
    }

    pub(super) fn spend<P>(&mut self, sender: Source, signatures: usize, io: &mut Io<P>) {
        *self.0.entry(payer(sender)).or_default() += signatures;
        io.favours.spend(signatures);
    }
}
