//! Cutting a held sum finer, for a peer that needs only part of it.
//!
//! The request goes back the way that the sum came: to the merger, to the home row, to the source, and at last
//! to the signer, which sends the members of its batch as singles. If the first on that way does not answer,
//! others who claim the votes are asked, and those nearest to their source.

use std::sync::Arc;

use rand::seq::SliceRandom;

use super::context::Context;
use super::queue::Waiting;
use super::round::Round;
use crate::wire::{Delivery, Grain};
use crate::{CommitteeIndex, Form, Output, Peer, Point, Seats, Source, Time, Value};

const MAX_CUTS: usize = 128;
const MAX_TRIES: u8 = 4;
const PEERS_PER_TRY: usize = 3;
/// How many slots a merger that would not cut its own sum is not taken first.
const DISTRUST_SLOTS: u32 = 8;

/// Part of one held piece, whose signature we need.
pub(super) struct Cut {
    value: Arc<Value>,
    seats: Seats,
    from: Source,
    /// Who needs it, and then everyone that we have asked.
    tried: Vec<Peer>,
    tries: u8,
    retry_at: Time,
}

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
        let duty = self.duty_mut(committee);
        let Some(tally) = duty.count.tally(value).filter(|_| !stuck.is_empty()) else { return };
        for piece in tally.pieces().iter().filter(|piece| !piece.seats.is_disjoint(stuck)) {
            let seats = piece.seats.intersection(stuck);
            let is_known = duty.cuts.iter().any(|cut| cut.value == *value && cut.seats == seats);
            if !is_known && duty.cuts.len() < MAX_CUTS && !cx.links.is_stranger(asker, cx.now) {
                let (value, from) = (value.clone(), piece.from);
                duty.cuts.push(Cut { value, seats, from, tried: vec![asker], tries: 0, retry_at: cx.now });
            }
        }
    }

    /// Whether a message with nothing unseen is one that we asked for, and cuts what we hold finer.
    pub(super) fn is_wanted_cut(&self, waiting: &Waiting) -> bool {
        let (message, duty) = (&waiting.message, self.duty(waiting.message.committee));
        let is_reply = match waiting.from {
            Source::Peer(_) => waiting.delivery == Delivery::Answer,
            Source::Signer | Source::Api => message.form == Form::Single,
        };
        is_reply
            && duty.cuts.iter().any(|cut| cut.value == message.value && message.seats.is_subset(&cut.seats))
            && duty.count.tally(&message.value).is_some_and(|tally| !tally.cover(&message.seats).1.is_empty())
    }

    pub(super) fn pursue_cuts(&mut self, committee: CommitteeIndex, cx: &mut Context<P>) {
        let mut cuts = std::mem::take(&mut self.duty_mut(committee).cuts);
        cuts.retain_mut(|cut| {
            let Some(tally) = self.duty(committee).count.tally(&cut.value) else { return false };
            cut.seats = tally.cover(&cut.seats).1;
            !cut.seats.is_empty()
        });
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
                vec![(peer, cut.seats.clone())]
            }
            _ => self.other_holders(committee, cut, cx),
        };
        for (peer, seats) in asks {
            patience = patience.max(cx.links.patience(peer));
            cut.tried.push(peer);
            self.ask(peer, committee, &cut.value, seats, Grain::Exact, cx);
        }
        cut.retry_at = cx.now + patience;
    }

    /// Who else may be able to cut, and what to ask each for.
    fn other_holders(&self, committee: CommitteeIndex, cut: &Cut, cx: &mut Context<P>) -> Vec<(Peer, Seats)> {
        let (duty, members) = (self.duty(committee), self.committee(committee));
        let mut holders: Vec<(Peer, Seats)> = Vec::new();
        for peer in duty.dealings.keys() {
            holders.push((*peer, duty.claimed_by(*peer).intersection(&cut.seats)));
        }
        holders.shuffle(&mut cx.rng);
        let is_usable = |(peer, seats): &(Peer, Seats)| {
            !seats.is_empty() && cx.is_live(*peer) && !cut.tried.contains(peer)
        };
        holders.retain(is_usable);
        holders.sort_by_key(|(peer, _)| {
            (cx.links.is_distrusted(*peer), self.place.merger_for(*peer, committee).is_none())
        });
        holders.truncate(PEERS_PER_TRY);
        if cut.tries == 1 && !holders.is_empty() {
            return holders;
        }
        // Towards the source: the operators themselves within our row, and a mate in any other home.
        for subtree in self.subtrees_of(committee, &cut.seats) {
            let seats = cut.seats.intersection(&subtree);
            let Some(home) = members.common_home(&seats) else { continue };
            if home != self.place.row {
                holders.extend(
                    self.place.column_mates_in(home).map(|mate| (mate, seats.clone())).find(is_usable),
                );
                continue;
            }
            let mut operators: Vec<_> = seats.iter().filter_map(|seat| members.operator(seat)).collect();
            operators.dedup();
            for node in operators {
                let own = seats.iter().filter(|seat| members.operator(*seat) == Some(node)).collect();
                holders.extend(Some((Peer::Node(node), own)).filter(is_usable));
            }
        }
        holders
    }

    /// A merger that was alive and left a cut of its own sum unanswered is not taken first for a while.
    pub(super) fn distrust_those_who_would_not_cut(&self, cx: &mut Context<P>) {
        for cut in self.duties.iter().flat_map(|duty| &duty.cuts).filter(|cut| cut.tries >= MAX_TRIES) {
            if let Source::Peer(peer) = cut.from
                && cut.tried[1..].contains(&peer)
                && cx.is_live(peer)
            {
                cx.links.distrust(peer, cx.now + self.view.length * DISTRUST_SLOTS);
            }
        }
    }
}
