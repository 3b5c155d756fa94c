//! Best aggregates as builders take them, and those of the last slots.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bls::Signature;
use chain::Assignment;
use protocol::{Aggregate, Committee, CommitteeIndex, Point, SignatureBytes, SlotView, Value};
use ssz::Decode;
use types::{Bitlist, Hash256, NodeId, Seats, Slot, Spec, ValidatorIndex};

use crate::doubts::Doubts;

/// How many ended slots' aggregates are kept, or two epochs' if that is more.
pub const KEPT_SLOTS: usize = 64;

/// That number, for epochs of this length.
pub(crate) fn room(slots_per_epoch: usize) -> usize {
    KEPT_SLOTS.max(2 * slots_per_epoch)
}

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
    fn is_like(&self, other: &Self) -> bool {
        (self.committee, self.value.root) == (other.committee, other.value.root)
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

/// The most that two aggregates of one duty and value make: their sum if they are disjoint, and else the fuller.
fn joined(ours: &Best, other: &Best) -> Best {
    let sum = || {
        let is_apart =
            ours.bits.len() == other.bits.len() && !other.bits.positions().any(|at| ours.bits.get(at));
        let [one, two] = [ours, other].map(|it| <Signature as Point>::from_bytes(&it.signature));
        let point = one?.plus(&two?);
        let bits =
            Bitlist::from_positions(ours.bits.len(), ours.bits.positions().chain(other.bits.positions()));
        (is_apart && !point.is_identity()).then(|| Best {
            bits,
            signature: Point::to_bytes(&point),
            ..ours.clone()
        })
    };
    if ours.bits.covers(&other.bits) {
        return ours.clone();
    }
    sum().unwrap_or_else(|| if other.bits.count() > ours.bits.count() { other } else { ours }.clone())
}

/// Whether `all` holds each vote of `part`.
fn holds_all(all: &[Best], part: &[Best]) -> bool {
    part.iter().all(|part| all.iter().any(|it| it.is_like(part) && it.bits.covers(&part.bits)))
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

/// What a slot's aggregates are worth. The driver's `attendance` gives the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// The slot has not ended, and the node follows it.
    Running,
    /// It has not ended, and the node may lack what its peers have held for long.
    CatchingUp,
    /// It has ended, and the node was not there for it.
    Missed,
    /// It has ended, and this is the node's result.
    Final,
    /// The same, and the node would have seen any vote that is not in it, unless [`Held::may_lack`].
    Witnessed,
}

/// A slot's aggregates. The votes in them are true whatever their standing.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    pub(crate) aggregates: Arc<[Best]>,
    pub(crate) standing: Standing,
    /// The nodes of the rows that were out of reach, in order. For a running slot, they are those of the last one.
    pub(crate) unheard: Arc<[NodeId]>,
    /// A roster node that runs with another network file, release or committees. Any key may be voting there.
    pub(crate) estranged: Option<NodeId>,
    pub(crate) unchecked: Unchecked,
}

/// Those who are in no aggregate, and of whom a peer has sent a vote or word of one: for a value that this node's chain
/// did not know, or in a sum that could not be counted. Its bits are in the chain's order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unchecked(Arc<[(CommitteeIndex, Bitlist)]>);

impl Unchecked {
    pub(crate) fn new<'a>(
        view: &SlotView,
        sent: impl IntoIterator<Item = (&'a CommitteeIndex, &'a Seats)>,
        counted: &[Aggregate<Signature>],
    ) -> Self {
        let left = |(&index, seats): (&CommitteeIndex, &Seats)| {
            let mut seats = seats.clone();
            counted.iter().filter(|it| it.committee == index).for_each(|it| seats.remove(&it.seats));
            view.committee(index).filter(|_| !seats.is_empty()).map(|it| (index, bits(it, &seats)))
        };
        Self(sent.into_iter().filter_map(left).collect())
    }

    pub(crate) fn contains(&self, Assignment { committee, position, .. }: Assignment) -> bool {
        self.0.iter().any(|(index, bits)| u32::from(*index) == committee && bits.get(position as usize))
    }

    /// Whether they are over a third of the slot's votes. Then this node is likely on a fork of its own, where seats
    /// may be other validators' and it is not sent every vote.
    pub(crate) fn are_many(&self, counted: usize) -> bool {
        2 * self.0.iter().map(|(_, bits)| bits.count()).sum::<usize>() > counted
    }
}

