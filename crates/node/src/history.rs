//! The aggregates of the last slots, and what earlier lives had of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bls::Signature;
use chain::Assignment;
use protocol::{Aggregate, CommitteeIndex, SlotView};
use tokio::sync::watch;
use types::{Bitlist, Hash256, NodeId, Seats, Slot, Spec, ValidatorIndex};

pub(crate) use crate::best::Best;
use crate::best::{Joined, bits, enter, holds_all};
use crate::doubts::Doubts;

/// How many ended slots' aggregates are kept, or two epochs' if that is more.
pub const KEPT_SLOTS: usize = 64;

/// That number, for epochs of this length.
pub(crate) fn room(slots_per_epoch: usize) -> usize {
    KEPT_SLOTS.max(2 * slots_per_epoch)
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
    /// The same, and it is [asking its peers](crate::inquiry::closing) which of the two it is: that, or the next.
    Comparing,
    /// The same, and the node was in touch with the network until after the end.
    Witnessed,
}

/// How much of a slot's votes the node can speak for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Coverage {
    /// Anybody may have voted unseen.
    Unknown,
    /// It was in touch with the network, and lacks some votes. It can find out whether a validator's is among them.
    Partial,
    /// It was in touch, and no peer has shown a vote that it lacks.
    #[default]
    Complete,
}

/// A slot's aggregates. The votes in them are true whatever their standing.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    /// One for each duty and value.
    pub(crate) aggregates: Arc<[Best]>,
    /// Those that overlap one of these in part, which was served before a restart and so keeps its place.
    pub(crate) overlapping: Arc<[Best]>,
    pub(crate) standing: Standing,
    /// The nodes of the rows that were out of reach, in order. For a running slot, they are those of the last one.
    pub(crate) unheard: Arc<[NodeId]>,
    /// A roster node that runs with another network file, release or committees. Any key may be voting there.
    pub(crate) estranged: Option<NodeId>,
    pub(crate) unchecked: Unchecked,
}

/// Those who are in no aggregate, and of whom a peer has sent or offered a vote: for a value that this node's chain
/// did not know, or in a sum that could not be counted. Its bits are in the chain's order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unchecked {
    bits: Arc<[(CommitteeIndex, Bitlist)]>,
    /// The most that such votes, in any of the slot's committees, leave the node to claim.
    pub(crate) coverage: Coverage,
}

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
        Self { bits: sent.into_iter().filter_map(left).collect(), coverage: Coverage::Complete }
    }

    pub(crate) fn contains(&self, Assignment { committee, position, .. }: Assignment) -> bool {
        self.bits.iter().any(|(index, bits)| u32::from(*index) == committee && bits.get(position as usize))
    }

    pub(crate) fn are_all_in(&self, list: &[Best]) -> bool {
        let has = |index, at| list.iter().any(|it| it.committee == index && it.bits.get(at));
        self.bits.iter().all(|(index, bits)| bits.positions().all(|at| has(*index, at)))
    }

    pub(crate) fn leaving(self, coverage: Coverage) -> Self {
        Self { coverage, ..self }
    }
}

impl Held {
    /// A [list](crate::best) of which nothing else is known.
    pub(crate) fn new(list: Arc<[Best]>, standing: Standing) -> Self {
        let mut held = Self {
            aggregates: Arc::default(),
            overlapping: Arc::default(),
            standing,
            unheard: Arc::default(),
            estranged: None,
            unchecked: Unchecked::default(),
        };
        held.list(list);
        held
    }

    /// Takes its aggregates from this [list](crate::best).
    pub(crate) fn list(&mut self, list: Arc<[Best]>) {
        let alike = || list.chunk_by(Best::is_like);
        self.overlapping = alike().flat_map(|all| &all[1..]).cloned().collect();
        self.aggregates =
            if self.overlapping.is_empty() { list } else { alike().map(|all| all[0].clone()).collect() };
    }

    /// The best aggregates, and then the overlapping ones.
    pub(crate) fn all(&self) -> impl Iterator<Item = &Best> {
        self.aggregates.iter().chain(&*self.overlapping)
    }

    /// Whether a validator with this duty and operator may have voted, though the slot's [`Coverage`] is known.
    pub(crate) fn may_lack(&self, duty: Assignment, operator: Option<NodeId>) -> bool {
        self.is_beyond_reach(operator) || self.unchecked.contains(duty)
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
        let wanted =
            |all: &[Best]| all.iter().filter(|it| committees.contains(&it.committee)).cloned().collect();
        Self { aggregates: wanted(&self.aggregates), overlapping: wanted(&self.overlapping), ..self }
    }
}

