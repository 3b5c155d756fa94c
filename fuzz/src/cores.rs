//! One protocol core among peers that the fuzzer plays. They hold every key, so their signatures are mostly valid and
//! their messages get all the way in.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use baselines::gossip::codec::encode_vote;
use baselines::gossip::{self, GossipInput, Topic};
use chain::DevChain;
use protocol::column::Column;
use protocol::wire::{Delivery, Frame, Item, Mark, Subject, Want, WantKind};
use protocol::{
    BatchProof, Claim, CommitteeIndex, Form, Homes, Input, Message, Origin, Outcome, Output, Peer, Point,
    Role, Shape, SignatureBytes, SlotView, Source, Strategy, Time, Topology, Value, ValueName,
};
use types::{NodeId, Seat, Seats, Slot, Spec, ValidatorIndex};

const NODES: u32 = 8;
const COMMITTEES: u32 = 2;
const MEMBERS: u32 = 16;
const SLOT_LENGTH: Duration = Duration::from_secs(4);

/// A linear stand-in for a signature. Seats 0 and 1 have keys that cancel.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Sum(u64);

impl Sum {
    fn of(seats: &Seats, value: &Value) -> Self {
        let key =
            |seat: Seat| if seat == Seat(1) { u64::MAX } else { 1_u64.rotate_left(3 * u32::from(seat.0)) };
        let keys = seats.iter().map(key).fold(0, u64::wrapping_add);
        Sum(keys.wrapping_mul(u64::from_le_bytes(value.root[..8].try_into().unwrap()) | 1))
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
        Some(Sum(u64::from_le_bytes(bytes[..8].try_into().ok()?)))
    }
}

/// A core, and what happens to it.
#[derive(Debug, Arbitrary)]
pub struct Story {
    strategy: u8,
    node: u8,
    steps: Vec<Step>,
}

#[derive(Debug, Arbitrary)]
enum Step {
    Wait { hundredths: u8 },
    Link { peer: u8, up: bool },
    Frame { peer: u8, slot: u8, items: Vec<Said> },
    Bytes { peer: u8, bytes: Vec<u8> },
    Gossip { peer: u8, id: u8, votes: Votes },
    Submit { votes: Votes, announce: bool },
    Check,
}

#[derive(Debug, Arbitrary)]
enum Said {
    Votes(Votes, u8),
    Membership(Votes),
    Offer(Votes),
    Want(Votes, u8, u16),
    Digest(u16, Vec<(u16, u16)>),
    Probe(u16),
    Ack(u16),
    Got(u8, u8),
    Unreached(Vec<u8>),
    Between(Vec<u8>),
}

#[derive(Debug, Arbitrary)]
struct Votes {
    committee: u8,
    value: u8,
    seats: u16,
    form: u8,
    /// Mostly harmless; a few values forge the signature or go out of range.
    mischief: u8,
}

impl Votes {
    fn message(&self, slot: u64) -> Message {
        let value = value(slot, u32::from(self.value % 3));
        let shift = if self.mischief == 0xff { 8 } else { 0 };
        let seats: Seats =
            (0..16).filter(|seat| self.seats >> seat & 1 == 1).map(|seat| Seat(seat + shift)).collect();
        let committee = if self.mischief == 0xfe { 9 } else { CommitteeIndex::from(self.committee % 2) };
        let signature = Sum::of(&seats, &value).plus(&Sum((self.mischief == 0xfd).into())).to_bytes();
        let batcher = seats.iter().nth(usize::from(self.form >> 7)).unwrap_or(Seat(0));
        let form = match self.form % 2 {
            0 if seats.len() == 1 => Form::Single,
            0 => Form::Batch(Arc::new(BatchProof {
                batcher,
                seal: [self.mischief; 96],
                batcher_signature: [0; 96],
            })),
            _ => Form::Merge,
        };
        Message { committee, value, seats, signature, form }
    }
}