impl Held {
    /// Aggregates of which nothing else is known.
    pub(crate) fn new(aggregates: Arc<[Best]>, standing: Standing) -> Self {
        Self {
            aggregates,
            standing,
            unheard: Arc::default(),
            estranged: None,
            unchecked: Unchecked::default(),
        }
    }

    /// Whether a validator with this duty and operator may have voted, though the slot was witnessed without that.
    pub(crate) fn may_lack(&self, duty: Assignment, operator: Option<NodeId>) -> bool {
        self.estranged.is_some() || self.is_beyond_reach(operator) || self.unchecked.contains(duty)
    }

    /// Whether the validators of this operator may have voted beyond a split, though most of the network was heard.
    pub(crate) fn is_beyond_reach(&self, operator: Option<NodeId>) -> bool {
        operator.is_some_and(|node| self.unheard.binary_search(&node).is_ok())
    }

    /// Its aggregates, if they may be given out as the slot's.
    pub(crate) fn served(self) -> Option<Arc<[Best]>> {
        (!matches!(self.standing, Standing::CatchingUp | Standing::Missed)).then_some(self.aggregates)
    }

    /// The same with some committees only.
    pub(crate) fn only(self, committees: &[CommitteeIndex]) -> Self {
        let wanted = self.aggregates.iter().filter(|best| committees.contains(&best.committee));
        Self { aggregates: wanted.cloned().collect(), ..self }
    }
}

/// What is written down of a slot that has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ended {
    pub(crate) aggregates: Arc<[Best]>,
    /// Beside a beacon chain, a digest of the committees that their bits are of.
    pub(crate) committees: Option<Hash256>,
    pub(crate) is_witnessed: bool,
}

/// Ended slots, in the order of their ending. They need no [`SlotView`], so one costs a bit for each validator and value.
#[derive(Default)]
pub(crate) struct History {
    slots_per_epoch: usize,
    /// Each with its number in that order.
    slots: VecDeque<(Slot, Held, u64)>,
    recorded: u64,
    /// The last that no longer fitted, and its number.
    dropped: Option<(Slot, u64)>,
    /// Final aggregates of earlier lives, oldest first. They give way as this life's come.
    restored: VecDeque<(Slot, Ended)>,
    /// The clients' votes that earlier lives have counted in their last slots.
    pub(crate) taken_before: BTreeSet<(Slot, ValidatorIndex)>,
    pub(crate) doubts: Doubts,
}

impl History {
    pub(crate) fn new(spec: &Spec) -> Self {
        Self {
            slots_per_epoch: spec.slots_per_epoch as usize,
            doubts: Doubts::new(spec, KEPT_SLOTS),
            ..Self::default()
        }
    }

    /// How many slots it keeps. Who voted in an epoch is asked until the next has ended.
    pub(crate) fn room(&self) -> usize {
        room(self.slots_per_epoch)
    }

    /// A slot's aggregates never change once it has ended, not even if the clock is set back. Only a slot that
    /// a wrong clock had ended ends twice, and the first time it has none, or it is [reopened](Self::reopen).
    pub(crate) fn record(&mut self, slot: Slot, held: Held) {
        self.slots.retain(|(kept, held, _)| *kept != slot || !held.aggregates.is_empty());
        if self.get(slot).is_none() {
            self.slots.push_back((slot, held, self.recorded));
            self.recorded += 1;
        }
        if self.slots.len() > self.room() {
            self.dropped = self.slots.pop_front().map(|(slot, _, number)| (slot, number));
        }
        self.make_room(slot);
    }

