//! A harvester really sends every subset of twenty votes, all 1,048,575, to one honest grid core within a slot.
//!
//! Every peer of the victim is the harvester, so it comes as every merger, row mate and stranger to the row, and has
//! all their rations. Forwards and checks are read from the victim's frames and claims, not from its trace.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::wire::{Delivery, Frame, Item, Subject};
use protocol::{BatchProof, Event, Form, Input, Output, Peer, Point, SlotView, Strategy, Time, Value};
use rayon::prelude::*;
use types::{NodeId, Seat, Seats, Slot};

use super::world::World;
use super::*;
use adversary::Signable;
use scenario::{Plan, Scenario};

const VOTES: usize = 20;
const SUBSETS: u32 = (1 << VOTES) - 1;
const ITEMS_IN_A_FRAME: u32 = 256;
const NODES: u32 = 8;
const BUILDER: u32 = NODES;
const NETWORK: &str = r#"
name = "harvest"
warmup_slots = 0
chain = { validators = 80, committees = 1 }
operators = { nodes = 8, builders = 1 }
protocol = { row_size = 4 }
"#;

/// The subset to send at each step, as a mask, and the share of the slot at which to send it.
type Order = fn(u32) -> (u32, f64);

/// Each vote comes alone and long after the last, which draws the most forwards, and then all its subsets.
fn one_by_one(step: u32) -> (u32, f64) {
    (step, f64::from(step).log2() / 21.0)
}

/// Subsets that cut across each other from the start. An odd factor visits every mask once.
fn scattered(step: u32) -> (u32, f64) {
    (step.wrapping_mul(0x9e37_79b1) & SUBSETS, f64::from(step) / f64::from(SUBSETS) * 0.95)
}

/// What one victim did.
#[derive(Debug, Default)]
struct Toll {
    forwards: BTreeSet<Seats>,
    checks: usize,
    checks_of_nothing_unseen: usize,
    evidence: usize,
    refused: u32,
    counted: Seats,
}

struct Victim<'a> {
    world: &'a World,
    view: Arc<SlotView>,
    value: Arc<Value>,
    core: Box<dyn Strategy<StandIn>>,
    toll: Toll,
}

impl Victim<'_> {
    /// A subset with its true signature. If `sealed`, the twenty collude and make a valid batch of any.
    fn item(&self, seats: Seats, step: u32, sealed: bool) -> Item {
        let (members, slot, committee) = (&self.view.committees[0], 0, 0);
        let sign = |seats: &Seats, what| self.world.timetable.sign(&self.view, committee, seats, what);
        let form = match seats.first() {
            Some(first) if sealed && seats.len() > 1 => {
                let batcher = members.validator(first);
                let word = sign(
                    &Seats::one(first),
                    Signable::Membership { view: &self.view, committee, seats: &seats },
                );
                let seal = sign(&seats, Signable::Seal { slot: Slot(slot), committee, batcher }).to_bytes();
                Form::Batch(Arc::new(BatchProof { batcher: first, seal, batcher_signature: word.to_bytes() }))
            }
            _ if seats.len() == 1 => Form::Single,
            _ => Form::Merge,
        };
        let deliveries = [Delivery::Urgent, Delivery::Late, Delivery::Answer];
        let delivery = deliveries[if form == Form::Single { 0 } else { step as usize % 3 }];
        let value = self.value.name();
        let signature = sign(&seats, Signable::Vote(&self.value)).to_bytes();
        Item::Votes(Subject { committee, value, seats }, signature, form, delivery)
    }

    /// Gives it a frame, and does all that it then asks for. Checks take no time, and probes are answered.
    fn give(&mut self, now: Time, peer: Peer, items: Vec<Item>) {
        self.core.handle(now, Input::Frame(peer, Frame { slot: Slot(0), items }.encode()));
        while let Some(claims) = self.core.next_check(now) {
            let seen = self.counted();
            let votes = claims.iter().filter_map(|claim| claim.vote.as_ref());
            self.toll.checks_of_nothing_unseen +=
                votes.filter(|vote| vote.message.seats.is_subset(&seen)).count();
            self.toll.checks += claims.len();
            let (outcomes, _) =
                checker::check(&claims, &self.world.timetable, &Costs::default(), &mut Usage::default());
            self.core.handle(now, Input::Checked(outcomes));
        }
        let mut probed = Vec::new();
        while let Some(output) = self.core.poll(now) {
            match output {
                Output::Send(to, frame) => {
                    Frame::decode(&frame).unwrap().items.into_iter().for_each(|item| match item {
                        Item::Votes(subject, _, _, delivery) if !delivery.is_answer() => {
                            _ = self.toll.forwards.insert(subject.seats)
                        }
                        Item::Probe(number) => probed.push((to, number)),
                        _ => {}
                    })
                }
                Output::Evidence(_) => self.toll.evidence += 1,
                Output::Event(Event::Refused { .. }) => self.toll.refused += 1,
                _ => {}
            }
        }
        probed.into_iter().for_each(|(peer, number)| self.give(now, peer, vec![Item::Ack(number)]));
    }

    fn counted(&self) -> Seats {
        self.core.best(Slot(0), 0).pop().map(|best| best.seats).unwrap_or_default()
    }
}

