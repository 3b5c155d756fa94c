//! Turns what the core tells into history, the ledger, notices, metrics and each slot's summary.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bls::Signature;
use protocol::wire::Frame;
use protocol::{
    Aggregate, Committee, CommitteeIndex, Event, Evidence, Form, Forward, Message, Origin, Peer, PeerHealth,
    PeerState, Receipt, ReceiptKind, Refusal, SlotView, Source, Strain, Ticket, Time, Value, Verdict,
};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;
use types::{Hash256, NodeId, Seats, Slot, ValidatorIndex};

use super::attendance::Attended;
use super::ending::{Ending, seats_of, validators, with_their_operators_others};
use super::own_votes::{OwnVotes, Submitted, millis_into};
use super::reach::{Estranged, Looks};
use super::shown::Shown;
use super::slots::other_nodes;
use crate::history::{Coverage, Ended, Held, Standing, Unchecked};
use crate::inquiry::closing::{Closing, Compared, Voters, union};
use crate::ledger::SlotEnd;
use crate::recent::{Counted, KeptForward, KeptVote};
use crate::report::{SlotSummary, TOLERATED_SKEW};
use crate::{Best, Equivocation, Handle, Split, health};

/// No promise has a vote reach every node that comes after this share of the slot.
const LAST_OWED: f64 = 0.75;
/// Bytes of its peers' originals that a node writes down in a slot: 32,000 singles, which leaves most of the file to its clients.
const MOST_CARRIED: usize = 8 << 20;

#[derive(Default)]
struct Running {
    last_growth: Option<Time>,
    /// When each value became known. That is 0 if it was as the slot was prepared.
    values: FxHashMap<Hash256, Time>,
    /// Promise 2 counts a message once, however often it is pushed.
    forwards: FxHashSet<Forward>,
    /// Those of them that have been made in this turn.
    unwritten_forwards: Vec<Forward>,
    /// Whose votes peers have had for a value that was not known then.
    unchecked: BTreeMap<CommitteeIndex, Seats>,
    /// Those, and all others that roster peers have sent. A sum that partly overlaps another may never be counted.
    sent: BTreeMap<CommitteeIndex, Seats>,
    /// What `sent` was at the deadline, if more has come since.
    sent_in_time: Option<Voters>,
    /// Those that came in such a sum.
    crossed: BTreeMap<CommitteeIndex, Seats>,
    /// Own votes that a peer has shown that it counts, and guests' votes.
    spread: BTreeMap<CommitteeIndex, Seats>,
    /// Whether a peer has shown that it holds more, and not whose.
    is_behind: bool,
    shown: Shown,
    /// The guests' votes that were counted. A builder is given those only by a fellow that is cut off from the roster, and
    /// nothing tells it whether all of them have fitted the strangers' share.
    of_guests: Voters,
    /// Whether a batch was refused as an overlap, and so may yet be counted with no client waiting for it.
    had_overlap: bool,
    /// How many bytes of its peers' originals are written down.
    carried: usize,
    /// Whose originals an earlier life wrote down so. The core takes those for a client's.
    carried_on: Voters,
    /// Whose votes or memberships our signer and clients have given.
    entered: Voters,
    /// The unchecked under committees that a reorg has replaced, in which the seats were other validators'.
    unseated: FxHashSet<ValidatorIndex>,
    /// Whether it got the reorg's committees too late to be sure of their votes.
    began_anew_late: bool,
}

impl Running {
    fn unseat(&mut self, old: &SlotView) {
        self.unseated.extend(validators(old, &std::mem::take(&mut self.unchecked)));
        self.sent.clear();
        self.crossed.clear();
        self.spread.clear();
    }

    /// Whether a digest has shown votes that are neither `counted` nor were sent.
    fn was_shown_more(&self, view: &SlotView, counted: &[Aggregate<Signature>]) -> bool {
        let mut shared = self.sent.clone();
        self.spread.iter().for_each(|(committee, seats)| shared.entry(*committee).or_default().add(seats));
        !self.shown.is_within(view, &shared, &seats_in(counted))
    }

    /// The most that the votes for values that it did not know leave a node to claim. If they are over a third of all, it
    /// is likely on a fork of its own, where seats may be other validators' and it is not sent every vote.
    fn coverage(&self, counted: &Voters) -> Coverage {
        match count(&only_unchecked(&self.unchecked, counted)) {
            0 => Coverage::Complete,
            few if 2 * few <= count(counted) => Coverage::Partial,
            _ => Coverage::Unknown,
        }
    }

    /// Those who are in doubt at the slot's end.
    fn doubted(
        &self,
        view: &SlotView,
        counted: &BTreeMap<CommitteeIndex, Seats>,
    ) -> FxHashSet<ValidatorIndex> {
        let mut doubted = self.unseated.clone();
        if !doubted.is_empty() {
            validators(view, counted).for_each(|validator| _ = doubted.remove(&validator));
        }
        doubted.extend(validators(view, &only_unchecked(&self.unchecked, counted)));
        doubted
    }
}

