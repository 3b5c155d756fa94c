//! Each slot's committees and asks, worked out once for all nodes. Every node is still charged for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use chain::{Committees, Validators};
use check::record::{Runs, Strategy};
use protocol::{CommitteeIndex, Homes, SlotView, Time, Value};
use types::{Seat, Seats, Slot, Spec};

use super::stand_in::Key;
use scenario::{Ask, Plan};

/// A signer's validators that share a committee and a home, and so can form a batch.
#[derive(Clone, Debug)]
pub(super) struct Group {
    pub(super) committee: CommitteeIndex,
    pub(super) seats: Seats,
}

#[derive(Debug)]
pub(super) struct SlotTable {
    pub(super) view: Arc<SlotView>,
    pub(super) values: Vec<Arc<Value>>,
    /// By signer.
    pub(super) groups: Vec<Vec<Group>>,
    /// By signer.
    pub(super) asks: Vec<Option<Ask>>,
    /// By committee, the sum of the keys before each seat, so that a run of any length is summed at once.
    keys_before: Vec<Vec<Key>>,
}

#[derive(Debug)]
pub(super) struct Timetable {
    pub(super) homes: Arc<Homes>,
    validators: Validators,
    /// By validator, its signer and the second one of a split key.
    signers: Vec<[Option<u32>; 2]>,
    committees: Option<Committees>,
    slots: BTreeMap<Slot, Arc<SlotTable>>,
}

impl Timetable {
    pub(super) fn new(plan: &Plan, strategy: Strategy) -> Self {
        let mut signers = vec![[None; 2]; plan.scenario.chain.validators as usize];
        for (index, signer) in (0..).zip(&plan.signers) {
            for validator in &signer.validators {
                signers[validator.index()][usize::from(signer.node != signer.operator)] = Some(index);
            }
        }
        let homes = Arc::new(plan.homes(strategy));
        Timetable { homes, validators: plan.validators(), signers, committees: None, slots: BTreeMap::new() }
    }

    pub(super) fn slot(&self, slot: Slot) -> Option<&Arc<SlotTable>> {
        self.slots.get(&slot)
    }

    /// Holds exactly the slots from `first` to `last`.
    pub(super) fn cover(&mut self, first: Slot, last: Slot, plan: &Plan, spec: &Spec) {
        self.slots.retain(|slot, _| *slot >= first);
        for slot in self.slots.last_key_value().map_or(first, |(held, _)| *held + 1).through(last) {
            let table = self.work_out(slot, plan, spec);
            self.slots.insert(slot, Arc::new(table));
        }
    }

    /// The sum of these seats' keys.
    pub(super) fn key(&self, view: &SlotView, committee: CommitteeIndex, seats: &Seats) -> Key {
        let Some(table) = self.slot(view.slot) else {
            return Key::sum(
                seats.iter().map(|seat| view.committees[usize::from(committee)].validator(seat)),
            );
        };
        table.key(committee, seats.runs().map(|run| run.start.index()..run.end.index()))
    }

    fn work_out(&mut self, slot: Slot, plan: &Plan, spec: &Spec) -> SlotTable {
        let (chain, epoch) = (plan.dev_chain(), spec.epoch_of(slot));
        self.committees.take_if(|committees| committees.epoch() != epoch);
        let draw = || Committees::draw(spec, epoch, &chain.shuffling_seed(epoch), &self.validators);
        let members = self.committees.get_or_insert_with(draw).of_slot(slot);
        let start = Time(spec.slot_start(slot).as_micros() as u64);
        let view = SlotView::new(slot, start, spec.slot_duration(), self.homes.clone(), members);

        let mut asks = vec![None; plan.signers.len()];
        if slot < plan.scored_slots().end {
            for ask in plan.asks(slot) {
                let signer = ask.signer;
                asks[signer] = Some(ask);
            }
        }
        let running_sums = |committee: &protocol::Committee| {
            let mut sums = vec![Key::default()];
            committee.validators().iter().for_each(|it| sums.push(sums[sums.len() - 1].plus(Key::of(*it))));
            sums
        };
        SlotTable {
            groups: self.groups(&view, plan.signers.len()),
            keys_before: view.committees.iter().map(running_sums).collect(),
            values: chain.known_values(spec, slot).into_iter().map(Value::new).collect(),
            view: Arc::new(view),
            asks,
        }
    }

    fn groups(&self, view: &SlotView, signers: usize) -> Vec<Vec<Group>> {
        let mut groups: Vec<Vec<Group>> = vec![Vec::new(); signers];
        for (committee, members) in (0..).zip(&view.committees) {
            for (seat, validator) in (0..).map(Seat).zip(members.validators()) {
                for signer in self.signers[validator.index()].into_iter().flatten() {
                    let groups = &mut groups[signer as usize];
                    match groups.last_mut() {
                        Some(last)
                            if last.committee == committee
                                && members.home(Seat(last.seats.end().0 - 1)) == members.home(seat) =>
                        {
                            last.seats.push_run(seat..seat.next());
                        }
                        _ => groups.push(Group { committee, seats: Seats::one(seat) }),
                    }
                }
            }
        }
        groups
    }
}

impl SlotTable {
    /// The sum of the keys in these runs of seats.
    pub(super) fn key(
        &self,
        committee: CommitteeIndex,
        runs: impl Iterator<Item = std::ops::Range<usize>>,
    ) -> Key {
        let before = &self.keys_before[usize::from(committee)];
        runs.fold(Key::default(), |sum, run| sum.plus(before[run.end]).minus(before[run.start]))
    }

    /// The validators in these seats.
    pub(super) fn validators(&self, Group { committee, seats }: &Group) -> Runs {
        seats.iter().map(|seat| self.view.committees[usize::from(*committee)].validator(seat).0).collect()
    }
}
