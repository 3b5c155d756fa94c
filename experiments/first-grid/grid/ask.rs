//! Wording a request: what is asked for, and in what grain.

use std::sync::Arc;

use types::Seats;

use super::context::Context;
use super::limits::ASKS_PER_DUTY;
use super::round::Round;
use super::serve::STANDS_FOR;
use super::state::Lead;
use crate::wire::{Grain, Item, Subject};
use crate::{CommitteeIndex, Event, Peer, Point, Value};

/// A subscription covers this many of the slot's values. In a slot with more, digests are answered with offers.
pub(super) const SUBSCRIBED_VALUES: usize = 8;

impl<P: Point> Round<P> {
    /// Whether a lead is on a total that we have had, and that did not fit.
    pub(super) fn needs_cut(&self, committee: CommitteeIndex, lead: &Lead) -> bool {
        let tally = self.duty(committee).count.tally(&lead.value);
        lead.has_answered
            && !self.is_by_subtree(committee, lead)
            && !self.digests.has_few_peers()
            && tally.is_some_and(|tally| tally.shared(&lead.seats).is_none())
    }

    /// A merger asks by subtree, to keep its pieces fine. Anyone else takes a whole total if that fits.
    fn is_by_subtree(&self, committee: CommitteeIndex, lead: &Lead) -> bool {
        self.place.i_merge(committee) || self.committee(committee).common_home(&lead.seats).is_some()
    }

    pub(super) fn request_for(&self, committee: CommitteeIndex, lead: &Lead, news: &Seats) -> (Seats, Grain) {
        if lead.is_original {
            return (news.clone(), Grain::Exact);
        }
        if self.needs_cut(committee, lead) {
            return (self.lacking_for(committee, &lead.value), Grain::Rest);
        }
        let (scopes, grain) = match self.is_by_subtree(committee, lead) {
            true => (self.subtrees_of(committee, news), Grain::Cells),
            false if self.digests.has_few_peers() => (vec![self.committee(committee).all()], Grain::Rest),
            false => (vec![self.committee(committee).all()], Grain::Total),
        };
        let mut want = Seats::new();
        for scope in scopes {
            // What the peer lacks is no obstacle, so long as it lies in pieces of its own.
            let is_ours_to_cut = self.place.i_merge(committee) && scope == self.home(committee);
            let held = self.duty(committee).count.tally(&lead.value).map(|tally| {
                let shared = tally.shared(&lead.seats.intersection(&scope)).filter(|_| !is_ours_to_cut);
                shared.map_or_else(|| tally.total().seats.clone(), |shared| shared.seats)
            });
            want.add(&scope.difference(&held.unwrap_or_default()));
        }
        (want, grain)
    }

    fn lacking_for(&self, committee: CommitteeIndex, value: &Value) -> Seats {
        let all = self.committee(committee).all();
        self.duty(committee)
            .count
            .tally(value)
            .map_or(all.clone(), |tally| all.difference(&tally.total().seats))
    }

    /// Asks a peer for all that we lack, so that it sends each vote on as it comes.
    pub(super) fn subscribe(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        grain: Grain,
        cx: &mut Context<P>,
    ) {
        for value in self.values.clone().into_iter().take(SUBSCRIBED_VALUES) {
            self.ask(peer, committee, &value, self.lacking_for(committee, &value), grain, cx);
        }
    }

    /// Sends a request, unless the same one still stands or the ration is spent.
    pub(super) fn ask(
        &mut self,
        peer: Peer,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        want: Seats,
        grain: Grain,
        cx: &mut Context<P>,
    ) {
        let dealings = self.duty_mut(committee).with(peer);
        let ration = if grain == Grain::Exact { ASKS_PER_DUTY / 2 } else { ASKS_PER_DUTY };
        let item = Item::Ask(Subject { committee, value: value.name(), seats: want.clone() }, grain);
        let stands = dealings
            .last_ask
            .as_deref()
            .is_some_and(|(last, at)| *last == item && cx.now < *at + STANDS_FOR / 2);
        if want.is_empty() || stands || dealings.asks_sent >= ration {
            return;
        }
        dealings.asks_sent += 1;
        dealings.asked.add(value, &want);
        dealings.last_ask = Some(Box::new((item.clone(), cx.now)));
        cx.send(peer, self.slot(), &item);
        // A request may have no answer, so it takes a ping to tell whether the peer is there at all.
        cx.ping(peer);
        cx.trace(Event::Asked {
            to: peer,
            slot: value.data.slot,
            committee,
            value: Some(value.clone()),
            want,
        });
    }
}
