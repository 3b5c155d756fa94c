//! What roster peers' digests have shown a builder, or a node that is catching up, up to the slot's very end.
//!
//! The core goes by the replies up to nine tenths, however old the last of them is. But all strangers share a little of
//! an uplink, so a builder can go without the totals of a slot's last fifth, and without the replies too. Nor does the
//! core know of the votes that an earlier life has served.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::column::is_mark_of;
use protocol::wire::{Frame, Item, Mark};
use protocol::{CommitteeIndex, SlotView, Time};
use types::Seats;

/// The bit of a digest's salt that makes it a reply.
pub(super) const REPLY: u16 = 1 << 15;
/// Two calm rounds of repair fit in this.
const SHORTEST_WINDOW: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Shown {
    /// For each committee, the latest mark with the most votes, and its salt.
    marks: Vec<(u16, Mark)>,
    last_reply: Option<Time>,
}

impl Shown {
    pub(super) fn note(&mut self, frame: &Frame, now: Time) {
        for item in &frame.items {
            let Item::Digest(salt @ REPLY.., marks) = item else { continue };
            self.last_reply = Some(now);
            self.marks.resize(marks.len().max(self.marks.len()), Default::default());
            for (most, mark) in self.marks.iter_mut().zip(marks).filter(|(most, it)| it.count >= most.1.count)
            {
                *most = (*salt, *mark);
            }
        }
    }

    /// Whether a peer replied shortly before the end.
    pub(super) fn is_fresh(&self, view: &SlotView) -> bool {
        self.last_reply.is_some_and(|at| view.end().since(at) <= SHORTEST_WINDOW.max(view.length / 8))
    }

    /// Whether no peer showed more than the votes that we have `shared` with peers. Our `others` would hide as many that are
    /// missing, so they are added only if the hash shows that the peer has counted just them.
    pub(super) fn is_within(
        &self,
        view: &SlotView,
        shared: &BTreeMap<CommitteeIndex, Seats>,
        others: &BTreeMap<CommitteeIndex, Seats>,
    ) -> bool {
        let is_known = |(&(salt, mark), index): (&(u16, Mark), CommitteeIndex)| {
            let shared = shared.get(&index).cloned().unwrap_or_default();
            usize::from(mark.count) <= shared.len()
                || others.get(&index).is_some_and(|others| is_mark_of(&others.union(&shared), salt, mark))
        };
        self.marks.iter().zip(0..view.committees.len() as CommitteeIndex).all(is_known)
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Homes, Shape, Topology};
    use types::{NodeId, Seat, Slot, ValidatorIndex};

    use super::*;

    #[test]
    fn votes_that_could_not_be_counted_stand_only_for_themselves() {
        let topology = Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 });
        let (homes, members) = (Homes::new(topology.into(), vec![None; 8]), ValidatorIndex::all(8));
        let view =
            SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes.into(), [Vec::from_iter(members)]);
        let seats = |first, end| Seats::from(Seat(first)..Seat(end));
        let mut marks = (0..=u16::MAX).map(|hash| Mark { count: 3, hash });
        let mark = marks.find(|mark| is_mark_of(&seats(0, 3), REPLY, *mark)).unwrap();
        let mut shown = Shown::default();
        shown.note(&Frame { slot: Slot(0), items: vec![Item::Digest(REPLY, vec![mark])] }, view.end());
        let is_within = |counted, sent| shown.is_within(&view, &[(0, counted)].into(), &[(0, sent)].into());
        assert!(is_within(seats(0, 3), seats(5, 6)) && is_within(seats(0, 2), seats(2, 3)));
        assert!(!is_within(seats(0, 2), seats(5, 6)));
    }
}
