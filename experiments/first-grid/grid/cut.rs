//! Cutting a held sum finer, for a peer that needs only part of it.
//!
//! The request goes back the way that the sum came: to the merger, to the home row, to the source, and at last
//! to the signer, which sends the members of its batch as singles. If the first on that way does not answer,
//! others who claim the votes are asked, and those nearest to their source.

use std::sync::Arc;

use rand::seq::SliceRandom;
use types::Seats;

use super::context::Context;
use super::duty::spend;
use super::fetch::MOST_SOURCES;
use super::limits::{ANSWERS_PER_DUTY, MERGES_PER_DUTY};
use super::round::Round;
use super::state::{Cut, Waiting};
use crate::wire::{Delivery, Grain};
use crate::{CommitteeIndex, Form, Message, Output, Peer, Point, Source, Value};

/// Cuts for one duty, in all and for one peer.
const MAX_CUTS: usize = 512;
const CUTS_PER_ASKER: usize = 64;
/// Overlapping messages that are kept for one duty.
const MAX_OVERLAPPING: usize = 32;
/// How many of those may be one peer's, and how many overlapping batches it may send and still cause cuts.
const FEW_OVERLAPS: usize = 8;
const MAX_TRIES: u8 = 3;
const PEERS_PER_TRY: usize = 2;

impl<P: Point> Round<P> {
    /// Notes that `asker` wants these counted seats, which no held pieces add up to.
    pub(super) fn need_cut(
        &mut self,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        stuck: &Seats,
        asker: Peer,
        cx: &Context<P>,
    ) {
        // Before the waves have passed, only one who gathers votes has reason to ask.
        let gathers = self.place.merger_for(asker, committee).is_some() || !self.place.is_row_mate(asker);
        let is_own = self.duty(committee).originals.iter().any(|original| !original.seats.is_disjoint(stuck));
        let is_for_a_merger = self.place.merger_for(asker, committee).is_some()
            || (!self.place.is_row_mate(asker) && stuck.is_subset(&self.home(committee)));
        let is_early = (gathers && is_own) || self.place.i_merge(committee);
        let retry_at = if is_early { cx.now } else { cx.now.max(self.view.third()) };
        let duty = self.duty_mut(committee);
        let frees_original = duty
            .overlapping
            .iter()
            .any(|it| it.message.form != Form::Merge && it.from == Source::Peer(asker));
        // A cut that is under way will tell, and one that has failed would fail again.
        let sought = duty.cuts.iter().filter(|cut| cut.value == *value);
        let stuck = sought.fold(stuck.clone(), |stuck, cut| stuck.difference(&cut.seats));
        let is_heeded =
            !stuck.is_empty() && !cx.links.is_distrusted(asker) && !cx.links.is_stranger(asker, cx.now);
        let Some(tally) = duty.count.tally(value).filter(|_| is_heeded) else { return };
        for piece in tally.pieces().iter().filter(|piece| !piece.seats.is_disjoint(&stuck)) {
            let seats = piece.seats.intersection(&stuck);
            let cuts_caused = &mut duty.dealings.entry(asker).or_default().cuts_caused;
            if duty.cuts.len() < MAX_CUTS && spend(cuts_caused, CUTS_PER_ASKER) {
                let (value, from) = (value.clone(), piece.from);
                duty.cuts.push(Cut {
                    value,
                    seats,
                    piece: piece.seats.clone(),
                    from,
                    tried: vec![asker],
                    tries: 0,
                    is_pressing: piece.original.is_some() || frees_original || is_for_a_merger,
                    retry_at,
                });
            }
        }
    }

