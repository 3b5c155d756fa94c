//! When the driver sends [proofs](super::proofs), and what it does with those that it is sent.

use std::sync::Arc;
use std::task::{Context, Poll};

use bls::Signature;
use futures::FutureExt;
use protocol::{Aggregate, CommitteeIndex, Input, Message, Peer, PeerState, SlotView, Source, Time};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;
use types::{NodeId, Seat, Seats, Slot, Spec, ValidatorIndex};

use super::Driver;
use super::proofs::{Outcome, Proof, QUEUED_PER_SENDER, encode, voters};
use crate::stopwatch::Stopwatch;

/// How many roster nodes are sent each proof. One that checks it tells all others.
const RECIPIENTS: usize = 3;
/// Beyond this only named guests' are taken, who are few.
const QUEUED: usize = 1024;
/// On other committees than ours, a validator may have its next seat here only in the next epoch.
const EPOCHS_KEPT: u64 = 2;

impl Driver {
    /// Waits until just after the deadline, which leaves word of them time to reach every node in the same slot.
    pub(super) fn prove_owed_votes(&mut self, now: Time) {
        let view = self.attendance.running().cloned();
        let due = view.as_ref().map(|view| view.two_thirds() + view.length / 14);
        if let Some(view) = view.filter(|_| self.proofs.due == due && due <= Some(now)) {
            self.prove_votes(&view, view.two_thirds(), now);
        }
        self.proofs.due = due.filter(|due| now < *due);
    }

    /// Sends our own votes that were submitted `by` then to those for whom we may be a stranger.
    pub(super) fn prove_votes(&mut self, view: &SlotView, by: Time, now: Time) {
        let publisher = &self.publisher;
        let lacks_quorum = publisher.lacked_quorum || !publisher.looks.are_few_silent();
        let unconfirmed = publisher.own_votes.unconfirmed(view.slot, by);
        let silent = publisher.looks.silent().clone();
        if !publisher.gives_receipts || (unconfirmed.is_empty() && !lacks_quorum && silent.is_empty()) {
            return;
        }
        let (us, peers) = (self.handle.node_id(), self.core.peers(now));
        let answers = |node: &NodeId| {
            peers.iter().any(|it| it.peer == Peer::Node(*node) && it.state == PeerState::Answering)
        };
        let mut nodes = view.topology().rows().concat();
        nodes.retain(|node| Some(*node) != us);
        nodes.shuffle(&mut rand::rng());
        let (answering, others): (Vec<_>, Vec<_>) = nodes.into_iter().partition(answers);
        // Those that do not answer may have a roster without us and without those who do, whatever these have shown.
        // With a quorum, those that were not tried are taken to be in reach.
        let is_unreached = |node: &&NodeId| lacks_quorum || answering.is_empty() || silent.contains(node);
        let unreached = Vec::from_iter(others.iter().filter(is_unreached).copied());
        if !unreached.is_empty() {
            self.send_proofs(view, self.publisher.own_votes.counted(view.slot, by), &unreached);
        }
        // The word of a roster node is taken as it is.
        if !answering.is_empty() && us.is_none_or(|us| view.topology().row_of(us).is_none()) {
            self.send_proofs(view, unconfirmed, &[answering, others].concat());
        }
    }

    /// To the first few of these nodes.
    fn send_proofs(&mut self, view: &SlotView, mut originals: Vec<Arc<Message>>, nodes: &[NodeId]) {
        originals.shuffle(&mut rand::rng());
        for proof in encode(view, &originals) {
            nodes.iter().take(RECIPIENTS).for_each(|node| self.transport.send_proof(*node, &proof));
        }
    }

    /// One is checked at a time, off this thread and the checker's, and senders take turns.
    pub(super) fn check_proofs(&mut self, cx: &mut Context<'_>) {
        while let Some((from, proof)) = self.transport.take_proof() {
            // A node of our roster is either heard, or known to run with another file.
            if matches!(from, Peer::Guest(_)) && (from.is_named_guest() || self.proofs.waiting.len() < QUEUED)
            {
                let _ = self.proofs.waiting.push(Source::Peer(from), proof, QUEUED_PER_SENDER);
            }
        }
        loop {
            if let Some((from, slot, check)) = &mut self.proofs.checking {
                let Poll::Ready(outcome) = check.poll_unpin(cx) else { return };
                let (from, slot) = (*from, *slot);
                self.proofs.checking = None;
                outcome.into_iter().for_each(|outcome| self.on_proof_checked(from, slot, outcome));
            }
            if self.proofs.waiting.is_empty() || self.proofs.poll_rested(cx).is_pending() {
                return;
            }
            let stopwatch = Stopwatch::start();
            if let Some((Source::Peer(from), proof)) = self.proofs.waiting.pop() {
                self.proofs.checking = self.begin_check(from, &proof);
            }
            self.proofs.spend(stopwatch.cpu_time());
        }
    }

