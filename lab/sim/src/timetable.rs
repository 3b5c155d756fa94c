//! Each slot's committees and asks, worked out once for all nodes. Every node is still charged for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use chain::{Committees, Validators};
use check::record::Strategy;
use node::verify::Layout;
use protocol::{CommitteeIndex, Homes, SlotView, Time, Value};
use signer::Duty;
use types::{Seat, Seats, Slot, Spec};

use super::roots::Roots;
use super::stand_in::{Key, StandIn};
use adversary::Signable;
use scenario::{Ask, Plan};

#[derive(Debug)]
pub(super) struct SlotTable {
    pub(super) view: Arc<SlotView>,
    pub(super) values: Vec<Arc<Value>>,
    pub(super) spec: Spec,
    pub(super) roots: Roots,
    /// By signer, in order of committee and seat.
    pub(super) duties: Vec<Vec<Duty>>,
    /// By signer.
    pub(super) asks: Vec<Option<Ask>>,
    /// By committee, the sums of keys that a node makes ahead.
    pub(super) layouts: Vec<Layout>,
    /// By committee, the sum of the keys before each seat, so that a run of any length is summed at once.
    keys_before: Vec<Vec<Key>>,
}

#[derive(Debug)]
pub(super) struct Timetable {
    pub(super) homes: Arc<Homes>,
    spec: Spec,
    validators: Validators,
    /// By validator, its signer and the second one of a split key.
    signers: Vec<[Option<u32>; 2]>,
    committees: Option<Committees>,
    slots: BTreeMap<Slot, Arc<SlotTable>>,
}

impl Timetable {
    pub(super) fn new(plan: &Plan, spec: Spec, strategy: Strategy) -> Self {
        let mut signers = vec![[None; 2]; plan.scenario.chain.validators as usize];
        for (index, signer) in (0..).zip(&plan.signers) {
            for validator in &signer.validators {
                signers[validator.index()][usize::from(signer.node != signer.operator)] = Some(index);
            }
        }
        let homes = Arc::new(plan.homes(strategy));
        Timetable {
            homes,
            spec,
            validators: plan.validators(),
            signers,
            committees: None,
            slots: BTreeMap::new(),
        }
    }

    pub(super) fn slot(&self, slot: Slot) -> Option<&Arc<SlotTable>> {
        self.slots.get(&slot)
    }

    /// Holds exactly the slots from `first` to `last`.
    pub(super) fn cover(&mut self, first: Slot, last: Slot, plan: &Plan) {
        self.slots.retain(|slot, _| *slot >= first);
        for slot in self.slots.last_key_value().map_or(first, |(held, _)| *held + 1).through(last) {
            let table = self.work_out(slot, plan);
            self.slots.insert(slot, Arc::new(table));
        }
    }

    /// The sum of these seats' signatures.
    pub(super) fn sign(
        &self,
        view: &SlotView,
        committee: CommitteeIndex,
        seats: &Seats,
        what: Signable<'_>,
    ) -> StandIn {
        let Some(table) = self.slot(view.slot) else {
            let validators = seats.iter().map(|seat| view.committees[usize::from(committee)].validator(seat));
            return Key::sum(validators).sign(what.root(&self.spec));
        };
        let key = table.key(committee, seats.runs().map(|run| run.start.index()..run.end.index()));
        key.sign(table.roots.of(what, &self.spec))
    }

    fn work_out(&mut self, slot: Slot, plan: &Plan) -> SlotTable {
        let spec = &self.spec;
        let (chain, epoch) = (plan.dev_chain(), spec.epoch_of(slot));
        self.committees.take_if(|committees| committees.epoch() != epoch);
        let draw = || Committees::draw(spec, epoch, &chain.shuffling_seed(epoch), &self.validators);
        let committees = self.committees.get_or_insert_with(draw);
        let (homes, members) = (plan.with_mergers(&self.homes, committees), committees.of_slot(slot));
        let start = Time(spec.slot_start(slot).as_micros() as u64);
        let view = SlotView::new(slot, start, spec.slot_duration(), homes, members);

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
        let values: Vec<_> = chain.known_values(spec, slot).into_iter().map(Value::new).collect();
        SlotTable {
            spec: spec.clone(),
            roots: Roots::new(spec, &view, values.iter().map(|value| &**value)),
            duties: self.duties(&view, plan.signers.len()),
            layouts: view.committees.iter().map(|it| Layout::new(it, view.topology().rows().len())).collect(),
            keys_before: view.committees.iter().map(running_sums).collect(),
            values,
            view: Arc::new(view),
            asks,
        }
    }

    fn duties(&self, view: &SlotView, signers: usize) -> Vec<Vec<Duty>> {
        let mut duties = vec![Vec::new(); signers];
        for (committee, members) in (0..).zip(&view.committees) {
            for (seat, &validator) in (0..).map(Seat).zip(members.validators()) {
                let (position, committee_size) = (members.position(seat) as u32, members.size() as u32);
                let duty =
                    Duty { validator, committee, position, committee_size, home: members.home(seat).into() };
                let holders = self.signers[validator.index()].into_iter().flatten();
                holders.for_each(|signer| duties[signer as usize].push(duty));
            }
        }
        duties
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
}