    /// Under a wrong clock, a slot ends that an earlier life has ended too. Where that life had other votes, this one has
    /// not seen the slot, and takes them in. It then gives what is to be written down. This life's bits are of the
    /// `committees` with that digest.
    pub(crate) fn reconcile(
        &self,
        slot: Slot,
        committees: Option<Hash256>,
        held: &mut Held,
    ) -> Option<Ended> {
        let earlier = self.restored(slot).filter(|it| it.committees == committees)?;
        let is_all_saved = holds_all(&earlier.aggregates, &held.aggregates);
        // A part of a slot that this life has missed does not become its result by what a wrong clock has saved.
        let stands = match held.standing {
            Standing::Missed => !is_all_saved,
            _ => holds_all(&held.aggregates, &earlier.aggregates),
        };
        if stands {
            return None;
        }
        let mut all = held.aggregates.to_vec();
        for other in earlier.aggregates.iter() {
            match all.iter_mut().find(|it| it.is_like(other)) {
                Some(ours) => *ours = joined(ours, other),
                None => all.push(other.clone()),
            }
        }
        all.sort_by_key(|it| it.committee);
        let is_witnessed = earlier.is_witnessed && is_all_saved;
        (held.aggregates, held.standing) = (all.into(), Standing::Final);
        Some(Ended { aggregates: held.aggregates.clone(), committees, is_witnessed })
    }

    /// A wrong clock had ended the slot before any peer was in it. It runs again, with the votes that it had.
    pub(crate) fn reopen(&mut self, slot: Slot) {
        self.slots.retain(|(kept, ..)| *kept != slot);
    }

    pub(crate) fn restore(&mut self, slots: Vec<(Slot, Ended)>) {
        self.restored = slots.into();
        self.make_room(self.slots.back().map_or(Slot(0), |(slot, ..)| *slot));
    }

    /// Those after the `latest` that has ended stay, since under a slow clock this life is yet to run them again.
    fn make_room(&mut self, latest: Slot) {
        let mut excess = (self.slots.len() + self.restored.len()).saturating_sub(self.room());
        self.restored.retain(|(slot, _)| {
            let gives_way = excess > 0 && *slot <= latest;
            excess -= usize::from(gives_way);
            !gives_way
        });
    }

    /// Whether an earlier life may have ended in this slot, with votes of which it has saved no aggregates.
    pub(crate) fn may_be_cut_short(&self, slot: Slot) -> bool {
        let has_votes =
            self.taken_before.range((slot, ValidatorIndex(0))..).next().is_some_and(|it| it.0 == slot);
        let was_begun = slot.checked_sub(1).is_some_and(|before| self.restored(before).is_some());
        (has_votes || was_begun) && self.restored(slot).is_none()
    }

    pub(crate) fn restored(&self, slot: Slot) -> Option<Ended> {
        self.restored.iter().rfind(|(kept, _)| *kept == slot).map(|(_, ended)| ended.clone())
    }

    pub(crate) fn get(&self, slot: Slot) -> Option<Held> {
        self.slots.iter().rfind(|(kept, ..)| *kept == slot).map(|(_, held, _)| held.clone())
    }

    /// How many slots have ended so far.
    pub(crate) fn recorded(&self) -> u64 {
        self.recorded
    }

    /// Those that have ended since [`Self::recorded`] gave this count. None unless all of them are still kept.
    pub(crate) fn slots_since(&self, count: u64) -> Option<Vec<Slot>> {
        let since = self.slots.iter().filter(|(.., number)| *number >= count).map(|(slot, ..)| *slot);
        self.dropped.is_none_or(|(_, number)| number < count).then(|| since.collect())
    }