    /// Whether a message with nothing unseen is one that we asked for, and cuts what we hold finer.
    pub(super) fn is_wanted_cut(&self, waiting: &Waiting) -> bool {
        let (message, duty) = (&waiting.message, self.duty(waiting.message.committee));
        let is_reply = match waiting.from {
            Source::Peer(peer) => {
                waiting.delivery == Delivery::Answer
                    && duty.dealings.get(&peer).is_none_or(|it| it.overlapping_batches <= FEW_OVERLAPS)
            }
            Source::Signer | Source::Api => message.form == Form::Single,
        };
        is_reply
            && duty.cut_checks < self.committee(message.committee).size()
            && duty
                .cuts
                .iter()
                .any(|cut| cut.value == message.value && !message.seats.is_disjoint(&cut.piece))
            && message.seats.is_subset(duty.count.seen())
            && duty.count.tally(&message.value).is_some_and(|tally| !tally.cover(&message.seats).1.is_empty())
    }

    /// Takes what a newly kept sum has cut out off the cuts that are under way.
    pub(super) fn note_cut(&mut self, message: &Message) {
        let duty = self.duty_mut(message.committee);
        let Some(tally) = duty.count.tally(&message.value) else { return };
        duty.cuts.retain_mut(|cut| {
            if cut.value == message.value && !cut.piece.is_disjoint(&message.seats) {
                cut.seats = tally.cover(&cut.seats).1;
            }
            !cut.seats.is_empty()
        });
    }

    pub(super) fn pursue_cuts(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        if let Some(until) = self.pours_until(committee, cx).filter(|_| !self.duty(committee).cuts.is_empty())
        {
            return self.duty_mut(committee).wake_at(until);
        }
        let mut cuts = std::mem::take(&mut self.duty_mut(committee).cuts);
        for cut in cuts.iter_mut().filter(|cut| cut.tries < MAX_TRIES) {
            if cut.retry_at <= cx.now {
                self.try_cut(committee, cut, cx);
            }
            self.duty_mut(committee).wake_at(cut.retry_at);
        }
        self.duty_mut(committee).cuts = cuts;
    }

    fn try_cut(&mut self, committee: CommitteeIndex, cut: &mut Cut, cx: &mut Context<P>) {
        cut.tries += 1;
        let mut patience = cx.wait(100.0);
        let asks = match cut.from {
            Source::Signer | Source::Api if cut.tries == 1 => {
                cx.emit(Output::Split(committee, cut.value.clone(), cut.seats.clone()));
                Vec::new()
            }
            Source::Peer(peer)
                if cx.is_live(peer) && !cut.tried.contains(&peer) && !cx.links.is_distrusted(peer) =>
            {
                // To wait for one that is likely to refuse would take the time that the long way round needs.
                let is_suspect = self.duty(committee).is_deaf(peer) || self.cuts_across_twin(peer, committee);
                let mut asks = vec![(peer, cut.seats.clone())];
                if is_suspect && (cut.is_pressing || self.may_cast_about(committee, cx)) {
                    asks.extend(self.towards_sources(committee, &cut.seats, cx));
                }
                asks
            }
            _ if cut.is_pressing || self.may_cast_about(committee, cx) => {
                self.other_holders(committee, cut, cx)
            }
            _ => {
                let mut mergers = self.place.mergers(self.place.row, committee);
                let merger = mergers.find(|peer| cx.is_live(*peer) && !cut.tried.contains(peer));
                merger.map(|peer| (peer, cut.seats.clone())).into_iter().collect()
            }
        };
        for (peer, seats) in asks {
            patience = patience.max(cx.links.patience(peer));
            cut.tried.push(peer);
            self.ask(peer, committee, &cut.value, seats, Grain::Exact, cx);
        }
        cut.retry_at = cx.now + patience;
    }

