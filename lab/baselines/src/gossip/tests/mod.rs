//! A few cores on a virtual clock, with real vote signatures and a gossipsub that floods at once.
//!
//! Tests name nodes and seats by bare numbers.

mod flat;
mod subnets;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bls::{SecretKey, Signature};
use bytes::Bytes;
use protocol::{
    BatchProof, Claim, Event, Form, Homes, Input, Message, Origin, Outcome, Output, Peer, Refusal, SlotView,
    Strategy, Time, Value, Verdict,
};
use sha2::{Digest, Sha256};
use types::{AttestationData, Hash256, NodeId, Seat, Seats, Slot, ValidatorIndex};

use super::{
    GossipInput, GossipOutput, Judgement, LOCAL, MessageId, Received, Signing, Topic, codec, one_row,
};

const SLOT: Duration = Duration::from_secs(4);
const START: Time = Time(1_000_000_000);

/// The one committee. Validator `n` has seat `n`, and the chain's own order is the reverse.
const SIZE: u16 = 64;

/// Seals and aggregators' signatures are the checker's business. Here these bytes stand for a false one.
const FALSE: [u8; 96] = [0xff; 96];

type Core = Box<dyn Strategy<Signature>>;

fn value(head: u8) -> Arc<Value> {
    Value::new(AttestationData { beacon_block_root: Hash256::repeat_byte(head), ..Default::default() })
}

fn sign(value: &Value, seats: &Seats) -> Signature {
    let keys: Vec<_> = seats.iter().map(|seat| SecretKey::interop(seat.0.into())).collect();
    SecretKey::sum(&keys).unwrap().sign(&bls::Message::hash(value.root))
}

/// A single or batch for this head.
fn vote_for(head: u8, seats: impl IntoIterator<Item = u16>) -> Message {
    let (seats, value): (Seats, _) = (seats.into_iter().map(Seat).collect(), value(head));
    let proof = BatchProof { batcher: seats.first().unwrap(), seal: [1; 96], batcher_signature: [2; 96] };
    let form = if seats.len() == 1 { Form::Single } else { Form::Batch(proof.into()) };
    Message { committee: 0, signature: sign(&value, &seats).to_bytes(), value, seats, form }
}

fn vote(seats: impl IntoIterator<Item = u16>) -> Message {
    vote_for(0, seats)
}

fn outcome(claim: &Claim<Signature>) -> Outcome<Signature> {
    let message = &claim.vote.as_ref().unwrap().message;
    let point = sign(&message.value, &message.seats);
    let sealed = claim.seal.iter().all(|seal| seal.proof.seal != FALSE);
    if point.to_bytes() == message.signature && sealed { Outcome::Valid(point) } else { Outcome::Invalid }
}

struct Node {
    core: Core,
    links: BTreeSet<u32>,
    topics: BTreeSet<Topic>,
    /// Every message that gossipsub has seen here.
    cache: Vec<(MessageId, Topic, Bytes)>,
    outputs: Vec<Output<Signature>>,
    /// Whether its submitter sends singles when asked to.
    splits: bool,
    /// Its validators' selection proofs.
    proofs: Vec<(ValidatorIndex, types::SignatureBytes)>,
}

struct Net {
    now: Time,
    view: Arc<SlotView>,
    nodes: Vec<Node>,
    inputs: VecDeque<(u32, Input<Signature>)>,
    /// Whether gossipsub delivers anything.
    gossips: bool,
}

impl Net {
    /// Nodes that know slot 0 and heads 0 and 1, a second before it starts.
    fn new(count: u32, core: impl Fn(u32) -> Core) -> Net {
        let homes = Homes::new(one_row(NodeId::all(count)).into(), vec![None; SIZE.into()]);
        let members: Vec<_> = ValidatorIndex::all(SIZE.into()).rev().collect();
        let view = Arc::new(SlotView::new(Slot(0), START, SLOT, homes.into(), [members]));
        let now = START - Duration::from_secs(1);
        let mut net = Net { now, view, nodes: Vec::new(), inputs: VecDeque::new(), gossips: true };
        (0..count).for_each(|id| net.start(id, core(id)));
        net
    }