pub(super) struct Publisher {
    handle: Handle,
    summaries: mpsc::Sender<SlotSummary>,
    running: BTreeMap<Slot, Running>,
    /// The slots that are being compared with peers.
    ending: BTreeMap<Slot, Ending>,
    pub(super) gives_receipts: bool,
    /// Bounded by the core's queues, since every ticket gets a verdict.
    awaiting_verdict: FxHashMap<Ticket, Submitted>,
    /// Peers' originals that have been counted in this turn.
    unwritten: Vec<Counted>,
    pub(super) own_votes: OwnVotes,
    pub(super) looks: Looks,
    pub(super) estranged: Estranged,
    /// Of the slot that ended last.
    pub(super) was_witnessed: bool,
    /// Whether two thirds of the roster or fewer were in reach in it.
    pub(super) lacked_quorum: bool,
    /// The signer's votes that came when their slot was not running, since the last summary.
    own_too_late: usize,
    /// Our validators that were found in two signers, since the last summary.
    shared_keys: BTreeSet<ValidatorIndex>,
}

impl Publisher {
    pub(super) fn new(handle: Handle, summaries: mpsc::Sender<SlotSummary>, gives_receipts: bool) -> Self {
        Self {
            handle,
            summaries,
            running: BTreeMap::new(),
            ending: BTreeMap::new(),
            gives_receipts,
            awaiting_verdict: FxHashMap::default(),
            unwritten: Vec::new(),
            own_votes: OwnVotes::default(),
            looks: Looks::default(),
            estranged: Estranged::default(),
            was_witnessed: false,
            lacked_quorum: false,
            own_too_late: 0,
            shared_keys: BTreeSet::new(),
        }
    }

    /// `views` are all that are held now, this slot's among them.
    pub(super) fn slot_prepared(&mut self, slot: Slot, views: Vec<Arc<SlotView>>) {
        self.running.retain(|running, _| views.iter().any(|view| view.slot == *running));
        self.running.entry(slot).or_default();
        self.handle.0.ledger.open(slot);
        self.handle.0.views.send_replace(views);
    }

    /// A slot that has just been prepared has these votes of our own, if a wrong clock had ended it.
    pub(super) fn goes_on_with(&mut self, slot: Slot, counted: &[Aggregate<Signature>]) {
        if !counted.is_empty() {
            self.handle.0.history.lock().reopen(slot);
            self.handle.0.ledger.reopen(slot);
            counted.iter().for_each(|it| self.own_votes.are_own(slot, it.committee, &it.seats));
        }
    }

    pub(super) fn submitted(
        &mut self,
        at: Time,
        ticket: Ticket,
        message: &Arc<Message>,
        origin: &Origin<Signature>,
    ) {
        self.handle.metrics().own_votes.inc_by(message.seats.len() as u64);
        self.entered(message.slot(), message.committee, &message.seats);
        let by_signer = matches!(origin, Origin::Signer { .. });
        let learnt = self.running.get(&message.slot()).and_then(|it| it.values.get(&message.value.root));
        let head_at = match origin {
            // A beacon chain's values are known before one of them is the head.
            Origin::Signer { asked_at, .. } if self.handle.beacon_chain().is_some() => *asked_at,
            _ => learnt.copied().unwrap_or(Time(0)),
        };
        self.awaiting_verdict.insert(ticket, Submitted { message: message.clone(), by_signer, at, head_at });
    }

    pub(super) fn learnt(&mut self, now: Time, slot: Slot, root: Hash256) {
        if let Some(running) = self.running.get_mut(&slot) {
            running.values.entry(root).or_insert(now);
        }
    }

    pub(super) fn awaits_verdicts(&self) -> bool {
        !self.awaiting_verdict.is_empty()
    }

    /// Gives the message, unless it was false.
    pub(super) fn verdict(&mut self, ticket: Ticket, verdict: &Verdict) -> Option<Arc<Message>> {
        let submitted = self.awaiting_verdict.remove(&ticket)?;
        let message = &submitted.message;
        if submitted.by_signer
            && !self.running.contains_key(&message.slot())
            && !self.ending.contains_key(&message.slot())
        {
            self.own_too_late += message.seats.len();
        }
        if let (Verdict::Overlap(_), Some(running)) = (verdict, self.running.get_mut(&message.slot())) {
            running.had_overlap = true;
        }
        let refused = match verdict {
            Verdict::Counted => None,
            Verdict::Overlap(seats) => Some((Refusal::Overlap, seats)),
            Verdict::Refused(why) => Some((*why, &message.seats)),
        };
        // A vote that was signed shows that its key is running, whether or not it could be counted.
        if refused.is_none_or(|(why, _)| !why.convicts()) {
            self.name_voters(message);
        }
        if let Some(view) = self.handle.view(message.slot()) {
            self.own_votes.judged(&self.handle.0.ledger, &view, &submitted, refused);
        }
        refused.is_none_or(|(why, _)| !why.convicts()).then(|| message.clone())
    }

    pub(super) fn receipt(&mut self, now: Time, receipt: &Receipt) {
        if let (ReceiptKind::Shown, Some(running)) = (receipt.kind, self.running.get_mut(&receipt.slot)) {
            running.spread.entry(receipt.committee).or_default().add(&receipt.seats);
        }
        self.confirmed(receipt.slot, (receipt.committee, &receipt.seats), (receipt.by, receipt.kind, now));
    }

    fn confirmed(&mut self, slot: Slot, votes: (CommitteeIndex, &Seats), word: (NodeId, ReceiptKind, Time)) {
        if let Some(view) = self.handle.view(slot).filter(|_| self.running.contains_key(&slot)) {
            self.own_votes.confirmed(&self.handle.0.ledger, &view, votes, word);
        }
    }

