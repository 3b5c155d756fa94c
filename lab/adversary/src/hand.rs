//! What an attack has at hand: the slot, the conspiracy's keys, and its victims.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use protocol::wire::{Frame, Item};
use protocol::{
    BatchProof, Committee, CommitteeIndex, Form, Message, Output, Peer, Point, SignatureBytes, SlotView,
    Strategy, Time, Value,
};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use scenario::AttackWindow;
use types::{NodeId, Seat, Seats, Slot};

use super::knowledge::{Knowledge, KnownSlot};
use super::{Keys, Log, Signable};
use crate::conspiracy::Conspiracy;

/// An attack dwells on a few duties a slot: those that its node merges, where it has the most power, and others.
const MERGED_DUTIES: usize = 4;
const OTHER_DUTIES: usize = 2;

/// One attacking identity.
pub(super) struct Agent<P> {
    pub(super) conspiracy: Arc<Conspiracy>,
    /// The hostile node, which for a sybil is only its host.
    pub(super) node: NodeId,
    pub(super) is_sybil: bool,
    pub(super) keys: Box<dyn Keys<P>>,
    pub(super) rng: ChaCha8Rng,
    pub(super) log: Log,
    pub(super) outbox: VecDeque<Output<P>>,
    /// When each node was last dialled.
    pub(super) dialled: BTreeMap<NodeId, Time>,
}

/// What one attack remembers of one slot, whatever its kind.
#[derive(Default)]
pub(super) struct Memory {
    duties: Vec<CommitteeIndex>,
    colluders: BTreeMap<CommitteeIndex, Arc<[Seat]>>,
    /// The linked targets, as of this version of the links.
    victims: (u64, Vec<Peer>),
    /// Merges that were offered, to be sent when they are asked for.
    pub(super) bait: BTreeMap<(Peer, CommitteeIndex), Message>,
    /// Who has asked for votes, and so will look at merges for a while.
    pub(super) askers: BTreeSet<(CommitteeIndex, Peer)>,
    /// A colluder that the aggregators' lottery drew, with its ticket.
    pub(super) aggregators: BTreeMap<CommitteeIndex, Option<(Seat, SignatureBytes)>>,
}

pub(super) struct Hand<'a, P> {
    pub(super) agent: &'a mut Agent<P>,
    pub(super) memory: &'a mut Memory,
    pub(super) knowledge: &'a Knowledge,
    /// The node's honest core.
    pub(super) core: &'a dyn Strategy<P>,
    pub(super) slot: &'a KnownSlot,
    pub(super) window: &'a AttackWindow,
    pub(super) now: Time,
}

