//! Rule 14: when a node stops fetching pieces one subtree at a time, and takes the whole slot to be under attack.

use rustc_hash::FxHashSet;
use types::Slot;

use super::io::Io;
use crate::{CommitteeIndex, Row};

/// An ordinary day puts up to two fifths of the subtrees in doubt, and a false alarm feeds itself.
const FIFTHS: usize = 2;
const FEW: usize = 3;
/// It is remembered only if three quarters are, less this many. Else one bad slot spoils the next in a large network.
const SPARE: usize = 8;
/// An attack that has worked once is expected for this many slots more.
const REMEMBERED: u64 = 4;

#[derive(Debug, Default)]
pub(super) struct Alarm {
    suspects: FxHashSet<(CommitteeIndex, Row)>,
    is_raised: bool,
}

impl Alarm {
    /// Something is wrong in this subtree that no honest merger would have caused.
    pub(super) fn suspect(&mut self, committee: CommitteeIndex, row: Row) {
        self.suspects.insert((committee, row));
    }

    pub(super) fn is_raised(&self) -> bool {
        self.is_raised
    }

    /// Raises it if enough of the `subtrees` that we merge are suspect, or lately were. Returns whether that is new.
    pub(super) fn raise<P>(&mut self, subtrees: usize, slot: Slot, io: &mut Io<P>) -> bool {
        let has_cause = self.suspects.len() >= FEW.max(subtrees * FIFTHS / 5);
        // A split explains it without malice.
        if has_cause && self.suspects.len() + SPARE >= subtrees * 3 / 4 && !io.peers.has_been_troubled() {
            io.attacked_in = Some(slot);
        }
        let is_due = has_cause || io.attacked_in.is_some_and(|last| slot <= last + REMEMBERED);
        is_due && !std::mem::replace(&mut self.is_raised, true)
    }
}