    pub(super) fn grew(&mut self, now: Time, slot: Slot, committee: CommitteeIndex) {
        if let Some(running) = self.running.get_mut(&slot) {
            running.last_growth = Some(now);
        }
        self.handle.0.grew(now, slot, committee);
    }

    pub(super) fn sent_unchecked(&mut self, slot: Slot, committee: CommitteeIndex, seats: &Seats) {
        if let Some(running) = self.running.get_mut(&slot) {
            running.unchecked.entry(committee).or_default().add(seats);
            running.sent.entry(committee).or_default().add(seats);
        }
    }

    pub(super) fn crossed(&mut self, slot: Slot, committee: CommitteeIndex, seats: &Seats) {
        if let Some(running) = self.running.get_mut(&slot) {
            running.crossed.entry(committee).or_default().add(seats);
        }
    }

    /// Notes a message for those who ask who has voted.
    fn name_voters(&mut self, message: &Message) {
        if let Some(view) = self.handle.view(message.slot()) {
            self.handle
                .0
                .witness
                .lock()
                .note(view.slot, validators(&view, [(&message.committee, &message.seats)]));
        }
    }

    /// Only the grid, whose core gives receipts, has digests.
    pub(super) fn is_builder_in(&self, view: &SlotView) -> bool {
        self.gives_receipts && self.handle.node_id().is_none_or(|us| view.topology().row_of(us).is_none())
    }

    fn has_resumed(&self, view: &SlotView) -> bool {
        self.gives_receipts && *self.handle.0.resumed.lock() == Some(view.slot)
    }

    /// Whether the core's word on what peers have shown will not do for this slot.
    pub(super) fn reads_digests_in(&self, view: &SlotView, is_catching_up: bool) -> bool {
        self.is_builder_in(view) || (self.gives_receipts && is_catching_up)
    }

    pub(super) fn read_digests(&mut self, now: Time, frame: &[u8]) {
        if let Ok(frame) = Frame::decode(frame)
            && let Some(running) = self.running.get_mut(&frame.slot)
        {
            running.shown.note(&frame, now);
        }
    }

    /// Whether a resumed slot that is ending has every vote that peers have shown, in what is `counted` or in what an
    /// earlier life has served. It is enough to have been sent those that overlap its own in part, since no wait adds them.
    pub(super) fn holds_all_shown(&self, view: &SlotView, counted: &[Aggregate<Signature>]) -> bool {
        self.running.get(&view.slot).filter(|_| self.has_resumed(view)).is_some_and(|running| {
            let addable = only_unchecked(&running.sent, &running.crossed);
            Unchecked::new(view, &addable, counted).are_all_in(&self.handle.earlier(view.slot))
                && running.shown.is_fresh(view)
                && !running.was_shown_more(view, counted)
        })
    }

    /// Whether a slot lacks votes that peers have shown. The core goes by their number, so votes that only this node has
    /// can make it ready without as many of theirs.
    pub(super) fn lacks_some_shown(
        &self,
        view: &SlotView,
        counted: impl FnOnce() -> Vec<Aggregate<Signature>>,
    ) -> bool {
        self.running.get(&view.slot).is_some_and(|running| running.was_shown_more(view, &counted()))
    }

    pub(super) fn strain(&self, mut strain: Strain) {
        let (metrics, mut shown) = (self.handle.metrics(), self.handle.0.strain.lock());
        metrics.own_lag.set(strain.own_lag.as_secs_f64());
        metrics.network_lag.set(strain.network_lag.as_secs_f64());
        metrics.shunned_peers.set(strain.shunned.len() as i64);
        strain.shunned.sort_unstable();
        *shown = strain;
    }

    pub(super) fn fell_behind(&mut self, slot: Slot) {
        self.running.entry(slot).and_modify(|running| running.is_behind = true);
    }

    /// The slot is about to begin anew with other committees than those of this view.
    pub(super) fn reshuffled(&mut self, old: &SlotView) {
        if let Some(running) = self.running.get_mut(&old.slot) {
            running.unseat(old);
            running.began_anew_late = old.at(LAST_OWED) < self.handle.now();
        }
    }

    /// Of these committees of a running slot, whose aggregates are `counted`. It may need `all` the slot's aggregates.
    pub(super) fn unchecked(
        &self,
        slot: Slot,
        committees: &[CommitteeIndex],
        counted: &[Aggregate<Signature>],
        all: impl FnOnce(&SlotView) -> Vec<Aggregate<Signature>>,
    ) -> Unchecked {
        let Some((running, view)) = self.running.get(&slot).zip(self.handle.view(slot)) else {
            return Unchecked::default();
        };
        // From the deadline on, it should have counted all that peers had sent by then.
        let mut overdue = Voters::new();
        if view.two_thirds() <= self.handle.now() {
            overdue.clone_from(running.sent_in_time.as_ref().unwrap_or(&running.sent));
            overdue.retain(|index, _| committees.contains(index));
        }
        let is_behind = count(&only_unchecked(&overdue, &seats_in(counted))) > 0;
        let voted = if running.unchecked.is_empty() { Voters::new() } else { seats_in(&all(&view)) };
        let coverage =
            running.coverage(&voted).min(if is_behind { Coverage::Partial } else { Coverage::Complete });
        Unchecked::new(&view, running.sent.iter().filter(|(index, _)| committees.contains(index)), counted)
            .leaving(coverage)
    }

