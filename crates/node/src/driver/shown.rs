//! What roster peers' digests have shown a builder, up to the slot's very end.
//!
//! The core goes by the replies up to nine tenths, however old the last of them is. But all strangers share a little of
//! an uplink, so a builder can go without the totals of a slot's last fifth, and without the replies too.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::wire::{Frame, Item};
use protocol::{CommitteeIndex, SlotView, Time};
use types::Seats;

/// The bit of a digest's salt that makes it a reply.
const REPLY: u16 = 1 << 15;
/// Two calm rounds of repair fit in this.
const SHORTEST_WINDOW: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Shown {
    /// The most votes in each committee.
    counts: Vec<u16>,
    last_reply: Option<Time>,
}

impl Shown {
    pub(super) fn note(&mut self, frame: &Frame, now: Time) {
        for item in &frame.items {
            let Item::Digest(REPLY.., marks) = item else { continue };
            self.last_reply = Some(now);
            self.counts.resize(marks.len().max(self.counts.len()), 0);
            self.counts.iter_mut().zip(marks).for_each(|(most, mark)| *most = mark.count.max(*most));
        }
    }

    /// Whether a peer replied shortly before the end, and none showed more than these two have between them.
    pub(super) fn is_within(&self, view: &SlotView, known: [&BTreeMap<CommitteeIndex, Seats>; 2]) -> bool {
        let is_fresh = |at| view.end().since(at) <= SHORTEST_WINDOW.max(view.length / 8);
        let known =
            |index| known.iter().filter_map(|it| it.get(&index)).fold(Seats::new(), |all, it| all.union(it));
        self.last_reply.is_some_and(is_fresh)
            && self
                .counts
                .iter()
                .zip(0..view.committees.len() as CommitteeIndex)
                .all(|(most, index)| usize::from(*most) <= known(index).len())
    }
}