    /// Whether a slot that is not kept is too old for that.
    pub(crate) fn has_dropped(&self, slot: Slot) -> bool {
        self.dropped.is_some_and(|(dropped, _)| slot <= dropped)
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
    fn a_long_epoch_is_kept_whole_until_the_next_has_ended() {
        let mut history = History::new(&Spec { slots_per_epoch: 72, ..Spec::larchmont() });
        let held = Held::new(Arc::new([]), Standing::Witnessed);
        (0..3 * 72).for_each(|slot| history.record(Slot(slot), held.clone()));
        assert!((0..3 * 72).filter(|slot| history.get(Slot(*slot)).is_some()).eq(72..3 * 72));
    }

    /// An aggregate of these validators' votes in a committee of eight.
    fn of(committee: CommitteeIndex, voters: &[usize]) -> Best {
        let sign =
            |voter: &usize| bls::SecretKey::interop(*voter as u32).sign(&bls::Message::hash(Hash256::ZERO));
        let sum = voters.iter().map(sign).fold(<Signature as Point>::identity(), |all, it| all.plus(&it));
        let (value, bits) =
            (Value::new(Default::default()), Bitlist::from_positions(8, voters.iter().copied()));
        Best { committee, value, bits, signature: Point::to_bytes(&sum) }
    }

    fn saved(aggregates: &[Best]) -> Ended {
        Ended { aggregates: aggregates.into(), committees: None, is_witnessed: true }
    }

    #[test]
    fn two_lives_of_one_slot_keep_all_votes_that_can_be_joined() {
        let mut history = History::default();
        history.restore(vec![(Slot(5), saved(&[of(0, &[0, 1, 2]), of(1, &[3]), of(3, &[0, 1, 2])]))]);
        let mut held = Held::new([of(0, &[6]), of(2, &[7]), of(3, &[2, 3])].into(), Standing::Witnessed);
        let ended = history.reconcile(Slot(5), None, &mut held).unwrap();
        assert_eq!(*held.aggregates, [of(0, &[0, 1, 2, 6]), of(1, &[3]), of(2, &[7]), of(3, &[0, 1, 2])]);
        assert_eq!((held.standing, ended.is_witnessed), (Standing::Final, false));
        assert_eq!(ended.aggregates, held.aggregates);
    }

    /// The test above has the same lives with no voter in common.
    #[test]
    #[should_panic(expected = "a vote that one life had counted is gone")]
    fn known_issue_355_two_lives_whose_aggregates_overlap_in_part_keep_all_votes() {
        let (mut history, lives) = (History::default(), [of(0, &[0, 1, 2]), of(0, &[2, 6])]);
        history.restore(vec![(Slot(5), saved(&lives[..1]))]);
        let mut held = Held::new(lives[1..].into(), Standing::Witnessed);
        history.reconcile(Slot(5), None, &mut held).unwrap();
        assert!(holds_all(&held.aggregates, &lives[..1]), "the fuller stays");
        assert!(holds_all(&held.aggregates, &lives), "a vote that one life had counted is gone");
    }

    #[test]
    fn a_missed_slot_stays_so_unless_an_earlier_life_has_saved_all_that_came_of_it() {
        let mut history = History::default();
        history.restore(vec![(Slot(5), saved(&[of(0, &[0, 1])]))]);
        for (voters, standing) in [([1], Standing::Final), ([2], Standing::Missed)] {
            let mut held = Held::new([of(0, &voters)].into(), Standing::Missed);
            history.reconcile(Slot(5), None, &mut held);
            assert_eq!(held.standing, standing);
        }
    }

    #[test]
    fn a_life_that_begins_before_all_saved_slots_drops_none_before_it_has_run_it() {
        let (mut history, ended) = (History::default(), saved(&[of(0, &[1])]));
        history.restore((100..164).map(|slot| (Slot(slot), ended.clone())).collect());
        for slot in (20..300).map(Slot) {
            let mut held = Held::new(Arc::new([]), Standing::Witnessed);
            assert_eq!(
                history.reconcile(slot, None, &mut held),
                (100..164).contains(&slot.0).then(|| ended.clone())
            );
            history.record(slot, held);
        }
        assert!(history.restored.is_empty());
    }

    #[test]
    fn only_the_last_slots_are_kept() {
        let mut history = History::default();
        let held = Held::new(Arc::new([]), Standing::Final);
        (0..100).for_each(|slot| history.record(Slot(slot), held.clone()));
        assert_eq!(
            (0..100).filter(|slot| history.get(Slot(*slot)).is_some()).collect::<Vec<_>>(),
            Vec::from_iter(36..100)
        );
    }
}