    pub(super) fn split(&self, committee: CommitteeIndex, value: Arc<Value>, seats: Seats) {
        let view = self.handle.view(value.data.slot);
        let Some(members) = view.as_ref().and_then(|view| view.committee(committee)) else { return };
        let validators = seats.iter().map(|seat| members.validator(seat)).collect();
        let _ = self.handle.0.splits.send(Split { committee, value, validators });
    }

    pub(super) fn entered(&mut self, slot: Slot, committee: CommitteeIndex, seats: &Seats) {
        if let Some(running) = self.running.get_mut(&slot) {
            running.entered.entry(committee).or_default().add(seats);
        }
    }

    pub(super) fn has_any_entered(&self, slot: Slot) -> bool {
        self.running.get(&slot).is_some_and(|running| !running.entered.is_empty())
    }

    pub(super) fn carries_on(&mut self, message: &Message) {
        if let Some(running) = self.running.get_mut(&message.slot()) {
            running.carried_on.entry(message.committee).or_default().add(&message.seats);
        }
    }

    /// Keys whose votes it only carries on do not vote through this node.
    pub(super) fn shared_keys(&mut self, mut shared: Vec<ValidatorIndex>) {
        let (mut carried, mut own) = (FxHashSet::default(), FxHashSet::default());
        if self.running.values().any(|it| !it.carried_on.is_empty()) {
            for (slot, running) in &self.running {
                let Some(view) = self.handle.view(*slot) else { continue };
                carried.extend(validators(&view, &running.carried_on));
                own.extend(validators(&view, &running.entered));
            }
        }
        shared.retain(|it| own.contains(it) || !carried.contains(it));
        if !shared.is_empty() {
            self.shared_keys.extend(&shared);
            let _ = self.handle.0.shared_keys.send(shared);
        }
    }

    pub(super) fn evidence(&self, evidence: &Evidence) {
        self.handle.metrics().equivocations.inc();
        let view = self.handle.view(evidence.first.slot());
        if let Some(equivocation) = view.and_then(|view| Equivocation::new(&view, evidence)) {
            self.handle.0.keep_evidence(equivocation);
        }
    }

    pub(super) fn event(&mut self, now: Time, event: &Event) {
        // A peer's sum may come while our own copy is being checked, and then adds nothing.
        if let Event::Arrived { from: Source::Peer(Peer::Node(by)), message }
        | Event::Accepted { from: Source::Peer(Peer::Node(by)), message, .. } = event
        {
            self.confirmed(
                message.slot(),
                (message.committee, &message.seats),
                (*by, ReceiptKind::Shown, now),
            );
        }
        if let Event::Accepted { from: Source::Peer(Peer::Guest(_)), message, .. } = event
            && let Some(running) = self.running.get_mut(&message.slot())
        {
            // A guest sends to several mergers, and we get no receipt. A resumed slot takes no such chance.
            if *self.handle.0.resumed.lock() != Some(message.slot()) {
                running.spread.entry(message.committee).or_default().add(&message.seats);
            }
            running.of_guests.entry(message.committee).or_default().add(&message.seats);
            self.own_votes.came_from_a_guest(message);
            self.name_voters(message);
        }
        // It may not reach every node, and the one through which it entered may be gone by the time that they ask.
        if let Event::Accepted { from: Source::Peer(Peer::Node(_)), message, answer: false } = event
            && self.handle.view(message.slot()).is_some_and(|view| now > view.at(LAST_OWED))
        {
            self.name_voters(message);
        }
        self.keep_piece(event);
        self.keep_carried(event);
        if let Event::Arrived { from: Source::Peer(Peer::Node(_)), message } = event
            && let Some(running) = self.running.get_mut(&message.slot())
        {
            if running.sent_in_time.is_none()
                && self.handle.chain().spec().aggregates_due(message.slot()) < now.since(Time(0))
            {
                running.sent_in_time = Some(running.sent.clone());
            }
            running.sent.entry(message.committee).or_default().add(&message.seats);
        }
        let metrics = self.handle.metrics();
        if let Event::Refused {
            from: Source::Peer(Peer::Node(node)), reason: Refusal::OtherCommittees, ..
        } = event
        {
            metrics.traffic.estranged.lock().insert(*node);
        }
        if let Event::Forwarded { message, .. } = event
            && let Some(running) = self.running.get_mut(&message.slot())
            && running.forwards.insert(Forward::from(&**message))
        {
            running.unwritten_forwards.push(Forward::from(&**message));
            metrics.forwards.inc();
        }
        match *event {
            Event::Accepted { .. } => metrics.accepted.inc(),
            Event::Forwarded { .. } => metrics.pushes.inc(),
            Event::Asked { .. } => metrics.asks.inc(),
            Event::Answered { .. } => metrics.answers.inc(),
            Event::Banned { .. } => metrics.bans.inc(),
            Event::Refused { reason, .. } => metrics.refused(reason).inc(),
            _ => 0,
        };
    }