impl Said {
    fn item(&self, slot: u64) -> Option<Item> {
        let subject =
            |it: Message| Subject { committee: it.committee, value: it.value.name(), seats: it.seats };
        Some(match self {
            Said::Votes(votes, how) => {
                let (it, how) = (votes.message(slot), usize::from(how % 8));
                Item::Votes(
                    subject(it.clone()),
                    it.signature,
                    it.form,
                    [
                        Delivery::Urgent,
                        Delivery::Late,
                        Delivery::Answer,
                        Delivery::Wave,
                        Delivery::LateAnswer,
                        Delivery::LateWave,
                        Delivery::Last,
                        Delivery::LastWave,
                    ][how],
                )
            }
            Said::Membership(votes) => Item::Membership(votes.message(slot).membership()?),
            Said::Offer(votes) => Item::Offer(subject(votes.message(slot))),
            Said::Want(votes, how, loose) => {
                let Message { committee, seats: wanted, .. } = votes.message(slot);
                use WantKind::{Cover, Fine, Follow, Gather, Only, Rest};
                let kind = [Follow, Rest, Only, Fine, Gather, Cover][usize::from(how % 6)];
                let loose = Seat::all(16).filter(|seat| loose >> seat.0 & 1 == 1).collect();
                Item::Want(Want { committee, kind, wanted, loose })
            }
            Said::Digest(salt, marks) => {
                Item::Digest(*salt, marks.iter().map(|&(count, hash)| Mark { count, hash }).collect())
            }
            Said::Probe(number) => Item::Probe(*number),
            Said::Ack(number) => Item::Ack(*number),
            Said::Got(committee, seat) => Item::Got((committee % 3).into(), Seat((seat % 18).into())),
            Said::Unreached(nodes) => Item::Unreached(named(nodes)),
            Said::Between(nodes) => Item::Between(named(nodes)),
        })
    }
}

/// A few are not on the roster.
fn named(nodes: &[u8]) -> Vec<NodeId> {
    nodes.iter().map(|node| NodeId(u32::from(*node) % (NODES + 2))).collect()
}

fn spec() -> Spec {
    Spec { committees_per_slot: COMMITTEES, ..Spec::larchmont() }
}

/// The chain knows heads 0 and 1.
fn value(slot: u64, head: u32) -> Arc<Value> {
    Value::new(DevChain::default().value(&spec(), Slot(slot), head))
}

struct Stage {
    core: Box<dyn Strategy<Sum>>,
    me: Option<NodeId>,
    views: Vec<Arc<SlotView>>,
    now: Time,
    job: Option<Vec<Claim<Sum>>>,
    served: BTreeMap<(u64, CommitteeIndex, ValueName), Seats>,
}

impl Story {
    /// Panics if the core does, or if a best aggregate is ever false or loses a vote.
    pub fn play(&self) {
        let mut stage = Stage::new(
            self.strategy % 3,
            Some(u32::from(self.node) % (NODES + 1)).filter(|me| *me < NODES).map(NodeId),
        );
        for (ticket, step) in (0..).zip(&self.steps) {
            stage.step(ticket, step);
            stage.settle();
        }
    }
}

impl Stage {
    fn new(strategy: u8, me: Option<NodeId>) -> Self {
        let settings = protocol::Settings { row_size: 4, ..protocol::Settings::default() };
        let shape =
            if strategy == 0 { settings.shape() } else { Shape { row_size: NODES as usize, mergers: 1 } };
        let core: Box<dyn Strategy<Sum>> = match strategy {
            0 => Box::new(Column::new(me.map_or(Role::Builder { region: None }, Role::Member), 25.0, 1)),
            1 => Box::new(gossip::Flat::new(me, 1)),
            _ => Box::new(gossip::Subnets::new(me, spec(), gossip::Settings::default(), 1)),
        };
        let topology = Arc::new(Topology::new(NodeId::all(NODES).map(|node| (node, None)), shape));
        let homes = Arc::new(Homes::new(
            topology,
            (0..COMMITTEES * MEMBERS).map(|index| Some(NodeId(index / 2 % NODES))).collect(),
        ));
        let view = |slot: u64| {
            let committees = (0..COMMITTEES)
                .map(|index| Vec::from_iter((index * MEMBERS..(index + 1) * MEMBERS).map(ValidatorIndex)));
            Arc::new(SlotView::new(
                Slot(slot),
                Time(0) + SLOT_LENGTH * slot as u32,
                SLOT_LENGTH,
                homes.clone(),
                committees,
            ))
        };
        let mut stage = Stage {
            core,
            me,
            views: vec![view(0), view(1)],
            now: Time(0),
            job: None,
            served: BTreeMap::new(),
        };
        for view in stage.views.clone() {
            stage.give(Input::Slot(view.clone()));
            (0..2).for_each(|head| stage.give(Input::Value(value(view.slot.0, head))));
        }
        (0..10).for_each(|number| stage.give(Input::LinkUp(stage.peer(number))));
        stage
    }

    fn give(&mut self, input: Input<Sum>) {
        self.core.handle(self.now, input);
    }

