//! Best aggregates as builders take them, and those of the last slots.

use std::collections::VecDeque;
use std::sync::Arc;

use bls::Signature;
use protocol::{Aggregate, Committee, CommitteeIndex, SignatureBytes, SlotView, Value};
use ssz::Decode;
use types::{Bitlist, Seats, Slot};

/// How many ended slots' aggregates are kept.
pub const KEPT_SLOTS: usize = 64;

/// The best aggregate for one duty and value, with its bits in the chain's order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Best {
    /// The committee.
    pub committee: CommitteeIndex,
    /// What they voted for.
    pub value: Arc<Value>,
    /// Who voted. Its length is the committee's size.
    pub bits: Bitlist,
    /// The sum of their signatures.
    pub signature: SignatureBytes,
}

impl Best {
    pub(crate) fn all(view: &SlotView, aggregates: Vec<Aggregate<Signature>>) -> Arc<[Best]> {
        let best = |Aggregate { committee, value, seats, point }: Aggregate<Signature>| {
            Some(Best {
                committee,
                value,
                bits: bits(view.committee(committee)?, &seats),
                signature: point.to_bytes(),
            })
        };
        aggregates.into_iter().filter_map(best).collect()
    }
}

/// Most aggregates are nearly complete, so this starts from all ones and clears the absent.
pub(crate) fn bits(committee: &Committee, seats: &Seats) -> Bitlist {
    let size = committee.size();
    let mut bytes = vec![0xff; size / 8];
    // SSZ marks the length with one more set bit.
    bytes.push(0xff >> (7 - size % 8));
    for position in committee.all().difference(seats).iter().map(|seat| committee.position(seat)) {
        bytes[position / 8] &= !(1 << (position % 8));
    }
    Bitlist::from_ssz_bytes(&bytes).expect("the length bit is set")
}

/// Ended slots, in the order of their ending. They need no [`SlotView`], so one costs a bit for each validator and value.
#[derive(Default)]
pub(crate) struct History(VecDeque<(Slot, Arc<[Best]>)>);

impl History {
    /// A slot's aggregates never change once it has ended, not even if the clock is set back. Only a slot that
    /// the clock leapt over ends twice, and the first time it has none.
    pub(crate) fn record(&mut self, slot: Slot, aggregates: Arc<[Best]>) {
        self.0.retain(|(held, aggregates)| *held != slot || !aggregates.is_empty());
        if self.get(slot).is_none() {
            self.0.push_back((slot, aggregates));
        }
        if self.0.len() > KEPT_SLOTS {
            self.0.pop_front();
        }
    }

    pub(crate) fn get(&self, slot: Slot) -> Option<Arc<[Best]>> {
        self.0.iter().rfind(|(held, _)| *held == slot).map(|(_, aggregates)| aggregates.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use protocol::{Homes, Shape, Time, Topology};
    use types::{NodeId, Seat, ValidatorIndex};

    use super::*;

    #[test]
    fn bits_are_in_the_chains_order_at_every_length() {
        for size in 1..=17 {
            let homes = Arc::new(Homes::new(
                Arc::new(Topology::new([(NodeId(0), None)], Shape { row_size: 1, mergers: 1 })),
                vec![None; size],
            ));
            let members: Vec<_> = ValidatorIndex::all(size as u32).rev().collect();
            let view = SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes, [members]);
            assert_eq!(
                bits(&view.committees[0], &Seats::one(Seat(0))),
                Bitlist::from_positions(size, [size - 1])
            );
        }
    }

    #[test]
    fn only_the_last_slots_are_kept() {
        let mut history = History::default();
        (0..100).for_each(|slot| history.record(Slot(slot), Arc::new([])));
        assert_eq!(
            (0..100).filter(|slot| history.get(Slot(*slot)).is_some()).collect::<Vec<_>>(),
            Vec::from_iter(36..100)
        );
    }
}
