//! Signers that share keys learn of it from each other's memberships, and from nothing less.

mod merges;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use protocol::wire::{Delivery, Frame, Item, Subject};
use protocol::{BatchProof, Form, Input, Membership, Output, Peer, Point, Source, Strategy, Time};
use types::{NodeId, Seat, Seats, Slot, ValidatorIndex};

use super::world::World;
use super::*;
use adversary::Signable;
use scenario::{Plan, Scenario};

const NODES: u32 = 8;
/// Rivals that are checked for one sender, and sent to it, in one duty.
const RATION: usize = 4;

fn network(more: &str) -> Scenario {
    let network = r#"
        name = "rivals"
        slots = 3
        warmup_slots = 0
        chain = { validators = 480, committees = 2 }
        operators = { nodes = 8 }
    "#;
    Scenario::parse(&format!("{network}\n{more}")).unwrap()
}

/// The batches that signers gave their nodes in one duty, read from its trace.
fn batches(trace: &str) -> Vec<BTreeSet<Seat>> {
    let seats = |line: &str| {
        let runs = line.split(['{', '}']).nth(1).unwrap().split(',');
        runs.flat_map(|run| {
            let ends: Vec<Seat> = run.split('-').map(|end| end.trim().parse().unwrap()).collect();
            Seat::range(ends[0]..ends[ends.len() - 1].next())
        })
        .collect()
    };
    trace.lines().filter(|line| line.contains("from Signer: batch")).map(seats).collect()
}

#[test]
fn batches_overlap_in_the_first_slot_only_whether_they_are_announced_or_not() {
    for announce_up_to in [0, 1000] {
        let overlaps = |slot| {
            let scenario = network(&format!(
                "protocol = {{ row_size = 4, announce_up_to = {announce_up_to} }}
                 votes = {{ split_keys = 1.0, release_ms = [300, 900] }}"
            ));
            let finished =
                simulate(scenario, Options { trace: Some((slot, 0)), ..Options::first_round() }, |_| {});
            assert!(finished.report.passed());
            let batches = batches(&finished.trace);
            assert!(batches.len() >= NODES as usize);
            batches.iter().any(|one| batches.iter().any(|other| one != other && !one.is_disjoint(other)))
        };
        assert_eq!(
            [0, 1, 2].map(Slot).map(overlaps),
            [true, false, false],
            "announced up to {announce_up_to}"
        );
    }
}

/// One core with all its links open, and what it has done.
struct Bench {
    world: World,
    core: Box<dyn Strategy<StandIn>>,
    now: Time,
    checks: usize,
    sent: Vec<(Peer, Membership)>,
    asked: Vec<Peer>,
    shared: Vec<ValidatorIndex>,
    banned: Vec<Peer>,
}

impl Bench {
    /// The node of this rank in a row, for committee 0, whose first seats are row 0's.
    fn new(row: protocol::Row, rank: usize) -> Self {
        let mut world = World::new(Plan::new(network("protocol = { row_size = 4 }")), Options::default());
        world.timetable.cover(Slot(0), Slot(0), &world.plan);
        let table = world.timetable.slot(Slot(0)).unwrap().clone();
        let me = table.view.topology().ranking(row, 0).nth(rank).unwrap();
        let (mut core, now) = (cores::start(&world, me.0, 0), table.view.at(0.5));
        let links = NodeId::all(NODES).filter(|node| *node != me).map(Peer::Node).map(Input::LinkUp);
        let chain = [Input::Slot(table.view.clone()), Input::Value(table.values[0].clone())];
        chain.into_iter().chain(links).for_each(|input| core.handle(now, input));
        let (sent, asked, shared, banned) = Default::default();
        Bench { world, core, now, checks: 0, sent, asked, shared, banned }
    }

    fn table(&self) -> &timetable::SlotTable {
        self.world.timetable.slot(Slot(0)).unwrap()
    }

    fn peer(&self, row: protocol::Row, rank: usize) -> Peer {
        Peer::Node(self.table().view.topology().ranking(row, 0).nth(rank).unwrap())
    }

    fn sign(&self, seats: &Seats, statement: Signable<'_>) -> [u8; 96] {
        self.world.timetable.sign(&self.table().view, 0, seats, statement).to_bytes()
    }

    fn membership(&self, seats: Range<Seat>) -> Membership {
        let (slot, committee, first, seats) = (0, 0, seats.start, Seats::from(seats));
        let batcher = self.table().view.committees[0].validator(first);
        let seal = self.sign(&seats, Signable::Seal { slot: Slot(slot), committee, batcher });
        let word = self.sign(
            &Seats::one(first),
            Signable::Membership { view: &self.table().view, committee, seats: &seats },
        );
        let proof = Arc::new(BatchProof { batcher: first, seal, batcher_signature: word });
        Membership { committee, seats, proof }
    }

    fn batch(&self, seats: Range<Seat>) -> Item {
        let (Membership { committee, seats, proof }, value) =
            (self.membership(seats), self.table().values[0].name());
        let signature = self.sign(&seats, Signable::Vote(&self.table().values[0]));
        Item::Votes(Subject { committee, value, seats }, signature, Form::Batch(proof), Delivery::Urgent)
    }

    fn hear(&mut self, from: Peer, items: Vec<Item>) {
        self.give(Input::Frame(from, Frame { slot: Slot(0), items }.encode()));
    }