    /// Who else may be able to cut, and what to ask each for: mergers who claim the votes, then their sources.
    fn other_holders(&self, committee: CommitteeIndex, cut: &Cut, cx: &mut Context<P>) -> Vec<(Peer, Seats)> {
        let duty = self.duty(committee);
        let claimants = duty.dealings.keys().copied().filter(|peer| {
            let is_near = self.place.merger_for(*peer, committee).is_some() || self.place.is_row_mate(*peer);
            is_near && cx.is_live(*peer) && !cut.tried.contains(peer)
        });
        let mut holders: Vec<_> =
            claimants.map(|peer| (peer, duty.claimed_by(peer).intersection(&cut.seats))).collect();
        holders.retain(|(_, seats)| !seats.is_empty());
        holders.shuffle(&mut cx.rng);
        holders.sort_by_key(|(peer, _)| {
            (cx.links.standing(*peer), self.place.merger_for(*peer, committee).is_none())
        });
        holders.truncate(PEERS_PER_TRY);
        if cut.tries > 1 || holders.is_empty() || cut.from == Source::Peer(cut.tried[0]) || cut.is_pressing {
            let sources = self.towards_sources(committee, &cut.seats, cx);
            holders.extend(sources.into_iter().filter(|(peer, _)| !cut.tried.contains(peer)));
        }
        // If the piece's sender is lost, taking all the others out of the piece leaves just them.
        if cut.tries == 2 && matches!(cut.from, Source::Peer(peer) if !cx.is_live(peer)) {
            let sources = self.towards_sources(committee, &cut.piece.difference(&cut.seats), cx);
            holders.extend(sources.into_iter().take(MOST_SOURCES));
        }
        holders
    }

    pub(super) fn keep_overlapping(&mut self, waiting: &Waiting) {
        if let Source::Peer(peer) = waiting.from
            && waiting.message.form != Form::Merge
        {
            self.duty_mut(waiting.message.committee).with(peer).overlapping_batches += 1;
        }
        let kept = &mut self.duty_mut(waiting.message.committee).overlapping;
        kept.retain(|older| {
            older.from != waiting.from || !older.message.seats.is_subset(&waiting.message.seats)
        });
        if kept.len() < MAX_OVERLAPPING
            && kept.iter().filter(|it| it.from == waiting.from).count() < FEW_OVERLAPS
        {
            kept.push(waiting.clone());
        }
    }

    /// Cuts our own pieces until a message that overlaps them fits. That is done at once for a batch, whose source may be
    /// far off and not last; and for a sum, when its sender is gone or has failed a merger.
    pub(super) fn rescue_overlapping(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        for waiting in std::mem::take(&mut self.duty_mut(committee).overlapping) {
            let (Source::Peer(peer), message) = (waiting.from, &waiting.message) else { continue };
            let count = &self.duty(committee).count;
            if message.seats.is_subset(count.seen()) || cx.links.banned_until(peer).is_some() {
                continue;
            }
            // An honest peer passes on few batches that overlap. A harvester must not win checks by its subsets.
            let is_sparing = self
                .duty(committee)
                .dealings
                .get(&peer)
                .is_none_or(|it| it.overlapping_batches <= FEW_OVERLAPS);
            let is_due = (message.form != Form::Merge && is_sparing)
                || (self.place.i_merge(committee) && self.has_let_down(committee, peer, cx));
            // The peer's side may be the one that nobody can cut, so while there is time we try ours too. Not for one
            // that is over its quota, which is a harvester.
            let dealings = self.duty(committee).dealings.get(&peer);
            let is_modest = is_sparing
                && dealings.is_none_or(|it| {
                    it.merges_taken <= MERGES_PER_DUTY && it.answers_taken <= ANSWERS_PER_DUTY
                });
            let is_due =
                is_due || (is_modest && self.digests.chose(peer) && self.is_owed(cx) && !self.is_crowded());
            if !cx.is_live(peer) || (is_due && !cx.links.is_distrusted(peer)) {
                let stuck = count
                    .tally(&message.value)
                    .map(|tally| tally.cover(&message.seats).1)
                    .unwrap_or_default();
                if stuck.is_empty() {
                    // It is known to fit, so it cannot be refused.
                    let _ = self.enqueue(waiting, cx);
                    continue;
                }
                self.need_cut(committee, &message.value, &stuck, peer, cx);
            }
            self.duty_mut(committee).overlapping.push(waiting);
        }
    }
}
