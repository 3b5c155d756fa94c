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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Favour {
    /// A peer's membership ahead of its votes, or an original that other nodes are there to gather.
    Plain,
    /// An original that we do not merge, and may have to gather because of a fault.
    InNeed,
}

pub(super) fn favour<P>(entry: &Entry, duties: &[Duty<P>], scene: &Scene, io: &Io<P>) -> Option<Favour> {
    let message = match entry {
        Entry::Membership(from, _) => return matches!(from, Source::Peer(_)).then_some(Favour::Plain),
        Entry::Votes(waiting) if matches!(waiting.route, Route::Carried(_)) => &waiting.message,
        Entry::Votes(_) => return None,
    };
    let is_orphan = || {
        let home = scene.committee(message.committee).common_home(&message.seats);
        home.is_some_and(|home| scene.place.mergers(home, message.committee).all(|it| io.peers.is_silent(it)))
    };
    let kind = || if io.peers.is_troubled() || is_orphan() { Favour::InNeed } else { Favour::Plain };
    (!duties[usize::from(message.committee)].i_merge).then(kind)
}

/// How many signatures each sender has had checked as favours in one slot.
#[derive(Debug, Default)]
pub(super) struct Favours(FxHashMap<Source, usize>);

impl Favours {
    /// Anyone may have them until half of the spare checks are used, or in need until the lanes are about to close.
    /// After that, only those who have had few.
    pub(super) fn allow<P>(&self, favour: Favour, sender: Source, scene: &Scene, io: &Io<P>) -> bool {
        let share = Ceiling::SPARE_SIGNATURES as usize / 2 / (scene.place.roster.len() + 1);
        let has_room = match favour {
            Favour::Plain => io.favours.allows(Need::Extras),
            Favour::InNeed => io.signatures.allows(Need::More),
        };
        has_room || self.0.get(&payer(sender)).is_none_or(|had| *had < share.max(LEAST_SHARE))
    }

    pub(super) fn spend<P>(&mut self, favour: Favour, sender: Source, signatures: usize, io: &mut Io<P>) {
        *self.0.entry(payer(sender)).or_default() += signatures;
        if favour == Favour::Plain {
            io.favours.spend(signatures);
        }
    }
}