    fn peer(&self, number: u8) -> Peer {
        let number = u32::from(number) % (NODES + 2);
        if number < NODES && Some(NodeId(number)) != self.me {
            Peer::Node(NodeId(number))
        } else {
            Peer::Guest(number)
        }
    }

    fn step(&mut self, ticket: u64, step: &Step) {
        let view = self.views[usize::from(self.now >= self.views[1].start)].clone();
        match step {
            Step::Wait { hundredths } => {
                self.now = self.now + Duration::from_millis(10 * u64::from(*hundredths))
            }
            Step::Link { peer, up: true } => self.give(Input::LinkUp(self.peer(*peer))),
            Step::Link { peer, up: false } => self.give(Input::LinkDown(self.peer(*peer))),
            Step::Frame { peer, slot, items } => {
                let slot = [view.slot, view.slot, Slot(1 - view.slot.0), Slot::MAX][usize::from(slot % 4)];
                let items = items.iter().filter_map(|said| said.item(slot.0)).collect();
                self.give(Input::Frame(self.peer(*peer), Frame { slot, items }.encode()));
            }
            Step::Bytes { peer, bytes } => self.give(Input::Frame(self.peer(*peer), bytes.clone().into())),
            Step::Gossip { peer, id, votes } => {
                let message = votes.message(view.slot.0);
                let topic =
                    [Topic::Votes, Topic::subnet(&spec(), view.slot, message.committee)][usize::from(id % 2)];
                if let Some(bytes) = Some(&message)
                    .filter(|it| is_well_formed(it, &view))
                    .and_then(|it| encode_vote(it, &view))
                {
                    self.give(GossipInput::Message(self.peer(*peer), [*id; 20], topic, bytes).into());
                }
            }
            Step::Submit { votes, announce } => {
                match Some(votes.message(view.slot.0)).filter(|it| is_well_formed(it, &view)) {
                    Some(message) if *announce => {
                        message
                            .membership()
                            .into_iter()
                            .for_each(|it| self.give(Input::Announce(view.slot, it, Source::Api)));
                    }
                    Some(message) => self.give(Input::Submit(ticket, message.into(), Origin::Api)),
                    None => {}
                }
            }
            Step::Check => {
                if let Some(job) = self.job.take() {
                    self.give(Input::Checked(job.iter().map(outcome).collect()));
                }
            }
        }
    }

    fn settle(&mut self) {
        if self.job.is_none() {
            self.job = self.core.next_check(self.now);
        }
        while let Some(output) = self.core.poll(self.now) {
            let Output::Send(to, bytes) = output else { continue };
            if to == gossip::LOCAL {
                continue;
            }
            let frame = Frame::decode(&bytes).expect("a core sends only frames that decode");
            for item in frame.items {
                let Item::Votes(subject, signature, ..) = item else { continue };
                let value = (0..2)
                    .map(|head| value(frame.slot.0, head))
                    .find(|it| it.name() == subject.value)
                    .unwrap();
                let point = Sum::of(&subject.seats, &value);
                assert!(signature == point.to_bytes() && !point.is_identity(), "it sent a false sum");
            }
        }
        for (slot, committee) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            for best in self.core.best(Slot(slot), committee) {
                assert!(
                    best.point == Sum::of(&best.seats, &best.value) && !best.point.is_identity(),
                    "it served a false sum"
                );
                let before = self.served.insert((slot, committee, best.value.name()), best.seats.clone());
                assert!(before.is_none_or(|before| before.is_subset(&best.seats)), "it lost a vote");
            }
        }
    }
}

/// The API and gossip's encoding let no other message reach a core.
fn is_well_formed(message: &Message, view: &SlotView) -> bool {
    let fits = |committee| message.form.screen(&message.seats, committee).is_ok();
    message.form != Form::Merge && view.committee(message.committee).is_some_and(fits)
}

fn outcome(claim: &Claim<Sum>) -> Outcome<Sum> {
    if claim.seal.as_ref().is_some_and(|it| it.proof.seal[0] == 0xfc) {
        return Outcome::Invalid;
    }
    let Some(vote) = &claim.vote else { return Outcome::Valid(Sum(0)) };
    let Message { seats, value, signature, .. } = &*vote.message;
    if let Some(known) = &vote.known {
        assert!(
            known.seats.is_subset(seats) && known.point == Sum::of(&known.seats, value),
            "it vouched for a false sum"
        );
    }
    match Sum::from_bytes(signature) {
        Some(Sum(0)) => Outcome::Skipped,
        Some(point) if point == Sum::of(seats, value) => Outcome::Valid(point),
        _ => Outcome::Invalid,
    }
}