    /// Starts a node, or starts it again with nothing.
    fn start(&mut self, id: u32, core: Core) {
        let (links, topics, cache, outputs, proofs) = Default::default();
        let node = Node { core, links, topics, cache, outputs, splits: true, proofs };
        match self.nodes.get_mut(id as usize) {
            Some(old) => *old = node,
            None => self.nodes.push(node),
        }
        let inputs = [Input::Slot(self.view.clone()), Input::Value(value(0)), Input::Value(value(1))];
        self.inputs.extend(inputs.map(|input| (id, input)));
    }

    fn link(&mut self, one: u32, other: u32) {
        for (here, there) in [(one, other), (other, one)] {
            self.nodes[here as usize].links.insert(there);
            self.inputs.push_back((here, Input::LinkUp(Peer::Node(NodeId(there)))));
        }
    }

    /// Links the nodes in a line, and lets the slot start.
    fn in_line(mut self) -> Net {
        (1..self.nodes.len() as u32).for_each(|id| self.link(id - 1, id));
        self.run_to(0.0);
        self
    }

    fn give(&mut self, id: u32, input: Input<Signature>) {
        self.inputs.push_back((id, input));
        self.settle();
    }

    /// Queues a submission, so that several can cross on their way.
    fn post(&mut self, id: u32, message: Message) {
        self.inputs.push_back((id, Input::Submit(0, message.into(), Origin::Api)));
    }

    fn submit(&mut self, id: u32, message: Message) -> Option<Verdict> {
        let before = self.nodes[id as usize].outputs.len();
        self.post(id, message);
        self.settle();
        self.verdicts(id, before).next()
    }

    fn verdicts(&self, id: u32, from: usize) -> impl Iterator<Item = Verdict> {
        self.nodes[id as usize].outputs[from..].iter().filter_map(|output| match output {
            Output::Verdict(_, verdict) => Some(verdict.clone()),
            _ => None,
        })
    }

    /// Gossip from outside the test's own nodes.
    fn hear(&mut self, id: u32, from: Peer, topic: Topic, bytes: Bytes) {
        self.deliver(id, from, topic, bytes);
        self.settle();
    }

    fn hear_vote(&mut self, id: u32, from: Peer, message: &Message) {
        self.hear(id, from, Topic::Votes, codec::encode_vote(message, &self.view).unwrap());
    }

    fn deliver(&mut self, to: u32, from: Peer, topic: Topic, bytes: Bytes) {
        let (node, id) = (&mut self.nodes[to as usize], Sha256::digest(&bytes)[..20].try_into().unwrap());
        if node.topics.contains(&topic) && node.cache.iter().all(|(seen, ..)| *seen != id) {
            node.cache.push((id, topic, bytes.clone()));
            self.inputs.push_back((to, GossipInput::Message(from, id, topic, bytes).into()));
        }
    }

    fn flood(&mut self, from: u32, topic: Topic, bytes: &Bytes) {
        for to in self.nodes[from as usize].links.clone() {
            if self.gossips {
                self.deliver(to, Peer::Node(NodeId(from)), topic, bytes.clone());
            }
        }
    }

    /// Runs until this share of the slot.
    fn run_to(&mut self, share: f64) {
        let end = self.view.at(share);
        loop {
            self.settle();
            if self.now == end {
                return;
            }
            let next = self.nodes.iter().filter_map(|node| node.core.next_wakeup()).min().unwrap_or(end);
            assert!(next > self.now, "a core that has done all that is due wants no wake-up now");
            self.now = next.min(end);
        }
    }

    fn settle(&mut self) {
        loop {
            for (id, input) in std::mem::take(&mut self.inputs) {
                self.nodes[id as usize].core.handle(self.now, input);
            }
            for id in 0..self.nodes.len() {
                while let Some(claims) = self.nodes[id].core.next_check(self.now) {
                    self.nodes[id]
                        .core
                        .handle(self.now, Input::Checked(claims.iter().map(outcome).collect()));
                }
                while let Some(output) = self.nodes[id].core.poll(self.now) {
                    self.nodes[id].outputs.push(output.clone());
                    self.act(id as u32, output);
                }
            }
            if self.inputs.is_empty() {
                return;
            }
        }
    }