/// What is written down of a slot that has ended, or of one that was read while it ran.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ended {
    /// A [list](crate::best).
    pub(crate) aggregates: Arc<[Best]>,
    /// Beside a beacon chain, a digest of the committees that their bits are of.
    pub(crate) committees: Option<Hash256>,
    pub(crate) is_witnessed: bool,
}

impl Ended {
    /// With the votes of another record of the slot, unless its bits are of other committees.
    pub(crate) fn and(self, other: Self) -> Self {
        if self.committees != other.committees {
            return self;
        }
        let mut list = self.aggregates.to_vec();
        other.aggregates.iter().for_each(|best| _ = enter(&mut list, best));
        Self { aggregates: list.into(), ..self }
    }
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
    /// The slot in which this life began.
    pub(crate) began_in: Slot,
    /// What earlier lives have served of their last slots while those ran.
    pub(crate) served_before: BTreeMap<Slot, Ended>,
    /// What was taken out of `restored` and `served_before`, in that order, because it did not verify.
    withheld: BTreeMap<Slot, [Option<Ended>; 2]>,
    /// Of those slots and the restored ones, the few that this life runs again, by the digest of their committees.
    joined: BTreeMap<(Slot, Option<Hash256>), Joined>,
    /// The clients' votes that earlier lives have counted in their last slots.
    pub(crate) taken_before: BTreeSet<(Slot, ValidatorIndex)>,
    pub(crate) doubts: Doubts,
    compared: watch::Sender<()>,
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

    /// Ends a slot's [comparing](Standing::Comparing).
    pub(crate) fn settle(&mut self, slot: Slot, standing: Standing, unchecked: Unchecked) {
        let is_it = |it: &&mut (Slot, Held, u64)| it.0 == slot && it.1.standing == Standing::Comparing;
        if let Some((_, held, _)) = self.slots.iter_mut().rfind(is_it) {
            (held.standing, held.unchecked) = (standing, unchecked);
        }
        self.compared.send_replace(());
    }

    /// Changes each time that a slot is [settled](Self::settle).
    pub(crate) fn comparisons(&self) -> watch::Receiver<()> {
        self.compared.subscribe()
    }

    /// All that earlier lives have served of a slot, ended or not.
    pub(crate) fn earlier(&self, slot: Slot) -> Option<Ended> {
        [self.restored(slot), self.served_before.get(&slot).cloned()].into_iter().flatten().reduce(Ended::and)
    }

    /// The same, even if it is withheld.
    pub(crate) fn stored(&self, slot: Slot) -> Option<Ended> {
        self.earlier(slot).or_else(|| self.withheld.get(&slot)?.iter().flatten().cloned().reduce(Ended::and))
    }

    pub(crate) fn is_withheld(&self, slot: Slot) -> bool {
        self.withheld.contains_key(&slot)
    }

    /// Takes back what was [withheld](Self::withhold_earlier) of a slot.
    pub(crate) fn release_earlier(&mut self, slot: Slot) {
        let [restored, served] = self.withheld.remove(&slot).unwrap_or_default();
        self.served_before.extend(served.map(|it| (slot, it)));
        if let Some(ended) = restored {
            self.restored.insert(self.restored.partition_point(|(kept, _)| *kept < slot), (slot, ended));
        }
    }

    /// Sets aside all that earlier lives had of a slot, and drops a result that this life has made from it.
    pub(crate) fn withhold_earlier(&mut self, slot: Slot) {
        let stored = [self.restored(slot), self.served_before.remove(&slot)];
        self.withheld.entry(slot).or_insert(stored);
        self.restored.retain(|(kept, _)| *kept != slot);
        if self.joined.extract_if(.., |(of, _), _| *of == slot).count() > 0 {
            let results = self.slots.iter_mut().filter(|(kept, ..)| *kept == slot);
            results.for_each(|(_, held, _)| *held = Held::new(Arc::default(), Standing::Missed));
        }
    }

    /// Whether an earlier life had this vote, in a slot that only a wrong clock has this life run too.
    pub(crate) fn had_under_another_clock(&self, validator: ValidatorIndex, duty: Assignment) -> bool {
        let has_it =
            |it: &Best| u32::from(it.committee) == duty.committee && it.bits.get(duty.position as usize);
        let is_in = |it: &Ended| it.aggregates.iter().any(has_it);
        let was_cut_short = || {
            self.served_before.get(&duty.slot).is_some_and(is_in)
                || self.taken_before.contains(&(duty.slot, validator))
        };
        self.restored(duty.slot).as_ref().is_some_and(is_in) || (self.began_in < duty.slot && was_cut_short())
    }

