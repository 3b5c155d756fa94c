//! One whole node, in a network of one committee whose other nodes only follow a script.
//!
//! They ack its probes, acknowledge its originals and reply to its digests, a round trip later. A test sends the rest.

use std::collections::{BTreeMap, BTreeSet};

use super::super::Column;
use super::hostile::check;
use super::*;
use crate::column::egress::{Turn, votes};
use crate::column::policy::Times;
use crate::wire::{Delivery, Mark};
use crate::{BatchProof, Event, Input, Origin, Output, Strategy as _};

/// Rows of eight nodes with eight validators each, so row `r` is home to the 64 seats from `64 * r` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Size {
    /// Three rows, whose column is short. Node `n` is in row `n % 3`, and 0 to 5 merge.
    Short,
    /// Four rows. Node `n` is in row `n % 4`, and 0 to 7 merge.
    Small,
    /// Twelve near rows, in which node `n` is in row `n % 12` and 0 to 23 merge, and four far ones, in which 96 to 103 do.
    Large,
    /// The same with sixteen far rows, in which 96 to 127 merge.
    Long,
}

const NEAR: u32 = 96;
const FAR_TRIP: Duration = Duration::from_millis(160);
/// The bit of the salt that makes a digest a reply.
const REPLY: u16 = 1 << 15;

/// In all but the first size these two are in row 3, which is home to seats 192 to 255. The first merges, and the second does not.
pub(super) const MERGER: u32 = 3;
pub(super) const FOLLOWER: u32 = 27;

impl Size {
    fn nodes(self) -> u32 {
        match self {
            Size::Short => 24,
            Size::Small => 32,
            Size::Large => 128,
            Size::Long => 224,
        }
    }

    pub(super) fn seats(self) -> u16 {
        8 * self.nodes() as u16
    }

    pub(super) fn merges(self, node: u32) -> bool {
        if self.nodes() > NEAR {
            node < 24 || (NEAR..NEAR + (self.nodes() - NEAR) / 4).contains(&node)
        } else {
            node < self.nodes() / 4
        }
    }

    /// Enough nodes to trouble the others if they are lost. None merges, or is in row 3.
    pub(super) fn bystanders(self) -> impl Iterator<Item = u32> {
        (8..self.nodes()).filter(move |node| node % 4 == 0 && !self.merges(*node))
    }
}

pub(super) struct Node {
    core: Column<Sum>,
    size: Size,
    now: Time,
    agenda: BTreeMap<(Time, usize), Input<Sum>>,
    made: usize,
    /// The guests that have called it. They follow the same script, under their numbers.
    fellows: BTreeSet<u32>,
    /// Who hears nothing.
    pub(super) lost: BTreeSet<u32>,
    /// How many votes the peers' digests show, in a set that this node never held. With none, they agree with it.
    pub(super) peers_hold: Option<u16>,
    /// By how many milliseconds, if their acks tell the time.
    pub(super) peers_are_behind: Option<u16>,
    /// If set, all peers are far, and its first frame to one that is not among these waits for a cookie.
    pub(super) called: Option<BTreeSet<u32>>,
    pub(super) check_takes: Duration,
    /// What it has sent and traced since the last run began.
    pub(super) sent: Vec<(Time, u32, Item)>,
    pub(super) events: Vec<Event>,
    pub(super) dialled: Vec<u32>,
}

pub(super) fn sum(run: Range<u16>, delivery: Delivery) -> Item {
    votes(&message(seats(run)), delivery)
}

pub(super) fn batch(run: Range<u16>, delivery: Delivery) -> Item {
    let proof = BatchProof { batcher: Seat(run.start), seal: [1; 96], batcher_signature: [2; 96] };
    votes(&Message { form: Form::Batch(Arc::new(proof)), ..(*message(seats(run))).clone() }, delivery)
}

pub(super) fn request(kind: WantKind, wanted: Seats) -> Item {
    Item::Want(Want { committee: 0, kind, wanted, loose: Seats::new() })
}

impl Node {
    /// Node `me` at the slot's start. One that is off the roster is a guest.
    pub(super) fn new(size: Size, me: u32) -> Self {
        let mut node = Node::without_value(size, me);
        node.core.handle(at(0), Input::Value(Value::new(AttestationData::default())));
        node
    }

