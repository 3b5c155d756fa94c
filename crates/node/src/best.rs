//! Best aggregates as builders take them, and lists of them that lose no vote.
//!
//! Two aggregates that overlap in part cannot be added, and two lives of a node can each have one. So a *list* may have
//! several for one duty and value. They are next to each other, and the first is the best aggregate: it was served first,
//! and only grows. Lists are in order of committee.

use std::sync::Arc;

use bls::Signature;
use protocol::{Aggregate, Committee, CommitteeIndex, Message, Point, SignatureBytes, SlotView, Value};
use ssz::Decode;
use types::{Bitlist, Seats};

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
    /// Whether both are of one duty and value.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        (self.committee, self.value.root) == (other.committee, other.value.root)
    }

    fn holds(&self, other: &Self) -> bool {
        self.is_like(other) && self.bits.covers(&other.bits)
    }

    /// With the votes that `after` has beyond `before`, which it holds. None unless all of those are new to this one.
    fn plus_growth(&self, before: Option<&Self>, after: &Self) -> Option<Self> {
        let growth = || after.bits.positions().filter(|at| !before.is_some_and(|it| it.bits.get(*at)));
        if !self.is_like(after) || self.bits.len() != after.bits.len() || growth().any(|at| self.bits.get(at))
        {
            return None;
        }
        let point = |it: &Self| <Signature as Point>::from_bytes(&it.signature);
        let sum =
            point(self)?.plus(&point(after)?).minus(&before.map_or(Some(Signature::identity()), point)?);
        let bits = Bitlist::from_positions(self.bits.len(), self.bits.positions().chain(growth()));
        (!sum.is_identity()).then(|| Self { bits, signature: sum.to_bytes(), ..self.clone() })
    }

    pub(crate) fn of_message(view: &SlotView, message: &Message) -> Option<Self> {
        let Message { committee, signature, .. } = *message;
        let bits = bits(view.committee(committee)?, &message.seats);
        Some(Self { committee, value: message.value.clone(), bits, signature })
    }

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

/// Whether `all` holds each aggregate of `part`.
pub(crate) fn holds_all(all: &[Best], part: &[Best]) -> bool {
    part.iter().all(|part| all.iter().any(|it| it.holds(part)))
}

/// Enters an aggregate in a list, in the place of those that it holds. False if one there holds it already.
pub(crate) fn enter(list: &mut Vec<Best>, new: &Best) -> bool {
    if list.iter().any(|it| it.holds(new)) {
        return false;
    }
    let at = (list.iter().position(|it| new.holds(it)))
        .or_else(|| Some(list.iter().rposition(|it| it.is_like(new))? + 1))
        .unwrap_or_else(|| list.partition_point(|it| it.committee <= new.committee));
    list.retain(|it| !new.holds(it));
    list.insert(at, new.clone());
    true
}

/// One slot's list in a life that runs the slot again. It begins as what earlier lives had, and loses no vote of either.
pub(crate) struct Joined {
    list: Vec<Best>,
    /// This life's aggregates, as far as they were added.
    own: Vec<Best>,
}

impl Joined {
    pub(crate) fn new(earlier: &[Best]) -> Self {
        Self { list: earlier.into(), own: Vec::new() }
    }

    /// Takes this life's aggregate, in any order. Where that overlaps an earlier life's, the step by which it has grown
    /// since the last call may still fit, and so may a part of it that is given by itself.
    pub(crate) fn add(&mut self, own: &Best) {
        let before = self.own.iter().find(|it| own.holds(it)).cloned();
        if enter(&mut self.own, own) {
            let others = self.list.iter().filter(|it| !own.holds(it));
            let sums = Vec::from_iter(others.filter_map(|it| it.plus_growth(before.as_ref(), own)));
            sums.iter().chain([own]).for_each(|it| _ = enter(&mut self.list, it));
        } else if let Some(sum) = self.list.iter().find_map(|it| it.plus_growth(None, own)) {
            enter(&mut self.list, &sum);
        }
    }

    pub(crate) fn list(&self) -> &[Best] {
        &self.list
    }
}

/// The head's aggregate has nearly every seat, and another value's nearly none. So this visits whichever are fewer.
pub(crate) fn bits(committee: &Committee, seats: &Seats) -> Bitlist {
    let (size, all) = (committee.size(), committee.all());
    let (most, few) =
        if 2 * seats.len() > size { (0xff, all.difference(seats)) } else { (0, all.intersection(seats)) };
    let mut bytes = vec![most; size / 8 + 1];
    // SSZ marks the length with one more set bit.
    bytes[size / 8] = (most | 0x80) >> (7 - size % 8);
    for position in few.iter().map(|seat| committee.position(seat)) {
        bytes[position / 8] ^= 1 << (position % 8);
    }
    Bitlist::from_ssz_bytes(&bytes).expect("the length bit is set")
}

#[cfg(test)]
pub(crate) mod tests {
    use std::time::Duration;

    use protocol::{Homes, Shape, Time, Topology};
    use types::{Hash256, NodeId, Seat, Slot, ValidatorIndex};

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
            for voters in 0..=size {
                let seats = Seats::from(Seat(0)..Seat::from_index(voters));
                assert_eq!(
                    bits(&view.committees[0], &seats),
                    Bitlist::from_positions(size, size - voters..size)
                );
            }
        }
    }

    /// An aggregate of these validators' votes in a committee of eight.
    pub(crate) fn of(committee: CommitteeIndex, voters: &[usize]) -> Best {
        let sign =
            |voter: &usize| bls::SecretKey::interop(*voter as u32).sign(&bls::Message::hash(Hash256::ZERO));
        let sum = voters.iter().map(sign).fold(<Signature as Point>::identity(), |all, it| all.plus(&it));
        let (value, bits) =
            (Value::new(Default::default()), Bitlist::from_positions(8, voters.iter().copied()));
        Best { committee, value, bits, signature: Point::to_bytes(&sum) }
    }

    #[test]
    fn an_earlier_lifes_aggregate_stays_first_and_takes_each_step_that_fits() {
        let mut joined = Joined::new(&[of(0, &[0, 1, 2])]);
        let steps: [(&[usize], &[&[usize]]); 6] = [
            (&[6], &[&[0, 1, 2, 6]]),
            (&[2, 6], &[&[0, 1, 2, 6]]),
            (&[2, 6, 7], &[&[0, 1, 2, 6, 7]]),
            (&[1, 2, 3, 6, 7], &[&[0, 1, 2, 6, 7], &[1, 2, 3, 6, 7]]),
            // A reader may come late with an older one.
            (&[6], &[&[0, 1, 2, 6, 7], &[1, 2, 3, 6, 7]]),
            (&[0, 1, 2, 3, 6, 7], &[&[0, 1, 2, 3, 6, 7]]),
        ];
        for (own, listed) in steps {
            joined.add(&of(0, own));
            assert_eq!(joined.list(), Vec::from_iter(listed.iter().map(|it| of(0, it))), "after {own:?}");
        }
    }
}