    /// Anyone can repeat an old vote, so only those of the running slot and the last are looked at.
    fn begin_check(&self, from: Peer, proof: &[u8]) -> Option<(Peer, Slot, JoinHandle<Outcome>)> {
        let mut proof = Proof::decode(proof)?;
        let (slot, chain) = (proof.data.slot, self.handle.chain().clone());
        let counted = match self.attendance.running().filter(|view| view.slot == slot) {
            Some(view) => (view.clone(), self.counted_in(view)),
            None => self.proofs.last_ended.clone().filter(|(view, _)| view.slot == slot)?,
        };
        let registry = chain.feed().epoch(chain.spec().epoch_of(slot))?.registry;
        proof.new.retain(|validator| self.proofs.proven.get(validator).is_none_or(|it| *it < slot));
        let check = move || {
            let stopwatch = Stopwatch::start();
            Outcome { proven: proof.check(&counted, chain.spec(), &registry), work: stopwatch.cpu_time() }
        };
        Some((from, slot, tokio::task::spawn_blocking(check)))
    }

    fn on_proof_checked(&mut self, from: Peer, slot: Slot, Outcome { proven, work }: Outcome) {
        let stopwatch = Stopwatch::start();
        if proven.is_none() && from.is_stranger() {
            self.transport.charge(from, work);
        }
        let mut proven =
            FxHashMap::from_iter(proven.into_iter().flatten().map(|validator| (validator, slot)));
        // Its slot may have ended meanwhile, with these votes counted after all.
        if let Some((view, counted)) =
            self.proofs.last_ended.as_ref().filter(|it| it.0.slot >= slot && !proven.is_empty())
        {
            voters(view, counted).for_each(|validator| _ = proven.remove(&validator));
        }
        let now = self.tick();
        if let Some(view) = self.attendance.running().cloned().filter(|_| !proven.is_empty()) {
            for (committee, seats) in seats_in(&view, &proven) {
                self.core.handle(now, Input::VotedElsewhere(view.slot, committee, seats));
            }
        }
        self.proofs.proven.extend(proven);
        self.proofs.spend(work + stopwatch.cpu_time());
    }

    /// A proof may have come too late for its own slot, or of a validator that had no seat in it here.
    pub(super) fn carry_proofs_over(&mut self, ended: &Arc<SlotView>, counted: &[Aggregate<Signature>]) {
        let proven = &mut self.proofs.proven;
        keep_unheard(proven, self.handle.chain().spec(), ended, counted);
        self.proofs.last_ended = Some((ended.clone(), counted.to_vec()));
    }

    /// Gives the core what has been carried over, for a slot that is beginning or has begun.
    pub(super) fn carry_into(&mut self, view: &SlotView, now: Time) {
        for (committee, seats) in seats_in(view, &self.proofs.proven) {
            self.core.handle(now, Input::VotedElsewhere(view.slot, committee, seats));
        }
        for (committee, seats) in seats_in(view, &self.proofs.latecomers) {
            self.publisher.awaits_own(view.slot, committee, &seats);
            self.core.handle(now, Input::Latecomers(view.slot, committee, seats));
        }
    }

    /// No word of a vote in a slot's last moments can be in time. So all nodes are told beforehand who may cast one.
    pub(super) fn carry_latecomers_over(&mut self, ended: &SlotView, counted: &[Aggregate<Signature>]) {
        let latecomers = &mut self.proofs.latecomers;
        keep_unheard(latecomers, self.handle.chain().spec(), ended, counted);
        // What is counted again after a restart may well have come in time.
        let is_new = |it: &_| !self.handle.0.history.lock().taken_before.contains(&(ended.slot, *it));
        latecomers.extend(self.publisher.latecomers(ended).filter(is_new).map(|it| (it, ended.slot)));
    }
}

/// Drops those that were noted long ago, and those of whom a vote is counted in the slot that has ended.
fn keep_unheard(
    noted: &mut FxHashMap<ValidatorIndex, Slot>,
    spec: &Spec,
    ended: &SlotView,
    counted: &[Aggregate<Signature>],
) {
    noted.retain(|_, slot| slot.0.abs_diff(ended.slot.0) < EPOCHS_KEPT * spec.slots_per_epoch);
    if !noted.is_empty() {
        voters(ended, counted).for_each(|validator| _ = noted.remove(&validator));
    }
}

fn seats_in<'a>(
    view: &'a SlotView,
    validators: &'a FxHashMap<ValidatorIndex, Slot>,
) -> impl Iterator<Item = (CommitteeIndex, Seats)> + 'a {
    let of = |members: &[ValidatorIndex]| {
        let seated = members.iter().enumerate().filter(|(_, member)| validators.contains_key(member));
        seated.map(|(seat, _)| Seat::from_index(seat)).collect::<Seats>()
    };
    let committees = view.committees.iter().filter(|_| !validators.is_empty());
    (0..).zip(committees.map(move |it| of(it.validators()))).filter(|it| !it.1.is_empty())
}