    /// Writes down a client's message that the core has checked only after its reply, and by which another may now fit.
    fn keep_piece(&self, event: &Event) {
        let had_overlap = |slot| self.running.get(&slot).is_some_and(|running| running.had_overlap);
        let is_alone =
            |slot| self.handle.view(slot).is_some_and(|it| other_nodes(&it, self.handle.node_id()) == 0);
        let message = match event {
            // No peer could give it back to the next life, which may serve this slot as final.
            Event::Accepted { from: Source::Peer(Peer::Guest(_)), message, .. }
                if is_alone(message.slot()) =>
            {
                message
            }
            Event::Kept { from: Source::Api, message } => message,
            Event::Accepted { from: Source::Api, message, .. }
                if message.form != Form::Single && had_overlap(message.slot()) =>
            {
                message
            }
            _ => return,
        };
        if let Some(view) = self.handle.view(message.slot()) {
            self.handle.recent().note_checked((view, message.clone()));
        }
    }

    /// Writes down a peer's original, since that peer may be gone by the time that our next life could ask for it.
    fn keep_carried(&mut self, event: &Event) {
        if let Event::Accepted { from: Source::Peer(_), message, answer: false } = event
            && self.gives_receipts
            && message.form != Form::Merge
            && let Some(running) =
                self.running.get_mut(&message.slot()).filter(|it| it.carried < MOST_CARRIED)
            && let Some(view) = self.handle.view(message.slot())
        {
            running.carried += KeptVote::size_of(message);
            self.unwritten.push((view, message.clone()));
        }
    }

    /// Gives the disk those, and the new forwards. No reader may be served their votes before that, and no peer sent them.
    pub(super) fn write_down(&mut self) {
        for (slot, running) in self.running.iter_mut().filter(|(_, it)| !it.unwritten_forwards.is_empty()) {
            let new = std::mem::take(&mut running.unwritten_forwards);
            if let Some(view) = self.handle.view(*slot) {
                self.handle
                    .recent()
                    .note_forwards(*slot, new.iter().map(|it| KeptForward::new(&view, it)).collect());
            }
        }
        self.handle.recent().note_carried(std::mem::take(&mut self.unwritten));
    }

    /// All who have a duty. Beside a beacon chain, only those who have an operator on the roster or voted all the same.
    fn expected_voters(&self, view: &SlotView, voted: &BTreeMap<CommitteeIndex, Seats>) -> usize {
        let expected = |(committee, index): (&Committee, CommitteeIndex)| {
            if self.handle.beacon_chain().is_none() {
                return committee.size();
            }
            let has_voted = |seat| voted.get(&index).is_some_and(|seats| seats.contains(seat));
            committee
                .all()
                .iter()
                .filter(|seat| committee.operator(*seat).is_some() || has_voted(*seat))
                .count()
        };
        view.committees.iter().zip(0..).map(expected).sum()
    }