fn harvest(world: &World, me: u32, order: Order, sealed: bool) -> Toll {
    let table = world.timetable.slot(Slot(0)).unwrap();
    let (view, value) = (table.view.clone(), table.values[0].clone());
    let crop: Vec<Seat> = Seat::range(view.committees[0].subtree(0)).take(VOTES).collect();
    assert_eq!(crop.len(), VOTES);
    let peers: Vec<_> = (0..NODES).filter(|node| *node != me).map(NodeId).map(Peer::Node).collect();
    let mut core = cores::start(world, me, 0);
    let links = peers.iter().copied().map(Input::LinkUp);
    for input in [Input::Slot(view.clone()), Input::Value(value.clone())].into_iter().chain(links) {
        core.handle(view.start, input);
    }

    let mut victim = Victim { world, view, value, core, toll: Toll::default() };
    let (mut items, mut turns) = (Vec::new(), peers.iter().cycle());
    for step in 1..=SUBSETS {
        let (mask, share) = order(step);
        let seats = (0..VOTES).filter(|bit| mask >> bit & 1 == 1).map(|bit| crop[bit]).collect();
        items.push(victim.item(seats, step, sealed));
        // The first subsets travel alone, since it is they that can be counted.
        if step < ITEMS_IN_A_FRAME || step % ITEMS_IN_A_FRAME == 0 || step == SUBSETS {
            victim.give(victim.view.at(share), *turns.next().unwrap(), std::mem::take(&mut items));
        }
    }
    Toll { counted: victim.counted(), ..victim.toll }
}

/// The toll on a merger and a leaf of the votes' row, on both of the other row, and on a builder.
fn tolls(order: Order, sealed: bool) -> Vec<Toll> {
    let mut world = World::new(Plan::new(Scenario::parse(NETWORK).unwrap()), Options::default());
    world.timetable.cover(Slot(0), Slot(0), &world.plan);
    let topology = world.timetable.slot(Slot(0)).unwrap().view.topology();
    let of_rank = |row, rank| {
        *topology.members(row).iter().find(|node| topology.rank(**node, 0) == Some(rank)).unwrap()
    };
    let victims = [of_rank(0, 0), of_rank(0, 3), of_rank(1, 0), of_rank(1, 3), NodeId(BUILDER)];
    let tolls: Vec<_> = victims.par_iter().map(|me| harvest(&world, me.0, order, sealed)).collect();
    for toll in &tolls {
        let Toll { forwards, checks, checks_of_nothing_unseen: idle, evidence, refused, counted } = toll;
        let (forwards, counted) = (forwards.len(), counted.len());
        println!(
            "{forwards} forwards, {checks} checks ({idle} idle, {evidence} evidence), {counted} counted, {refused} refused"
        );
        assert!(forwards <= VOTES, "{toll:?}");
        assert!(*refused >= 1_000_000, "it must have read the subsets for this to mean anything: {toll:?}");
    }
    assert!(!tolls[0].forwards.is_empty());
    tolls
}

#[test]
#[ignore = "long"]
fn a_million_subsets_of_twenty_votes_cause_at_most_twenty_forwards_and_no_idle_check() {
    for order in [one_by_one, scattered] {
        for toll in tolls(order, false) {
            assert_eq!((toll.checks_of_nothing_unseen, toll.counted.len()), (0, VOTES), "{toll:?}");
        }
    }
}

/// Batches have no ration, so each of these is held against the votes seen.
#[test]
#[ignore = "long"]
fn a_million_validly_sealed_subsets_cost_no_more() {
    for toll in tolls(one_by_one, true) {
        assert_eq!((toll.checks_of_nothing_unseen, toll.counted.len()), (0, VOTES), "{toll:?}");
    }
}

/// Such voters equivocate, and a node may spend its quota of checks on proving that.
#[test]
#[ignore = "long"]
fn a_million_sealed_subsets_that_overlap_cost_no_more_but_for_the_evidence() {
    for toll in tolls(scattered, true) {
        assert!(toll.checks_of_nothing_unseen <= toll.evidence.min(16), "{toll:?}");
        assert_eq!(toll.counted.len(), VOTES, "{toll:?}");
    }
}