    fn act(&mut self, id: u32, output: Output<Signature>) {
        let node = &mut self.nodes[id as usize];
        match output {
            Output::Send(Peer::Node(NodeId(to)), frame) if node.links.contains(&to) => {
                self.inputs.push_back((to, Input::Frame(Peer::Node(NodeId(id)), frame)));
            }
            Output::Split(_, value, seats) if node.splits => {
                seats
                    .iter()
                    .for_each(|seat| self.post(id, vote_for(value.data.beacon_block_root[0], [seat.0])));
            }
            Output::Send(LOCAL, frame) => self.serve(id, GossipOutput::from_frame(&frame)),
            _ => {}
        }
    }

    /// Does the transport's own work.
    fn serve(&mut self, id: u32, output: GossipOutput) {
        let node = &mut self.nodes[id as usize];
        let mut tell = |input: GossipInput| self.inputs.push_back((id, input.into()));
        match output {
            GossipOutput::Subscribe(topic) => drop(node.topics.insert(topic)),
            GossipOutput::Unsubscribe(topic) => drop(node.topics.remove(&topic)),
            GossipOutput::Publish(topic, bytes) => self.flood(id, topic, &bytes),
            GossipOutput::Judge(_, message, Judgement::Accept) => {
                let (_, topic, bytes) =
                    node.cache.iter().find(|(seen, ..)| *seen == message).unwrap().clone();
                self.flood(id, topic, &bytes);
            }
            GossipOutput::Signing(Signing::ProveSelection(slot)) => {
                tell(GossipInput::Selection(slot, node.proofs.clone()));
            }
            GossipOutput::Signing(Signing::SignAggregate(slot, _, root)) => {
                tell(GossipInput::Signed(slot, root, [3; 96].into()));
            }
            GossipOutput::Signing(Signing::Check(claims)) => {
                let judge = |Received(_, claim): &Received| {
                    if claim.signature.0 == FALSE { Judgement::Reject } else { Judgement::Accept }
                };
                tell(GossipInput::Checked(claims.iter().map(judge).collect()));
            }
            GossipOutput::Judge(..) => {}
        }
    }

    /// A node's best aggregate for a head, which must verify.
    fn holds_for(&self, id: u32, head: u8) -> Vec<u16> {
        let best =
            self.nodes[id as usize].core.best(Slot(0), 0).into_iter().find(|best| best.value == value(head));
        best.map_or_else(Vec::new, |best| {
            assert_eq!(best.point.to_bytes(), sign(&best.value, &best.seats).to_bytes());
            best.seats.iter().map(u16::from).collect()
        })
    }

    fn holds(&self, id: u32) -> Vec<u16> {
        self.holds_for(id, 0)
    }

    fn outputs(&self, id: u32, counts: impl Fn(&Output<Signature>) -> bool) -> usize {
        self.nodes[id as usize].outputs.iter().filter(|output| counts(output)).count()
    }

    fn events(&self, id: u32, counts: impl Fn(&Event) -> bool) -> usize {
        self.outputs(id, |output| matches!(output, Output::Event(event) if counts(event)))
    }

    fn checks(&self, id: u32) -> usize {
        self.events(id, |event| matches!(event, Event::Checking { .. }))
    }

    fn forwards(&self, id: u32) -> usize {
        self.events(id, |event| matches!(event, Event::Forwarded { .. }))
    }

    fn bans(&self, id: u32) -> usize {
        self.outputs(id, |output| matches!(output, Output::Close(..)))
    }

    fn refusals(&self, id: u32, why: Refusal) -> usize {
        self.events(id, |event| matches!(event, Event::Refused { reason, .. } if *reason == why))
    }

    fn judged(&self, id: u32, how: Judgement) -> usize {
        self.outputs(id, |output| {
            let Output::Send(LOCAL, frame) = output else { return false };
            matches!(GossipOutput::from_frame(frame), GossipOutput::Judge(_, _, was) if was == how)
        })
    }
}