    /// Gives out the final aggregates. If the node may have witnessed the slot, all else waits until it is [compared](Self::compared).
    pub(super) fn slot_over(
        &mut self,
        now: Time,
        view: &Arc<SlotView>,
        aggregates: Vec<Aggregate<Signature>>,
        attended: Attended,
        peers: &[PeerHealth],
        closing: &mut Closing,
    ) {
        let running = self.running.remove(&view.slot).unwrap_or_default();
        let last_growth = running.last_growth;
        let voted = seats_in(&aggregates);
        let doubted = running.doubted(view, &voted);
        self.handle.0.witness.lock().note(view.slot, doubted.iter().copied());
        self.handle.0.history.lock().doubts.ended(view.slot, validators(view, &voted), doubted.into_iter());
        let (mut coverage, mut elsewhere) = (running.coverage(&voted), running.sent.clone());
        if self.is_builder_in(view) && !running.of_guests.is_empty() {
            coverage = coverage.min(Coverage::Partial);
            elsewhere = union(elsewhere, &with_their_operators_others(view, &running.of_guests));
        }
        let unchecked = Unchecked::new(view, &elsewhere, &aggregates);
        let aggregates = Best::all(view, aggregates);

        let metrics = self.handle.metrics();
        let possible_peers = other_nodes(view, self.handle.node_id());
        let roster_peers =
            |state| peers.iter().filter(|it| matches!(it.peer, Peer::Node(_)) && it.state == state).count();
        let head = self.handle.chain().feed().head(view.slot);
        let expects_receipts = self.gives_receipts && possible_peers > 0;
        // A node that hears its peers learns little unless they hear it too, and are in the same part of the slot.
        let was_answered = !expects_receipts || roster_peers(PeerState::Answering) > 0;
        let is_in_step = health::out_of_step(&self.handle).is_none();
        let reach = self.looks.ended(view, self.handle.node_id(), &voted, peers);
        let (has_quorum, unheard) = (reach.has_quorum(1.0), reach.unheard.clone());
        self.estranged.ended(view, std::mem::take(&mut *metrics.traffic.estranged.lock()), peers);
        let had_the_head = head.is_some() && coverage != Coverage::Unknown;
        let is_starved = expects_receipts
            && self.is_builder_in(view)
            && (!running.shown.is_fresh(view) || !running.shown.is_within(view, &voted, &running.sent));
        let was_served = was_answered && has_quorum && !running.is_behind && !is_starved;
        let lacked_committees = running.began_anew_late
            || self.handle.beacon_chain().is_some_and(|chain| chain.may_be_reshuffled(view.slot));
        let is_witnessed =
            attended.is_witnessed && had_the_head && !lacked_committees && is_in_step && was_served;
        self.lacked_quorum = !has_quorum;
        if !has_quorum {
            // Most of the roster may lack these votes, and the node that took them may lose its records.
            self.handle.0.witness.lock().note(view.slot, validators(view, &voted));
        }
        let standing = match attended.is_final {
            true if is_witnessed => Standing::Comparing,
            true => Standing::Final,
            false => Standing::Missed,
        };
        let estranged = self.estranged.first();
        let mut held = Held { unheard, estranged, unchecked, ..Held::new(aggregates.clone(), standing) };
        let committees = self.handle.digest_of(view.slot);
        let reconciled = self.handle.0.history.lock().reconcile(view.slot, committees, &mut held);
        let is_witnessed = is_witnessed && held.standing == Standing::Comparing;
        // Under a clock that is ahead the slot is still to come, and the next life may be down for it.
        let may_be_to_come = aggregates.is_empty() && !(is_in_step && head.is_some());
        let mut mark = None;
        if let Some(ended) = reconciled {
            self.handle.recent().keep_slot(view.slot, ended);
        } else if attended.is_final && !may_be_to_come {
            mark = Some(Ended { aggregates: aggregates.clone(), committees, is_witnessed: true });
            let ended = Ended { aggregates: aggregates.clone(), committees, is_witnessed: false };
            self.handle.recent().keep_slot(view.slot, ended);
        } else {
            self.handle.recent().keep_partial(view.slot, committees, held.all());
        }
        // Peers and readers are told of all that it serves, whichever life has counted it.
        let served =
            union(seats_of(view, held.all().filter(|_| !Arc::ptr_eq(&held.aggregates, &aggregates))), &voted);
        // Only now, so that a reader of the result waits for that write.
        let aggregates = held.all().cloned().collect();
        self.handle.0.history.lock().record(view.slot, held);
        self.handle.tell_of_earlier(view.slot);
        let end = SlotEnd {
            votes: count(&served),
            voters: self.expected_voters(view, &served),
            last_vote_ms: last_growth.map(|at| millis_into(view, at)),
            third_ms: millis_into(view, view.third()),
            peers: roster_peers(PeerState::Answering),
            is_clock_skewed: metrics.clock_ahead().abs() > TOLERATED_SKEW.as_secs_f64(),
            was_stalled: now.since(view.end()) > view.length / 8,
            is_whole: attended.is_whole,
            is_witnessed,
            had_head: head.is_some(),
            lacked_committees,
            is_unjustified: head.is_some_and(|head| head.source.epoch < head.target.epoch.saturating_sub(1)),
            expects_receipts,
        };
        self.own_votes.slot_over(&self.handle.0.ledger, view);
        self.own_votes.forget_up_to(view.slot);
        *self.handle.0.last_peers.lock() = peers.to_vec();
        metrics.silent_peers.set(roster_peers(PeerState::Silent) as i64);
        let summary = SlotSummary {
            slot: view.slot,
            votes: end.votes,
            voters: end.voters,
            last_growth: last_growth.map(|at| at.since(view.start)),
            own_votes_left_out: None,
            missed: None,
            shared_keys: std::mem::take(&mut self.shared_keys),
            possible_peers,
            whole: end.is_whole,
        };
        let (lacking, asked) = (only_unchecked(&elsewhere, &voted), reach.peers.clone());
        let returned = reach.returned.clone();
        let ending = Ending { view: view.clone(), aggregates, lacking, coverage, reach, end, mark, summary };
        self.ending.insert(view.slot, ending);
        let voted_for = self.handle.chain().feed().first_head(view.slot).map(|it| Value::new(it).root);
        let roots = Vec::from_iter(voted_for.into_iter().chain(running.values.keys().copied()));
        closing.ended(view, &union(served, &running.unchecked), &roots);
        if is_witnessed && expects_receipts {
            closing.compare(view, self.handle.node_id(), asked);
            closing.compare_also(returned);
            if self.handle.node_id().is_none() {
                closing.compare_untried(&self.handle.0.last_peers.lock());
            }
        } else {
            self.stop_comparing(closing);
            self.compared(view.slot, Compared::default());
        }
    }

    /// Those that it counts on, of a slot that is being compared.
    pub(super) fn counted_on(&self, slot: Slot) -> Option<&[NodeId]> {
        Some(&self.ending.get(&slot)?.reach.counted)
    }

    /// Goes by the answers so far.
    pub(super) fn stop_comparing(&mut self, closing: &mut Closing) {
        while let Some((slot, compared)) = closing.give_up() {
            self.compared(slot, compared);
        }
    }

    pub(super) fn compared(&mut self, slot: Slot, compared: Compared) {
        let Some(ending) = self.ending.remove(&slot) else { return };
        let summary;
        (self.was_witnessed, summary) =
            ending.settle(&self.handle, compared, std::mem::take(&mut self.own_too_late));
        // If the log is stuck, its lines are what is lost.
        let _ = self.summaries.try_send(summary);
    }
}

fn count(voters: &Voters) -> usize {
    voters.values().map(Seats::len).sum()
}

pub(super) fn seats_in(aggregates: &[Aggregate<Signature>]) -> BTreeMap<CommitteeIndex, Seats> {
    let mut seats = BTreeMap::<_, Seats>::new();
    aggregates.iter().for_each(|it| seats.entry(it.committee).or_default().add(&it.seats));
    seats
}

