//! Whom to ask and when.
//!
//! An inquiry asks all nodes in a *wave*, and then those that have not answered, up to five waves. That is a *round*.
//! Its replies are given out once all have answered, or at its end. They are kept, however many clients ask. A later
//! client may begin a few more rounds for the silent. A node can learn of a vote after it has answered: one that is late,
//! or that its clock had taken to be. So an answer goes stale, and the next client has its sender asked again.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chain::PeerId;
use net::{Quota, Rate};
use protocol::Peer;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use types::{NodeId, Slot, Spec};

use super::WIDEST_GAP;
use super::hosts::Hosts;
use super::replies::Replies;
use super::share::Room;
use super::wire::{Answer, Question};

/// With a tenth of all datagrams lost, one node in 4,000 is taken for silent.
const WAVES: u32 = 5;
/// How many of the nodes that have answered are to pass a repeated question on: as many as a row has mergers.
const RELAYS: usize = 2;
/// Between waves: this, or a tenth of a slot if that is less. A round outlasts the longest round trip that is promised.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// For all inquiries together: 4 Mbit/s, and half a second for 2,500 nodes.
const QUESTIONS: Rate = Rate { per_second: 5000, burst: 64 };

/// Answers are fresh for a pause, or this long for each of them if that is more: ten seconds for 2,500.
const FRESH_PER_ANSWER: Duration = Duration::from_millis(4);

/// What an inquiry is about.
#[derive(Clone, Debug)]
pub(crate) struct Subject {
    /// It covers this slot's epoch, up to the slot's end.
    pub(crate) slot: Slot,
    /// The roster in that epoch, in order.
    pub(crate) roster: Vec<NodeId>,
    /// Those of them that have no inbound port.
    pub(crate) behind_nat: BTreeSet<NodeId>,
    /// The nodes that had left it by then, or have since. One may still be an operator, and run as a guest.
    pub(crate) departed: FxHashMap<PeerId, NodeId>,
    /// Those that the owner says are stopped. They are asked all the same.
    pub(crate) stopped: Vec<NodeId>,
    /// The named guests that were [lately heard](super::Lately).
    pub(crate) awaited_guests: Vec<Peer>,
    /// How many validators there are.
    pub(crate) validators: u32,
}

/// A question to send.
pub(crate) struct Ask {
    pub(crate) to: Peer,
    pub(crate) question: Question,
    /// It goes through these as well.
    pub(crate) relays: Vec<NodeId>,
}

struct Inquiry {
    slot: Slot,
    validators: u32,
    behind_nat: BTreeSet<NodeId>,
    replies: Arc<Replies>,
    /// Those whose last page has not come.
    pending: BTreeSet<Peer>,
    /// Those of them that this round asks.
    in_round: BTreeSet<Peer>,
    /// When those that have answered were last asked.
    asked_at: Duration,
    /// Those that this wave has yet to ask.
    unasked: Vec<Peer>,
    waves_left: u32,
    rounds_left: u64,
    /// When the next wave begins, or the round ends.
    due: Duration,
    /// When the slot has ended by every clock that is right enough. A round's last wave waits for that.
    ended_for_all: Duration,
    /// When the silent may be asked again. `MAX` while they are.
    rests_until: Duration,
    /// Empty between rounds. Bounded by the API's connections.
    waiting: Vec<oneshot::Sender<Arc<Replies>>>,
}

impl Inquiry {
    fn question_for(&self, peer: Peer) -> Question {
        Question { slot: self.slot, from: self.replies.page_due_from(peer) }
    }

    fn end_round(&mut self, rests_until: Duration, hosts: &Hosts) {
        Arc::make_mut(&mut self.replies).round_ended(hosts);
        self.waiting.drain(..).for_each(|client| drop(client.send(self.replies.clone())));
        (self.unasked, self.waves_left, self.rests_until) =
            (Vec::new(), 0, self.rests_until.min(rests_until));
    }
}

/// Times are by a steady clock.
pub(crate) struct Asker {
    spec: Spec,
    hosts: Hosts,
    pause: Duration,
    rest: Duration,
    rounds: u64,
    room: usize,
    /// Oldest first.
    inquiries: VecDeque<Inquiry>,
    sent: Quota,
    /// When to look again for room in the node's share.
    held_up_until: Duration,
}

impl Asker {
    pub(crate) fn new(spec: &Spec, kept_slots: usize) -> Self {
        Self {
            spec: spec.clone(),
            hosts: Hosts::default(),
            pause: LONGEST_PAUSE.min(spec.slot_duration() / 10),
            rest: spec.slot_duration() / 2,
            // A watch asks about an epoch throughout the next.
            rounds: 2 + spec.slots_per_epoch,
            room: kept_slots + spec.slots_per_epoch as usize,
            inquiries: VecDeque::new(),
            sent: Quota::default(),
            held_up_until: Duration::ZERO,
        }
    }

