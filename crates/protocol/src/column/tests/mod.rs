//! Each part on its own, in a small network that exists only as a view. `hostile` has one whole node, and the
//! simulator has many.

mod abuse;
mod answer;
mod audit;
mod behind;
mod bridge;
mod budget;
mod carrier;
mod cells;
mod clock;
mod digests;
mod doubt;
mod fellows;
mod forwards;
mod guard;
mod guests;
mod holding;
mod hostile;
mod lag;
mod late;
mod leaving;
mod memory;
mod mending;
mod neighbours;
mod orphans;
mod outbox;
mod patrons;
mod pauses;
mod requests;

mod limiter;
mod peers;
mod place;
mod plan;
mod pool;
mod queue;
mod remnants;
mod scheduler;
mod scripted;
mod server;
mod shelf;
mod spares;
mod splits;
mod standby;
mod tide;
mod times;
mod trouble;
mod turnout;
mod walk;
mod waves;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use types::{AttestationData, NodeId, Seat, Seats, Slot, ValidatorIndex};

use super::Role;
use crate::column::egress::Io;
use crate::column::fetcher::{Allowance, Lacking, Repair};
use crate::column::handover::{Route, Standing, Waiting};
use crate::column::policy::{Place, Scene};
use crate::column::spread::Following;
use crate::column::tally::{Duty, Own, Pool};
use crate::column::watch::stamp;
use crate::wire::{Frame, Item, Want, WantKind};
use crate::{
    Form, Homes, Message, Peer, Point, Shape, SignatureBytes, SlotView, Source, Time, Topology, Value,
};

/// Ten rows of eight, with four columns. Each node runs two validators, and all are in every committee.
const NODES: u32 = 80;
const SEATS: u16 = 160;
const TRIP: Duration = Duration::from_millis(40);

/// A vote's signature is a number of its own, so a sum is right only if it has exactly its seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sum(u64);

impl Sum {
    fn of(seats: &Seats) -> Self {
        let vote = |seat: Seat| (u64::from(seat) + 3).wrapping_pow(7).rotate_left(23);
        Sum(seats.iter().map(vote).fold(0, u64::wrapping_add))
    }
}

impl Point for Sum {
    fn identity() -> Self {
        Sum(0)
    }

    fn is_identity(&self) -> bool {
        self.0 == 0
    }

    fn plus(&self, other: &Self) -> Self {
        Sum(self.0.wrapping_add(other.0))
    }

    fn minus(&self, other: &Self) -> Self {
        Sum(self.0.wrapping_sub(other.0))
    }

    fn to_bytes(&self) -> SignatureBytes {
        std::array::from_fn(|at| self.0.to_le_bytes()[at % 8])
    }

    fn from_bytes(bytes: &SignatureBytes) -> Option<Self> {
        Some(Sum(u64::from_le_bytes(*bytes.first_chunk()?)))
    }
}

fn seats(run: Range<u16>) -> Seats {
    (Seat(run.start)..Seat(run.end)).into()
}

fn at(millis: u64) -> Time {
    Time(millis * 1000)
}

/// A single, or a sum of these seats, for committee 0.
fn message(seats: Seats) -> Arc<Message> {
    let (signature, form) =
        (Sum::of(&seats).to_bytes(), if seats.len() == 1 { Form::Single } else { Form::Merge });
    Arc::new(Message { committee: 0, value: Value::new(AttestationData::default()), seats, signature, form })
}

fn peer(node: u32) -> Peer {
    Peer::Node(NodeId(node))
}

/// These seats, unchecked, as a node's answer.
fn answer_from(node: u32, run: Range<u16>) -> Waiting {
    let (from, message) = (Source::Peer(peer(node)), message(seats(run)));
    Waiting { from, message, route: Route::Answer, is_late: false, is_promised: false, ticket: None }
}

fn seats_of(messages: Vec<Waiting>) -> Vec<Seats> {
    messages.into_iter().map(|it| it.message.seats.clone()).collect()
}

/// A request from one who holds these seats.
fn want(kind: WantKind, held: Seats) -> Want {
    Want { committee: 0, kind, wanted: seats(0..SEATS).difference(&held), loose: Seats::new() }
}

/// Counts a sum that has come at first hand, from node 0.
fn count(pool: &mut Pool<Sum>, run: Range<u16>) -> Seats {
    let sum = seats(run);
    pool.add(&message(sum.clone()), Sum::of(&sum), (Source::Peer(peer(0)), true)).unwrap()
}

fn cut(pool: &mut Pool<Sum>, run: Range<u16>) {
    let part = seats(run);
    pool.cut(&message(part.clone()), Sum::of(&part), (Source::Peer(peer(0)), true));
}

/// A pool that has counted each of these sums.
fn pool_of(sums: impl IntoIterator<Item = Range<u16>>) -> Pool<Sum> {
    let mut pool = Pool::new();
    sums.into_iter().for_each(|run| drop(count(&mut pool, run)));
    pool
}

/// Slot 0 of four seconds, as this node sees it once it has measured the way to its one region.
///
/// Node `n` is in row `n % 10`, and 0 to 19 merge committee 0. Row `r` is home to the 16 seats from `16 * r` on.
fn scene(me: u32) -> (Scene, Io<Sum>) {
    scene_of(me, |_| None, 4)
}

