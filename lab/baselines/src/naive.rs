//! Naive merge-and-gossip: every node sums whatever it can, and tells its neighbours the sum.
//!
//! Sums that share a vote cannot be added, and soon all of them do. `journal/naive-merging.md` has the
//! figures. It is given every advantage that leaves it naive: it checks no seals, always keeps the larger of
//! two sums that clash, and spends no check on one that would not help.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use protocol::wire::{Delivery, Frame, Item, Subject, Writer};
use protocol::{
    Aggregate, Claim, CommitteeIndex, Event, Form, Input, Message, Origin, Outcome, Output, Peer, Point,
    Refusal, SlotView, Source, Strategy, Time, Value, ValueName, Verdict, VoteClaim,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use types::{NodeId, Slot};

/// With as many dialling in, a node has about eight neighbours, as in gossipsub's mesh.
const DIALS: usize = 4;
const GOSSIP_EVERY: Duration = Duration::from_millis(50);
const CLAIMS_PER_CHECK: usize = 64;

type Topic = (CommitteeIndex, ValueName);

struct Running<P> {
    view: Arc<SlotView>,
    values: Vec<Arc<Value>>,
    sums: BTreeMap<Topic, Aggregate<P>>,
    changed: BTreeSet<Topic>,
    /// Each sender's latest sum, which replaces its earlier one.
    waiting: BTreeMap<(Topic, Source), Arc<Message>>,
}

/// One node's core.
pub struct Naive<P> {
    rng: ChaCha8Rng,
    dialled: bool,
    neighbours: BTreeSet<Peer>,
    slots: BTreeMap<Slot, Running<P>>,
    checking: Vec<(Source, Arc<Message>)>,
    next_gossip: Time,
    outputs: VecDeque<Output<P>>,
}

impl<P: Point> Naive<P> {
    /// A node that picks its neighbours by this seed.
    pub fn new(seed: u64) -> Self {
        Naive {
            rng: ChaCha8Rng::seed_from_u64(seed),
            dialled: false,
            neighbours: BTreeSet::new(),
            slots: BTreeMap::new(),
            checking: Vec::new(),
            next_gossip: Time(0),
            outputs: VecDeque::new(),
        }
    }

    fn add_slot(&mut self, view: Arc<SlotView>) {
        if !std::mem::replace(&mut self.dialled, true) {
            let roster: &[NodeId] = view.topology().members(0);
            self.outputs
                .extend((0..DIALS).map(|_| Output::Dial(roster[self.rng.random_range(0..roster.len())])));
        }
        let (sums, changed, waiting) = Default::default();
        self.slots.insert(view.slot, Running { view, values: Vec::new(), sums, changed, waiting });
    }

    fn read(&mut self, peer: Peer, frame: Frame) {
        let Some(slot) = self.slots.get_mut(&frame.slot) else { return };
        for item in frame.items {
            let Item::Votes(Subject { committee, value: name, seats }, signature, form, _) = item else {
                continue;
            };
            let fits = slot.view.committee(committee).is_some_and(|it| form.screen(&seats, it).is_ok());
            if let Some(value) = slot.values.iter().find(|value| fits && value.name() == name).cloned() {
                let message = Message { committee, value, seats, signature, form };
                slot.waiting.insert(((committee, name), Source::Peer(peer)), Arc::new(message));
            }
        }
    }

    fn count(&mut self, from: Source, message: Arc<Message>, point: P) -> Verdict {
        let Some(slot) = self.slots.get_mut(&message.slot()) else {
            return Verdict::Refused(Refusal::SlotOver);
        };
        if !helps(&slot.sums, &message) {
            return Verdict::Refused(Refusal::Overlap);
        }
        let Message { committee, value, seats, .. } = Message::clone(&message);
        let topic = (committee, value.name());
        let mut sum = Aggregate { committee, value, seats, point };
        if let Some(held) = slot.sums.get(&topic).filter(|held| held.seats.is_disjoint(&sum.seats)) {
            (sum.seats, sum.point) = (held.seats.union(&sum.seats), held.point.plus(&point));
        }
        slot.sums.insert(topic, sum);
        slot.changed.insert(topic);
        self.outputs.push_back(Output::Event(Event::Arrived { from, message: message.clone() }));
        self.outputs.push_back(Output::Event(Event::Accepted { from, message, answer: false }));
        Verdict::Counted
    }

    fn gossip(&mut self) {
        for slot in self.slots.values_mut() {
            while !slot.changed.is_empty() {
                let mut writer = Writer::new(slot.view.slot);
                while !writer.is_full()
                    && let Some((committee, value)) = slot.changed.pop_first()
                {
                    let sum = &slot.sums[&(committee, value)];
                    let subject = Subject { committee, value, seats: sum.seats.clone() };
                    writer.put(&Item::Votes(subject, sum.point.to_bytes(), Form::Merge, Delivery::Urgent));
                }
                let frame = writer.finish();
                self.outputs.extend(self.neighbours.iter().map(|peer| Output::Send(*peer, frame.clone())));
            }
        }
    }
}

/// Whether it can be added to the sum that is held, or is larger.
fn helps<P>(sums: &BTreeMap<Topic, Aggregate<P>>, message: &Message) -> bool {
    let held = sums.get(&(message.committee, message.value.name()));
    held.is_none_or(|held| message.seats.len() > held.seats.len() || held.seats.is_disjoint(&message.seats))
}

impl<P: Point> Strategy<P> for Naive<P> {
    fn handle(&mut self, _: Time, input: Input<P>) {
        match input {
            Input::Slot(view) => self.add_slot(view),
            Input::Value(value) => self
                .slots
                .get_mut(&value.data.slot)
                .into_iter()
                .for_each(|slot| slot.values.push(value.clone())),
            Input::LinkUp(peer) => drop(self.neighbours.insert(peer)),
            Input::LinkDown(peer) => drop(self.neighbours.remove(&peer)),
            Input::Frame(peer, bytes) => {
                Frame::decode(&bytes).into_iter().for_each(|frame| self.read(peer, frame))
            }
            Input::Submit(ticket, message, origin) => {
                let verdict = match origin {
                    Origin::Signer { point, .. } => self.count(Source::Signer, message, point),
                    // A second way in only makes more sums that clash.
                    Origin::Api => Verdict::Refused(Refusal::Overlap),
                };
                self.outputs.push_back(Output::Verdict(ticket, verdict));
            }
            Input::Checked(outcomes) => {
                for ((from, message), outcome) in std::mem::take(&mut self.checking).into_iter().zip(outcomes)
                {
                    if let Outcome::Valid(point) = outcome {
                        self.count(from, message, point);
                    }
                }
            }
            _ => {}
        }
    }

    fn next_check(&mut self, _: Time) -> Option<Vec<Claim<P>>> {
        let mut claims = Vec::new();
        for slot in self.slots.values_mut() {
            slot.waiting.retain(|_, message| helps(&slot.sums, message));
            // One sum for each topic, the largest: once it is counted, the others may no longer help.
            let mut best: BTreeMap<Topic, (usize, Source)> = BTreeMap::new();
            for ((topic, sender), message) in &slot.waiting {
                best.entry(*topic)
                    .and_modify(|it| *it = (message.seats.len(), *sender).max(*it))
                    .or_insert((message.seats.len(), *sender));
            }
            let mut best: Vec<_> = best.into_iter().collect();
            best.sort_by_cached_key(|_| self.rng.random::<u32>());
            for (topic, (_, sender)) in best.into_iter().take(CLAIMS_PER_CHECK) {
                let message = slot.waiting.remove(&(topic, sender))?;
                self.checking.push((sender, message.clone()));
                let vote = Some(VoteClaim { message, known: None });
                claims.push(Claim { view: slot.view.clone(), committee: topic.0, sender, vote, seal: None });
            }
        }
        (!claims.is_empty()).then_some(claims)
    }

    fn poll(&mut self, now: Time) -> Option<Output<P>> {
        if let Some(first) = self.slots.first_entry().filter(|first| now >= first.get().view.end()) {
            let slot = first.remove();
            return Some(Output::SlotOver(slot.view, slot.sums.into_values().collect()));
        }
        if now >= self.next_gossip && self.slots.values().any(|slot| !slot.changed.is_empty()) {
            self.next_gossip = now + GOSSIP_EVERY;
            self.gossip();
        }
        self.outputs.pop_front()
    }

    fn next_wakeup(&self) -> Option<Time> {
        let due =
            |slot: &Running<P>| if slot.changed.is_empty() { slot.view.end() } else { self.next_gossip };
        self.slots.values().map(due).min()
    }

    fn best(&self, slot: Slot, committee: CommitteeIndex) -> Vec<Aggregate<P>> {
        let sums = self.slots.get(&slot).into_iter().flat_map(|slot| slot.sums.values());
        sums.filter(|sum| sum.committee == committee).cloned().collect()
    }

    fn is_ready(&self) -> bool {
        true
    }
}