/// A vote that came ahead of its value and was then counted leaves no doubt.
fn only_unchecked(
    unchecked: &BTreeMap<CommitteeIndex, Seats>,
    counted: &BTreeMap<CommitteeIndex, Seats>,
) -> BTreeMap<CommitteeIndex, Seats> {
    let left = |index, seats: &Seats| counted.get(index).map_or(seats.clone(), |it| seats.difference(it));
    unchecked.iter().map(|(index, seats)| (*index, left(index, seats))).collect()
}

#[cfg(test)]
mod tests {
    use protocol::wire::{Item, Mark};
    use protocol::{Homes, Shape, Topology};
    use types::{NodeId, Seat};

    use super::*;

    fn of_first_committee(seats: std::ops::Range<u16>) -> BTreeMap<CommitteeIndex, Seats> {
        BTreeMap::from([(0, Seats::from(Seat(seats.start)..Seat(seats.end)))])
    }

    fn one_committee_of(size: u32) -> SlotView {
        let topology = Topology::new([(NodeId(0), None::<&str>)], Shape { row_size: 4, mergers: 2 });
        let members = Vec::from_iter(ValidatorIndex::all(size));
        let homes = Homes::new(topology.into(), vec![None; members.len()]);
        SlotView::new(Slot(0), Time(0), std::time::Duration::from_secs(4), homes.into(), [&members])
    }

    #[test]
    fn seats_that_a_reorg_has_taken_away_are_nobodys() {
        let topology = Topology::new([(NodeId(0), None::<&str>)], Shape { row_size: 4, mergers: 2 });
        let members = Vec::from_iter(ValidatorIndex::all(7));
        let homes = Homes::new(topology.into(), vec![Some(NodeId(0)); 7].into_iter().collect());
        let view =
            SlotView::new(Slot(0), Time(0), std::time::Duration::from_secs(4), homes.into(), [&members]);
        assert!(validators(&view, &of_first_committee(0..8)).eq(members));
    }

    #[test]
    fn a_peers_sum_that_comes_while_our_own_copy_is_being_checked_is_a_receipt() {
        let view = one_committee_of(2);
        let (_folder, node) = Handle::idle();
        let mut publisher = Publisher::new(node.clone(), mpsc::channel(1).0, true);
        publisher.slot_prepared(Slot(0), vec![view.into()]);
        let (value, seats) = (Value::new(Default::default()), Seats::one(Seat(0)));
        let message =
            Arc::new(Message { committee: 0, value, seats, signature: [7; 96], form: Form::Single });
        publisher.submitted(Time(0), 0, &message, &Origin::Api);
        publisher.event(Time(1), &Event::Arrived { from: Source::Peer(Peer::Node(NodeId(1))), message });
        publisher.verdict(0, &Verdict::Counted);
        assert!(node.0.ledger.are_confirmed(Slot(0), ValidatorIndex::all(1)));
    }

    #[test]
    fn keys_whose_votes_are_only_carried_on_raise_no_alarm() {
        let (_folder, node) = Handle::idle();
        let (mut publisher, mut told) =
            (Publisher::new(node.clone(), mpsc::channel(1).0, true), node.shared_keys());
        publisher.slot_prepared(Slot(0), vec![one_committee_of(3).into()]);
        let [foreign, own] = [0, 1].map(|seat| {
            let (value, seats) = (Value::new(Default::default()), Seats::one(Seat(seat)));
            Arc::new(Message { committee: 0, value, seats, signature: [7; 96], form: Form::Single })
        });
        publisher.submitted(Time(0), 0, &own, &Origin::Api);
        [foreign, own].iter().for_each(|it| publisher.carries_on(it));
        publisher.shared_keys(vec![ValidatorIndex(0)]);
        publisher.shared_keys(ValidatorIndex::all(2).collect());
        assert_eq!(told.try_recv().unwrap(), [ValidatorIndex(1)]);
        assert_eq!(publisher.shared_keys, BTreeSet::from([ValidatorIndex(1)]));
    }

    #[test]
    fn a_merger_names_the_votes_that_are_pushed_to_it_too_late_to_reach_everyone() {
        let (view, (_folder, node)) = (Arc::new(one_committee_of(3)), Handle::idle());
        let mut publisher = Publisher::new(node.clone(), mpsc::channel(1).0, true);
        publisher.slot_prepared(Slot(0), vec![view.clone()]);
        for (seat, share, answer) in [(0, 0.7, false), (1, 0.9, false), (2, 0.9, true)] {
            let (value, seats) = (Value::new(Default::default()), Seats::one(Seat(seat)));
            let message =
                Arc::new(Message { committee: 0, value, seats, signature: [7; 96], form: Form::Single });
            let from = Source::Peer(Peer::Node(NodeId(1)));
            publisher.event(view.at(share), &Event::Accepted { from, message, answer });
        }
        let (question, later) =
            (crate::inquiry::Question { slot: Slot(0), from: 0 }, node.chain().spec().slot_start(Slot(1)));
        let answer = node.0.witness.lock().answer(question, (later, later), None);
        assert_eq!(answer.unwrap().validators, [1..=1]);
    }