    /// Gives it an input, and time to check it.
    fn give(&mut self, input: Input<StandIn>) {
        self.core.handle(self.now, input);
        self.now = self.now + std::time::Duration::from_millis(160);
        self.take_turn();
        // What one turn finds due may be checked only in the next, for which a driver would wake it at once.
        if self.core.next_wakeup().is_some_and(|due| due <= self.now) {
            self.take_turn();
        }
    }

    fn take_turn(&mut self) {
        while let Some(claims) = self.core.next_check(self.now) {
            self.checks += claims.iter().filter(|claim| claim.vote.is_none()).count();
            let (outcomes, _) =
                checker::check(&claims, &self.world.timetable, &Costs::default(), &mut Usage::default());
            self.core.handle(self.now, Input::Checked(outcomes));
        }
        while let Some(output) = self.core.poll(self.now) {
            match output {
                Output::Send(to, frame) => {
                    for item in Frame::decode(&frame).unwrap().items {
                        match item {
                            Item::Membership(membership) => self.sent.push((to, membership)),
                            Item::Want(_) => self.asked.push(to),
                            _ => {}
                        }
                    }
                }
                Output::SharedKeys(validators) => self.shared.extend(validators),
                Output::Close(peer, _) => self.banned.push(peer),
                _ => {}
            }
        }
    }
}

#[test]
fn a_merger_sends_each_rival_once_to_the_source_of_the_other_even_under_one_batcher() {
    let mut merger = Bench::new(0, 0);
    let (one, other) = (merger.peer(0, 2), merger.peer(0, 3));
    let (small, large) = (merger.membership(Seat(0)..Seat(4)), merger.membership(Seat(0)..Seat(6)));
    for _ in 0..2 {
        merger.hear(one, vec![Item::Membership(small.clone())]);
        merger.hear(other, vec![Item::Membership(large.clone())]);
    }
    assert_eq!(merger.sent.len(), 2);
    assert!(merger.sent.contains(&(one, large)) && merger.sent.contains(&(other, small)));
    assert_eq!((merger.checks, merger.shared.len()), (2, 0));
}

#[test]
fn a_source_far_from_home_tells_its_signer_only_on_proof() {
    let mut source = Bench::new(1, 3);
    let (liar, relay) = (source.peer(0, 2), source.peer(0, 3));
    let (own, rival) = (source.membership(Seat(0)..Seat(6)), source.membership(Seat(4)..Seat(9)));
    source.give(Input::Announce(Slot(0), own.clone(), Source::Signer));

    let forged = Membership { seats: Seats::from(Seat(4)..Seat(8)), ..rival.clone() };
    source.hear(liar, vec![Item::Membership(forged)]);
    source.hear(relay, vec![Item::Membership(own), Item::Membership(source.membership(Seat(6)..Seat(9)))]);
    assert_eq!((source.shared.len(), source.checks, &source.banned[..]), (0, 1, &[liar][..]));

    source.hear(relay, vec![Item::Membership(rival.clone())]);
    assert_eq!(source.shared, source.table().view.committees[0].validators()[4..6]);
    assert!(source.sent.iter().all(|(_, sent)| *sent != rival), "it must not pass for the rival's source");
}

#[test]
fn a_rival_of_our_own_is_checked_before_our_signer_votes() {
    let mut source = Bench::new(1, 3);
    let (relay, view) = (source.peer(0, 3), source.table().view.clone());
    source.now = view.start;
    source.give(Input::Announce(Slot(0), source.membership(Seat(0)..Seat(6)), Source::Signer));
    source.hear(relay, vec![Item::Membership(source.membership(Seat(4)..Seat(9)))]);
    assert!(source.now < view.third());
    assert_eq!((source.checks, source.shared.len()), (1, 2));
}

#[test]
fn anothers_rival_that_comes_as_votes_are_due_waits_until_half_the_slot_is_over() {
    let mut merger = Bench::new(0, 0);
    let (one, other, view) = (merger.peer(0, 2), merger.peer(0, 3), merger.table().view.clone());
    merger.now = view.start;
    merger.hear(one, vec![Item::Membership(merger.membership(Seat(0)..Seat(6)))]);
    merger.now = view.at(0.25);
    merger.hear(other, vec![Item::Membership(merger.membership(Seat(4)..Seat(9)))]);
    assert_eq!(merger.checks, 1);
    while merger.checks == 1 {
        assert!(merger.now < view.at(0.6));
        merger.hear(other, Vec::new());
    }
    assert!(merger.now >= view.at(0.5));
}

#[test]
fn a_flood_of_good_rivals_costs_no_more_than_the_ration_before_their_turn_or_after() {
    for begins in [0.0, 0.5] {
        let mut merger = Bench::new(0, 0);
        let (honest, flooder, view) = (merger.peer(0, 2), merger.peer(0, 3), merger.table().view.clone());
        merger.now = view.at(begins);
        merger.hear(honest, (0..8).map(|pair| merger.batch(Seat(2 * pair)..Seat(2 * pair + 2))).collect());
        for _ in 0..2 {
            merger.hear(flooder, (3..40).map(|end| merger.batch(Seat(1)..Seat(end))).collect());
            merger.hear(
                flooder,
                (3..40).map(|end| Item::Membership(merger.membership(Seat(1)..Seat(end)))).collect(),
            );
            merger.give(Input::LinkUp(flooder));
        }
        while merger.now < view.at(0.7) {
            merger.hear(honest, Vec::new());
        }
        let sent_to = |peer| merger.sent.iter().filter(|(to, _)| *to == peer).count();
        assert_eq!((sent_to(flooder), sent_to(honest), merger.checks), (RATION, RATION, RATION), "{begins}");
    }
}
