//! Each part on its own, in a small network that exists only as a view. The simulator tests them together.

mod answers;
mod gathering;
mod peers;
mod pool;
mod sending;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use types::{AttestationData, NodeId, Seat, Seats, Slot, ValidatorIndex};

use super::Role;
use super::io::{Io, Scene};
use super::place::Place;
use super::pool::Pool;
use super::times::Times;
use crate::wire::{Frame, Item};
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
        let vote = |seat: Seat| (u64::from(seat) + 3).pow(7).rotate_left(23);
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

/// A pool that has counted each of these sums, from node 0.
fn pool_of(sums: impl IntoIterator<Item = Range<u16>>) -> Pool<Sum> {
    let mut pool = Pool::new();
    for sum in sums.into_iter().map(seats) {
        pool.add(&message(sum.clone()), Sum::of(&sum), Source::Peer(Peer::Node(NodeId(0)))).unwrap();
    }
    pool
}

/// Slot 0 of four seconds, as this node sees it. Node `n` is in row `n % 10`, and 0 to 19 merge committee 0.
fn scene(me: u32) -> (Scene, Io<Sum>) {
    let shape = Shape { row_size: 8, mergers: 2 };
    let topology = Arc::new(Topology::new(NodeId::all(NODES).map(|node| (node, None)), shape));
    let operators = (0..u32::from(SEATS)).map(|validator| Some(NodeId(validator / 2))).collect();
    let homes = Arc::new(Homes::new(topology.clone(), operators));
    let members: Vec<_> = ValidatorIndex::all(SEATS.into()).collect();
    let view = Arc::new(SlotView::new(Slot(0), Time(0), Duration::from_secs(4), homes, [&members; 4]));
    let place = Arc::new(Place::new(&topology, &Role::Member(NodeId(me)), 0));
    (Scene { times: Times::new(&view, TRIP, TRIP), view, place, luck: 1 }, Io::new(1000.0, 1))
}

/// Lets all frames out, notes their probes, and returns the other items.
fn sent(io: &mut Io<Sum>) -> Vec<(u32, Item)> {
    let mut items = Vec::new();
    while let Some((Peer::Node(node), frame, has_probe)) = io.outbox.next(io.now) {
        if has_probe {
            io.peers.probed(node, 0, io.now);
        }
        let frame = Frame::decode(&frame).unwrap();
        items.extend(
            frame.items.into_iter().filter(|it| !matches!(it, Item::Probe(_))).map(|item| (node.0, item)),
        );
    }
    items
}