    /// Gives `client` the replies, now or at a round's end. The slot has been over for `age`. A new inquiry asks these
    /// `guests` too, each with the id that it once had on the roster. Some may have joined that since.
    pub(crate) fn ask(
        &mut self,
        (now, age): (Duration, Duration),
        subject: Subject,
        guests: impl FnOnce() -> Vec<(Peer, Option<NodeId>)>,
        client: oneshot::Sender<Arc<Replies>>,
    ) {
        let Subject { slot, roster, behind_nat, stopped, awaited_guests, validators, .. } = subject;
        let Some(inquiry) = self.inquiries.iter_mut().rfind(|it| it.slot == slot) else {
            let guests = guests();
            let all = roster.iter().copied().map(Peer::Node).chain(guests.iter().map(|(peer, _)| *peer));
            let all = BTreeSet::from_iter(all.chain(awaited_guests.iter().copied()));
            let replies = Replies::new(&roster, stopped, &guests).awaiting(awaited_guests);
            // By then the others' clocks have ended the slot too, and the proofs of its last votes have come.
            let due = now + self.pause.saturating_sub(age);
            self.inquiries.push_back(Inquiry {
                slot,
                validators,
                behind_nat,
                replies: Arc::new(replies),
                pending: all.clone(),
                in_round: all,
                asked_at: due,
                unasked: Vec::new(),
                waves_left: WAVES,
                rounds_left: self.rounds - 1,
                due,
                ended_for_all: now + WIDEST_GAP.saturating_sub(age),
                rests_until: Duration::MAX,
                waiting: vec![client],
            });
            if self.inquiries.len() > self.room {
                self.inquiries.pop_front();
            }
            return;
        };
        if inquiry.waiting.is_empty() {
            inquiry.in_round.clear();
            if !inquiry.pending.is_empty() && inquiry.rounds_left > 0 && inquiry.rests_until <= now {
                (inquiry.in_round, inquiry.rounds_left) = (inquiry.pending.clone(), inquiry.rounds_left - 1);
                inquiry.rests_until = Duration::MAX;
            }
            let answered = inquiry.replies.answered();
            if inquiry.asked_at + self.pause.max(FRESH_PER_ANSWER * answered.len() as u32) <= now {
                // One that has since fallen silent is pending already, and its earlier answer stands.
                inquiry.in_round.extend(answered.filter(|peer| inquiry.pending.insert(*peer)));
                inquiry.asked_at = now;
            }
            if inquiry.in_round.is_empty() {
                return drop(client.send(inquiry.replies.clone()));
            }
            (inquiry.waves_left, inquiry.due) = (WAVES, now);
        }
        inquiry.waiting.retain(|client| !client.is_closed());
        inquiry.waiting.push(client);
    }

    pub(crate) fn awaits(&self, peer: Peer) -> bool {
        self.inquiries.iter().any(|it| it.pending.contains(&peer))
    }

    /// An answer counts after its round too.
    pub(crate) fn take(&mut self, peer: Peer, answer: &Answer) {
        let is_due =
            |it: &&mut Inquiry| it.pending.contains(&peer) && it.question_for(peer) == answer.question;
        let Some(inquiry) = self.inquiries.iter_mut().rfind(is_due) else { return };
        // A small roster's nodes are all waited for anyway.
        if let Peer::Node(node) = peer
            && inquiry.replies.is_large
        {
            let epoch = self.spec.epoch_of(inquiry.slot);
            self.hosts.note(node, epoch, &answer.validators, inquiry.validators);
        }
        if !Arc::make_mut(&mut inquiry.replies).take(peer, answer, inquiry.validators) {
            inquiry.unasked.push(peer);
        } else if inquiry.pending.remove(&peer)
            && inquiry.in_round.remove(&peer)
            && inquiry.in_round.is_empty()
        {
            inquiry.end_round(inquiry.due, &self.hosts);
        }
    }

    /// The next question to send now. The latest slot goes first, so that no reader of old ones holds up a watch.
    /// `called_by` gives the nodes that one behind NAT is likeliest to be calling.
    pub(crate) fn next_question(
        &mut self,
        now: Duration,
        room: Room,
        called_by: impl Fn(NodeId) -> Vec<NodeId>,
    ) -> Option<Ask> {
        for inquiry in self.inquiries.iter_mut().filter(|it| it.unasked.is_empty() && !it.waiting.is_empty())
        {
            match inquiry.waves_left.checked_sub(1) {
                _ if now < inquiry.due => {}
                Some(0) if now < inquiry.ended_for_all => inquiry.due = inquiry.ended_for_all,
                Some(left) => {
                    (inquiry.waves_left, inquiry.unasked) = (left, Vec::from_iter(inquiry.in_round.clone()))
                }
                None => inquiry.end_round(now + self.rest, &self.hosts),
            }
        }
        let inquiry =
            self.inquiries.iter_mut().filter(|it| !it.unasked.is_empty()).max_by_key(|it| it.slot)?;
        if room == Room::None {
            self.held_up_until = now + self.pause;
            return None;
        }
        if !self.sent.spend(QUESTIONS, 1, now) {
            return None;
        }
        let peer = inquiry.unasked.pop()?;
        inquiry.due = inquiry.due.max(now + self.pause);
        let mut relays = match peer {
            Peer::Node(node)
                if inquiry.waves_left < WAVES - 1
                    && (room == Room::Plenty || inquiry.behind_nat.contains(&node)) =>
            {
                called_by(node)
            }
            _ => Vec::new(),
        };
        relays.retain(|relay| !inquiry.pending.contains(&Peer::Node(*relay)));
        relays.truncate(RELAYS);
        self.sent.charge(QUESTIONS, relays.len() as u64, now);
        Some(Ask { to: peer, question: inquiry.question_for(peer), relays })
    }

    /// When to look for the next question.
    pub(crate) fn next_due(&self, now: Duration) -> Option<Duration> {
        let due = |it: &Inquiry| match it.unasked.is_empty() {
            true => (!it.waiting.is_empty()).then_some(it.due),
            // Half a burst at a time, so that the thread is not woken for each.
            false => Some(self.held_up_until.max(now + self.sent.wait(QUESTIONS, QUESTIONS.burst / 2, now))),
        };
        self.inquiries.iter().filter_map(due).min()
    }
}