    /// Adds aggregates of this life to those that earlier lives had under the `committees` with that digest, and gives the
    /// slot's whole list. None if they had none, and then `own` is not called.
    pub(crate) fn join(
        &mut self,
        slot: Slot,
        committees: Option<Hash256>,
        own: impl FnOnce() -> Arc<[Best]>,
    ) -> Option<&[Best]> {
        if !self.joined.contains_key(&(slot, committees)) {
            let earlier = self.earlier(slot).filter(|it| it.committees == committees)?;
            self.joined.insert((slot, committees), Joined::new(&earlier.aggregates));
        }
        let joined = self.joined.get_mut(&(slot, committees))?;
        own().iter().for_each(|best| joined.add(best));
        Some(joined.list())
    }

    /// [Joins](Self::join) a slot that is ending. Where an earlier life had other votes, this one has not seen all of the
    /// slot, and it gives what is to be written down.
    pub(crate) fn reconcile(
        &mut self,
        slot: Slot,
        committees: Option<Hash256>,
        held: &mut Held,
    ) -> Option<Ended> {
        let own = held.aggregates.clone();
        let aggregates: Arc<[Best]> = self.join(slot, committees, || own.clone())?.into();
        held.list(aggregates.clone());
        let saved =
            self.restored(slot).filter(|it| it.committees == committees && holds_all(&it.aggregates, &own));
        // A part of a slot that this life has missed does not become its result by what an earlier one had of it.
        let stands =
            if held.standing == Standing::Missed { saved.is_none() } else { holds_all(&own, &aggregates) };
        (!stands).then(|| {
            held.standing = Standing::Final;
            Ended { aggregates, committees, is_witnessed: saved.is_some_and(|it| it.is_witnessed) }
        })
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

    /// The kept slots that have ended, and that a clock has not merely leapt over.
    pub(crate) fn run(&self) -> impl Iterator<Item = Slot> {
        let was_run = |held: &Held| held.standing != Standing::Missed || !held.aggregates.is_empty();
        self.slots.iter().filter(move |(_, held, _)| was_run(held)).map(|(slot, ..)| *slot)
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
    use super::*;
    use crate::best::tests::of;

    #[test]
    fn a_long_epoch_is_kept_whole_until_the_next_has_ended() {
        let mut history = History::new(&Spec { slots_per_epoch: 72, ..Spec::larchmont() });
        let held = Held::new(Arc::new([]), Standing::Witnessed);
        (0..3 * 72).for_each(|slot| history.record(Slot(slot), held.clone()));
        assert!((0..3 * 72).filter(|slot| history.get(Slot(*slot)).is_some()).eq(72..3 * 72));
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
        assert_eq!(*held.overlapping, [of(3, &[2, 3])]);
        assert!(ended.aggregates.iter().eq(held.all()));
    }

    #[test]
    fn two_lives_whose_aggregates_overlap_in_part_keep_all_votes() {
        let (mut history, lives) = (History::default(), [of(0, &[0, 1, 2]), of(0, &[2, 4, 5, 6])]);
        history.restore(vec![(Slot(5), saved(&lives[..1]))]);
        let mut held = Held::new(lives[1..].into(), Standing::Witnessed);
        let ended = history.reconcile(Slot(5), None, &mut held).unwrap();
        assert_eq!((&*held.aggregates, &*held.overlapping), lives.split_at(1));
        assert_eq!(*ended.aggregates, lives);
    }

    #[test]
    fn a_vote_of_a_slot_that_was_cut_short_is_from_another_clock_only_if_this_life_began_before_it() {
        let mut history = History::default();
        history.served_before.insert(Slot(5), saved(&[of(0, &[1])]));
        history.taken_before.insert((Slot(5), ValidatorIndex(2)));
        for (began_in, expected) in [(4, [false, true, true]), (5, [false; 3])] {
            history.began_in = Slot(began_in);
            let duty = |position| Assignment { slot: Slot(5), committee: 0, position, committee_len: 8 };
            assert_eq!(
                [0, 1, 2].map(|it| history.had_under_another_clock(ValidatorIndex(it), duty(it))),
                expected
            );
        }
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