/// The same with other regions, and so many committees.
fn scene_of(me: u32, region: fn(NodeId) -> Option<&'static str>, committees: usize) -> (Scene, Io<Sum>) {
    scene_with_seats(me, region, committees, SEATS)
}

fn scene_with_seats(
    me: u32,
    region: fn(NodeId) -> Option<&'static str>,
    committees: usize,
    size: u16,
) -> (Scene, Io<Sum>) {
    let shape = Shape { row_size: 8, mergers: 2 };
    let topology = Arc::new(Topology::new(NodeId::all(NODES).map(|node| (node, region(node))), shape));
    let operators = (0..u32::from(size)).map(|validator| Some(NodeId(validator / 2 % NODES))).collect();
    let homes = Arc::new(Homes::new(topology.clone(), operators));
    let members: Vec<_> = ValidatorIndex::all(size.into()).collect();
    let members = vec![&members; committees];
    let view = Arc::new(SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes, members));
    let place = Arc::new(Place::new(&topology, &Role::Member(NodeId(me)), 0));
    let mut io = Io::new(1000.0, 1);
    io.peers.begin_slot(NODES as usize, at(0));
    io.peers.probed(NodeId(NODES - 1), 0, at(0));
    io.peers.acked(NodeId(NODES - 1), stamp(at(0)), at(0) + TRIP);
    (Scene::new(view, place, &mut io), io)
}

/// Has these nodes fail to answer a probe.
fn silence(nodes: impl IntoIterator<Item = u32>, io: &mut Io<Sum>) {
    nodes.into_iter().for_each(|node| io.peers.probed(NodeId(node), 0, io.now));
    let until = io.now + io.peers.patience(0);
    while let Some(due) = io.peers.next_timeout().filter(|due| *due <= until) {
        io.peers.advance(due);
    }
}

/// Lets all frames out, notes their probes, and returns the other items.
fn sent(io: &mut Io<Sum>) -> Vec<(u32, Item)> {
    let mut items = Vec::new();
    while let Some((to, frame, has_probe)) = io.outbox.next(&mut io.limiter, io.now) {
        let (Peer::Node(NodeId(number)) | Peer::Guest(number)) = to;
        if has_probe {
            io.peers.probed(NodeId(number), 0, io.now);
        }
        let others =
            Frame::decode(&frame).unwrap().items.into_iter().filter(|it| !matches!(it, Item::Probe(_)));
        items.extend(others.map(|item| (number, item)));
    }
    items
}

/// The seats of each message that has been sent. Each must have the signature of just those.
fn sent_votes(io: &mut Io<Sum>) -> Vec<Seats> {
    let votes = |(_, item)| {
        let Item::Votes(subject, signature, ..) = item else { return None };
        assert_eq!(signature, Sum::of(&subject.seats).to_bytes());
        Some(subject.seats)
    };
    sent(io).into_iter().filter_map(votes).collect()
}

/// Who has been asked, and for what.
fn sent_wants(io: &mut Io<Sum>) -> Vec<(u32, Want)> {
    let want = |(to, item)| if let Item::Want(want) = item { Some((to, want)) } else { None };
    sent(io).into_iter().filter_map(want).collect()
}

/// Committee 0 with its repair, outside a slot.
struct Lone {
    tally: Duty<Sum>,
    following: Following,
    lacking: Lacking,
    allowance: Allowance,
}

impl Lone {
    fn new(i_merge: bool) -> Self {
        let (following, lacking, allowance) = Default::default();
        Lone { tally: Duty::new(0, i_merge), following, lacking, allowance }
    }

    fn repair(&mut self) -> Repair<'_, Sum> {
        self.lacking.repair(&mut self.allowance, &self.tally, &mut self.following, Standing::default())
    }

    fn follow(&mut self, scene: &Scene, io: &mut Io<Sum>) {
        let nodes = self.following.choose(&self.lacking.walk.visited, &self.tally, scene, io);
        nodes.into_iter().flatten().for_each(|node| self.repair().visit(node, WantKind::Follow, scene, io));
    }

    fn admit(&mut self, answer: Waiting, expected: f64, now: Time) -> Vec<Waiting> {
        self.following.admit(answer, expected, self.lacking.walk.steps, now)
    }

    fn poured(&mut self, gained: usize, scene: &Scene, now: Time) {
        self.following.poured(gained, &self.tally, scene, now);
    }
}

/// Lets a duty's requests that are due leave, and returns them.
fn asked(duty: &mut Lone, scene: &Scene, io: &mut Io<Sum>) -> Vec<(u32, Want)> {
    duty.allowance = Allowance::default();
    duty.repair().ask(usize::MAX, || None, scene, io);
    sent_wants(io)
}

/// The same after a round of repair.
fn round(duty: &mut Lone, is_widespread: bool, scene: &Scene, io: &mut Io<Sum>) -> Vec<(u32, Want)> {
    if let Some(lack) = duty.repair().lack(is_widespread, scene, io).filter(|lack| !lack.can_wait) {
        duty.repair().step(&lack, scene, io);
    }
    asked(duty, scene, io)
}