    /// The same before its chain has given it the head.
    pub(super) fn without_value(size: Size, me: u32) -> Self {
        let region = |node: NodeId| (node, Some(if node.0 < NEAR { "a" } else { "b" }));
        let topology =
            Topology::new(NodeId::all(size.nodes()).map(region), Shape { row_size: 8, mergers: 2 });
        let members: Vec<_> = ValidatorIndex::all(size.seats().into()).collect();
        let operators = members.iter().map(|validator| Some(NodeId(validator.0 / 8))).collect();
        let homes = Arc::new(Homes::new(Arc::new(topology), operators));
        let view = SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes, [&members]);
        let mut core = Column::new(Role::Member(NodeId(me)), 1000.0, 1);
        core.handle(at(0), Input::Slot(Arc::new(view)));
        let (
            now,
            agenda,
            made,
            fellows,
            lost,
            peers_hold,
            peers_are_behind,
            check_takes,
            dialled,
            sent,
            events,
        ) = Default::default();
        Node {
            core,
            size,
            called: None,
            now,
            agenda,
            made,
            fellows,
            lost,
            peers_hold,
            peers_are_behind,
            check_takes,
            dialled,
            sent,
            events,
        }
    }

    /// The same 600 ms later, when it has called everyone, and knows that these are lost.
    pub(super) fn without(size: Size, me: u32, lost: impl IntoIterator<Item = u32>) -> Self {
        let mut node = Node::new(size, me);
        node.lost.extend(lost);
        node.run_until(170);
        node.call_everyone();
        node.run_until(600);
        node
    }

    pub(super) fn call_everyone(&mut self) {
        let place = self.scene().place.clone();
        for other in NodeId::all(self.size.nodes()).filter(|it| !place.is_me(*it)) {
            self.core.io.probe(other, Slot(0), Turn::Request);
        }
    }

    /// One that has lost the bystanders, and these too. A large network is then mending.
    pub(super) fn troubled(size: Size, me: u32, lost: &[u32]) -> Self {
        let node = Node::without(size, me, size.bystanders().chain(lost.iter().copied()));
        assert!(node.is_troubled());
        node
    }

    /// Has its supplier send it a total of all rows but the first, just after one-third slot.
    pub(super) fn with_total(mut self) -> Self {
        self.run_until(1400);
        self.hear(self.supplier(), [sum(64..self.size.seats(), Delivery::Answer)]);
        self.run_until(1450);
        assert!(!self.counted().is_empty());
        self
    }

    pub(super) fn scene(&mut self) -> &mut Scene {
        self.core.slots.get_mut(&Slot(0)).unwrap().view_mut().0
    }

    pub(super) fn shun(&mut self, node: u32) {
        self.core.io.memory.shun(NodeId(node), Slot(0));
    }

    pub(super) fn shuns(&self, node: u32) -> bool {
        self.core.io.memory.shuns(NodeId(node))
    }

    /// As in the slot after an attack.
    pub(super) fn alarm(&mut self) {
        let scene = self.scene();
        (scene.is_alarmed, scene.is_forearmed) = (true, true);
    }

    pub(super) fn times(&self) -> Times {
        self.core.slots[&Slot(0)].view().0.times
    }

    pub(super) fn supplier(&self) -> u32 {
        self.core.slots[&Slot(0)].view().1.duties[0].supplier().unwrap().0
    }

    pub(super) fn is_dosed(&self) -> bool {
        self.core.slots[&Slot(0)].view().1.duties[0].is_dosed()
    }

    pub(super) fn is_troubled(&self) -> bool {
        self.core.io.peers.is_troubled()
    }

    pub(super) fn counted(&self) -> Seats {
        self.core.best(Slot(0), 0).pop().map(|it| it.seats).unwrap_or_default()
    }

    pub(super) fn hear(&mut self, from: u32, items: impl IntoIterator<Item = Item>) {
        self.hear_from(peer(from), items);
    }

    pub(super) fn hear_from(&mut self, from: Peer, items: impl IntoIterator<Item = Item>) {
        self.put(
            self.now,
            Input::Frame(from, Frame { slot: Slot(0), items: Vec::from_iter(items) }.encode()),
        );
    }

    pub(super) fn meet(&mut self, guest: u32) {
        self.fellows.insert(guest);
        self.put(self.now, Input::LinkUp(Peer::Guest(guest)));
    }

    pub(super) fn probe(&mut self, node: u32) {
        self.core.io.probe(NodeId(node), Slot(0), Turn::Request);
    }

    /// A client posts this seat's vote.
    pub(super) fn submit(&mut self, seat: u16) {
        self.put(self.now, Input::Submit(seat.into(), message(seats(seat..seat + 1)), Origin::Api));
    }

    pub(super) fn tell(&mut self, input: Input<Sum>) {
        self.put(self.now, input);
    }

    /// A client posts a batch.
    pub(super) fn submit_batch(&mut self, run: Range<u16>) {
        let Item::Votes(_, _, form, _) = batch(run.clone(), Delivery::Urgent) else { unreachable!() };
        let batch = Arc::new(Message { form, ..(*message(seats(run))).clone() });
        self.put(self.now, Input::Submit(0, batch, Origin::Api));
    }

    /// Who has been asked in this way, in order.
    pub(super) fn asked(&self, kind: WantKind) -> Vec<u32> {
        self.who_got(|item| matches!(item, Item::Want(want) if want.kind == kind))
    }

    /// Who has been sent this seat's vote, in any message.
    pub(super) fn given(&self, seat: u16) -> BTreeSet<u32> {
        let has_it = |item: &Item| matches!(item, Item::Votes(it, ..) if it.seats.contains(Seat(seat)));
        self.who_got(has_it).into_iter().collect()
    }

    pub(super) fn who_got(&self, is_it: impl Fn(&Item) -> bool) -> Vec<u32> {
        self.sent.iter().filter(|(.., item)| is_it(item)).map(|(_, to, _)| *to).collect()
    }

    /// When each round began, as its digests show.
    pub(super) fn rounds(&self) -> Vec<Time> {
        let digests =
            self.sent.iter().filter(|(.., it)| matches!(it, Item::Digest(salt, _) if salt & REPLY == 0));
        BTreeSet::from_iter(digests.map(|it| it.0)).into_iter().collect()
    }

    /// The seats of each message whose check has begun, in order.
    pub(super) fn checked(&self) -> Vec<Seats> {
        let seats = |event: &Event| match event {
            Event::Checking { message, .. } => Some(message.seats.clone()),
            _ => None,
        };
        self.events.iter().filter_map(seats).collect()
    }

    /// Runs until a request of this kind has left, and returns whom it asks.
    pub(super) fn run_until_it_asks(&mut self, kind: WantKind) -> u32 {
        loop {
            assert!(self.now < at(3900), "it never asks");
            self.run_for(1);
            if let Some(node) = self.asked(kind).pop() {
                return node;
            }
        }
    }

    pub(super) fn run_for(&mut self, millis: u64) {
        self.run_until(self.now.0 / 1000 + millis);
    }

    pub(super) fn run_until(&mut self, millis: u64) {
        (self.sent, self.events, self.dialled) = Default::default();
        for _ in 0..100_000 {
            while let Some(entry) = self.agenda.first_entry().filter(|it| it.key().0 <= self.now) {
                self.core.handle(self.now, entry.remove());
            }
            if let Some(claims) = self.core.next_check(self.now) {
                self.put(self.now + self.check_takes, Input::Checked(claims.iter().map(check).collect()));
            }
            while let Some(output) = self.core.poll(self.now) {
                match output {
                    Output::Send(Peer::Node(to), frame) => self.reply(to.0, Frame::decode(&frame).unwrap()),
                    Output::Send(Peer::Guest(to), frame) if self.fellows.contains(&to) => {
                        self.reply(to, Frame::decode(&frame).unwrap())
                    }
                    Output::Event(event) => self.events.push(event),
                    Output::Dial(node) => {
                        self.called.iter_mut().for_each(|it| _ = it.insert(node.0));
                        self.dialled.push(node.0)
                    }
                    _ => {}
                }
            }
            // A real clock never stands still.
            let wakeup = self.core.next_wakeup().map(|due| due.max(Time(self.now.0 + 1)));
            let next = self.agenda.keys().next().map(|it| it.0).into_iter().chain(wakeup).min();
            match next.filter(|due| *due <= at(millis)) {
                Some(due) => self.now = self.now.max(due),
                None => return self.now = at(millis),
            }
        }
        panic!("the core never rests at {:?}", self.now);
    }

    fn reply(&mut self, to: u32, Frame { slot, items }: Frame) {
        let reply = |item: &Item| match item {
            Item::Probe(number) => Some(Item::Ack(*number)),
            Item::Votes(it, .., Delivery::Urgent | Delivery::Late) => Some(Item::Got(0, it.seats.first()?)),
            Item::Digest(salt, _) if salt & REPLY == 0 => {
                let marks = self.peers_hold.map(|count| Mark { count, hash: 0 });
                Some(Item::Digest(salt | REPLY, Vec::from_iter(marks)))
            }
            _ => None,
        };
        let (mut replies, trip) = (
            Vec::from_iter(items.iter().filter_map(reply)),
            if to < NEAR && self.called.is_none() { TRIP } else { FAR_TRIP },
        );
        let left =
            if self.called.as_mut().is_some_and(|it| it.insert(to)) { self.now + trip } else { self.now };
        let behind = self.peers_are_behind.filter(|_| !replies.is_empty());
        replies.extend(behind.map(|it| Item::Clock(stamp(left + trip / 2).wrapping_sub(it))));
        self.sent.extend(items.into_iter().map(|item| (self.now, to, item)));
        if !replies.is_empty() && !self.lost.contains(&to) {
            let frame = Frame { slot, items: replies }.encode();
            let from = if self.fellows.contains(&to) { Peer::Guest(to) } else { peer(to) };
            self.put(left + trip, Input::Frame(from, frame));
        }
    }

    fn put(&mut self, due: Time, input: Input<Sum>) {
        self.made += 1;
        self.agenda.insert((due, self.made), input);
    }
}