impl<'a, P: Point> Hand<'a, P> {
    pub(super) fn view(&self) -> &'a SlotView {
        &self.slot.view
    }

    pub(super) fn committee(&self, committee: CommitteeIndex) -> &'a Committee {
        &self.view().committees[usize::from(committee)]
    }

    /// The value that the chain prefers.
    pub(super) fn value(&self) -> &'a Arc<Value> {
        &self.slot.values[0]
    }

    pub(super) fn rng(&mut self) -> &mut ChaCha8Rng {
        &mut self.agent.rng
    }

    /// A number below `choices`.
    pub(super) fn draw(&mut self, choices: usize) -> usize {
        self.rng().random_range(0..choices)
    }

    pub(super) fn count(&self, what: &'static str) {
        self.agent.log.count(self.window.kind, what);
    }

    /// Whether it needs no link to send. A made-up identity keeps to one victim at a time, as if it did.
    pub(super) fn reaches_anyone(&self) -> bool {
        !self.gossips() && !self.agent.is_sybil
    }

    /// Whether this identity is a rightful merger of the committee.
    pub(super) fn merges(&self, committee: CommitteeIndex) -> bool {
        !self.agent.is_sybil && self.view().topology().merges(self.agent.node, committee)
    }

    /// A duty to attack; none if the slot's committees are all empty.
    pub(super) fn duty(&mut self) -> Option<CommitteeIndex> {
        self.duties();
        self.memory.duties.choose(&mut self.agent.rng).copied()
    }

    /// All that it attacks in this slot.
    pub(super) fn duties(&mut self) -> &[CommitteeIndex] {
        if self.memory.duties.is_empty() {
            let all = (0..self.view().committees.len() as CommitteeIndex)
                .filter(|it| self.committee(*it).size() > 0);
            let (merged, others): (Vec<_>, Vec<_>) = all.partition(|committee| self.merges(*committee));
            let rng = &mut self.agent.rng;
            self.memory.duties.extend(merged.choose_multiple(rng, MERGED_DUTIES));
            self.memory.duties.extend(others.choose_multiple(rng, OTHER_DUTIES));
        }
        &self.memory.duties
    }

    /// Every committee once, in an order that all attackers agree on and that starts elsewhere in each slot.
    pub(super) fn committees_in_turn(&self) -> impl DoubleEndedIterator<Item = CommitteeIndex> + use<P> {
        let (slot, count) = (self.view().slot, self.view().committees.len() as u64);
        (0..count).map(move |nth| ((slot.0 + nth) % count) as CommitteeIndex)
    }

    /// The seats whose keys the conspiracy has: this node's own first, then those of its row, then the rest.
    pub(super) fn colluders(&mut self, committee: CommitteeIndex) -> Arc<[Seat]> {
        let (members, agent, hostile) = (self.committee(committee), &*self.agent, &self.window.nodes);
        let row = self.view().topology().row_of(agent.node);
        let find = || {
            let holder = |seat| agent.conspiracy.holder(members.validator(seat));
            let is_hostile =
                |seat: &Seat| holder(*seat).is_some_and(|node| hostile.binary_search(&node.0).is_ok());
            let mut seats: Vec<Seat> = members.all().iter().filter(is_hostile).collect();
            seats.sort_by_cached_key(|seat| {
                (holder(*seat) != Some(agent.node), Some(members.home(*seat)) != row)
            });
            seats.into()
        };
        self.memory.colluders.entry(committee).or_insert_with(find).clone()
    }

    /// Up to `most` colluders that share a home, and so can be batched.
    pub(super) fn colluders_in_one_home(&mut self, committee: CommitteeIndex, most: usize) -> Vec<Seat> {
        let (members, seats) = (self.committee(committee), self.colluders(committee));
        seats
            .iter()
            .copied()
            .filter(|seat| members.home(*seat) == members.home(seats[0]))
            .take(most)
            .collect()
    }

    pub(super) fn sign(&mut self, committee: CommitteeIndex, seats: &Seats, what: Signable<'_>) -> P {
        let validators: Vec<_> = seats.iter().map(|seat| self.committee(committee).validator(seat)).collect();
        self.agent.keys.sign(&validators, what)
    }

    /// The sum of these seats' votes for the preferred value.
    pub(super) fn votes(&mut self, committee: CommitteeIndex, seats: &Seats) -> P {
        self.sign(committee, seats, Signable::Vote(self.value()))
    }

    /// The sum of these seats' seals.
    pub(super) fn seals(&mut self, committee: CommitteeIndex, seats: &Seats, batcher: Seat) -> P {
        let (slot, batcher) = (self.view().slot, self.committee(committee).validator(batcher));
        self.sign(committee, seats, Signable::Seal { slot, committee, batcher })
    }

    /// A batch's proof, with these seals and the batcher's real word for `seats`.
    pub(super) fn proof(
        &mut self,
        committee: CommitteeIndex,
        seats: &Seats,
        batcher: Seat,
        seals: P,
    ) -> BatchProof {
        let word = self.sign(
            committee,
            &Seats::one(batcher),
            Signable::Membership { view: self.view(), committee, seats },
        );
        BatchProof { batcher, seal: seals.to_bytes(), batcher_signature: word.to_bytes() }
    }

    /// A message for the preferred value.
    pub(super) fn message(&self, committee: CommitteeIndex, seats: Seats, point: P, form: Form) -> Message {
        Message { committee, value: self.value().clone(), seats, signature: point.to_bytes(), form }
    }

    pub(super) fn is_target(&self, peer: Peer) -> bool {
        match (peer, &self.window.targets) {
            (Peer::Node(node), None) => {
                node != self.agent.node && self.window.nodes.binary_search(&node.0).is_err()
            }
            (Peer::Node(node), Some(targets)) => {
                node != self.agent.node && targets.binary_search(&node.0).is_ok()
            }
            (Peer::Guest(_), None) => true,
            // Builders are numbered after the roster, and known to their peers only as guests.
            (Peer::Guest(_), Some(targets)) => targets.last() >= Some(&self.agent.conspiracy.roster_size),
        }
    }

    /// The targets that it can send to.
    pub(super) fn victims(&mut self) -> &[Peer] {
        if self.reaches_anyone() {
            // Guests are known only once they have spoken.
            let guests = self.knowledge.links.range(Peer::Guest(0)..).copied();
            let version = guests.clone().count() as u64 + 1;
            if self.memory.victims.0 != version {
                let all = NodeId::all(self.agent.conspiracy.roster_size).map(Peer::Node).chain(guests);
                self.memory.victims = (version, all.filter(|peer| self.is_target(*peer)).collect());
            }
        } else if self.memory.victims.0 != self.knowledge.links_version {
            let victims = self.knowledge.links.iter().copied().filter(|peer| self.is_target(*peer)).collect();
            self.memory.victims = (self.knowledge.links_version, victims);
        }
        &self.memory.victims.1
    }

    /// One of them.
    pub(super) fn victim(&mut self) -> Option<Peer> {
        self.victims();
        self.memory.victims.1.choose(&mut self.agent.rng).copied()
    }

    /// A victim that has asked for votes of this committee.
    pub(super) fn asker(&mut self, committee: CommitteeIndex) -> Option<Peer> {
        let askers =
            self.memory.askers.range((committee, Peer::Node(NodeId(0)))..=(committee, Peer::Guest(u32::MAX)));
        askers
            .map(|(_, peer)| *peer)
            .filter(|peer| self.knowledge.links.contains(peer))
            .choose(&mut self.agent.rng)
    }

    pub(super) fn send(&mut self, to: Peer, slot: Slot, items: Vec<Item>) {
        self.send_bytes(to, Frame { slot, items }.encode());
    }

    pub(super) fn send_bytes(&mut self, to: Peer, bytes: Bytes) {
        self.agent.outbox.push_back(Output::Send(to, bytes));
    }
}