    /// Whether a node that has resumed a slot with seats 3 and 4 may serve it, if a peer's digest shows so many votes,
    /// and it was sent those sums. The core has found that the first `crossing` of them cannot be added.
    fn has_caught_up(shown: u16, sums: &[(u16, u16)], crossing: usize) -> bool {
        let view = one_committee_of(8);
        let (_folder, node) = Handle::idle();
        *node.0.resumed.lock() = Some(Slot(0));
        let mut publisher = Publisher::new(node, mpsc::channel(1).0, true);
        publisher.slot_prepared(Slot(0), Vec::new());
        let reply = Item::Digest(1 << 15, vec![Mark { count: shown, hash: 0 }]);
        publisher.read_digests(view.end(), &Frame { slot: Slot(0), items: vec![reply] }.encode());
        let value = Value::new(Default::default());
        for (nth, &(first, end)) in sums.iter().enumerate() {
            let (value, seats) = (value.clone(), Seats::from(Seat(first)..Seat(end)));
            if nth < crossing {
                publisher.crossed(Slot(0), 0, &seats);
            }
            let message =
                Arc::new(Message { committee: 0, value, seats, signature: [7; 96], form: Form::Merge });
            publisher.event(Time(1), &Event::Arrived { from: Source::Peer(Peer::Node(NodeId(1))), message });
        }
        let point = bls::SecretKey::interop(0).sign(&bls::Message::hash(value.root));
        let own = Aggregate { committee: 0, value, seats: Seats::from(Seat(3)..Seat(5)), point };
        publisher.holds_all_shown(&view, &[own])
    }

    #[test]
    fn new_votes_of_its_own_hide_none_that_a_node_lacks_while_it_catches_up() {
        let (view, (_folder, node)) = (one_committee_of(8), Handle::idle());
        let mut publisher = Publisher::new(node, mpsc::channel(1).0, true);
        publisher.slot_prepared(Slot(0), Vec::new());
        let reply = Item::Digest(1 << 15, vec![Mark { count: 2, hash: 0 }]);
        publisher.read_digests(view.third(), &Frame { slot: Slot(0), items: vec![reply] }.encode());
        let (value, seats) = (Value::new(Default::default()), Seats::from(Seat(0)..Seat(2)));
        let point = bls::SecretKey::interop(0).sign(&bls::Message::hash(value.root));
        let own =
            Aggregate { committee: 0, value: value.clone(), seats: Seats::from(Seat(3)..Seat(6)), point };
        assert!(publisher.lacks_some_shown(&view, || vec![own.clone()]));
        let message = Arc::new(Message { committee: 0, value, seats, signature: [7; 96], form: Form::Merge });
        publisher.event(view.third(), &Event::Arrived { from: Source::Peer(Peer::Node(NodeId(1))), message });
        assert!(!publisher.lacks_some_shown(&view, || vec![own]));
    }

    #[test]
    fn a_resumed_slot_is_excused_a_rival_but_not_for_being_behind() {
        assert!(has_caught_up(2, &[(3, 5)], 0) && has_caught_up(4, &[(0, 4)], 1));
        assert!(!has_caught_up(2, &[], 0), "its own votes, which no peer has, hide as many of theirs");
        assert!(!has_caught_up(8, &[], 0), "it was sent none of the votes that a digest shows");
        assert!(!has_caught_up(8, &[(0, 8)], 0), "it has not checked a sum that holds all of its own");
        assert!(!has_caught_up(4, &[(0, 3), (3, 4)], 0), "only together do these look like a rival");
        assert!(!has_caught_up(7, &[(0, 4), (5, 8)], 1), "beside the rival, it has not checked a sum");
        assert!(!has_caught_up(7, &[(0, 4)], 1), "a digest shows more than the rival");
    }

    #[test]
    fn forwards_that_share_a_signature_are_counted_apart() {
        let (_folder, node) = Handle::idle();
        let mut publisher = Publisher::new(node.clone(), mpsc::channel(1).0, true);
        publisher.slot_prepared(Slot(0), Vec::new());
        for seat in [0, 1, 1] {
            let (value, seats) = (Value::new(Default::default()), Seats::one(Seat(seat)));
            let message = Message { committee: 0, value, seats, signature: [7; 96], form: Form::Single };
            publisher.event(Time(0), &Event::Forwarded { to: Vec::new(), message: message.into() });
        }
        assert_eq!(node.metrics().forwards.get(), 2);
    }

    #[test]
    fn a_reorg_leaves_the_doubt_with_those_who_had_the_seats_before_it() {
        let topology = Topology::new([(NodeId(0), None::<&str>)], Shape { row_size: 4, mergers: 2 });
        let homes = Arc::new(Homes::new(topology.into(), vec![None; 16]));
        let [old, new] = [0..8, 2..10].map(|members| {
            let members = Vec::from_iter(members.map(ValidatorIndex));
            SlotView::new(Slot(0), Time(0), std::time::Duration::from_secs(4), homes.clone(), [members])
        });
        let mut running = Running { unchecked: of_first_committee(0..3), ..Running::default() };
        running.unseat(&old);
        // Validator 2 is counted under the new committees.
        let doubted = running.doubted(&new, &of_first_committee(0..1));
        assert_eq!(doubted, [0, 1].map(ValidatorIndex).into_iter().collect());
    }

    #[test]
    fn a_vote_that_was_counted_after_all_is_not_unchecked() {
        assert_eq!(
            only_unchecked(&of_first_committee(0..8), &of_first_committee(0..5)),
            of_first_committee(5..8)
        );
    }
}
