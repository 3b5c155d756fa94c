//! The way back to where votes were cast, which is the one place where they can always be had one by one.
//!
//! A node has links to its own row's operators, and to two mates in every other row. But a merger's mates are that
//! row's mergers, who may be the very ones that hide a vote. So it also asks its deputies, the next in rank in its own
//! row, whose mates are that row's stand-ins.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::SliceRandom;
use types::Seats;

use super::context::Context;
use super::round::Round;
use crate::wire::Grain;
use crate::{CommitteeIndex, Peer, Point, Value};

const DEPUTIES: usize = 2;

impl<P: Point> Round<P> {
    /// The live peers nearest to where these votes were cast: their operators, or else a mate in their home row.
    pub(super) fn towards_sources(
        &self,
        committee: CommitteeIndex,
        seats: &Seats,
        cx: &mut Context<P>,
    ) -> Vec<(Peer, Seats)> {
        let (members, mut sources, mut beyond) = (self.committee(committee), Vec::new(), Seats::new());
        for subtree in self.subtrees_of(committee, seats) {
            let (mut by_operator, mut rest) = (BTreeMap::<Peer, Seats>::new(), Seats::new());
            for seat in seats.intersection(&subtree).iter() {
                let operator = members.operator(seat).map(Peer::Node);
                if operator.is_some_and(|peer| cx.links.is_distrusted(peer)) {
                    // It would only answer with more sums that overlap.
                    continue;
                }
                let operator = operator.filter(|peer| cx.is_live(*peer));
                operator
                    .map_or(&mut rest, |peer| by_operator.entry(peer).or_default())
                    .push_run(seat..seat.next());
            }
            sources.extend(by_operator);
            if let Some(home) = members.common_home(&rest) {
                let mut mates: Vec<_> =
                    self.place.column_mates_in(home).filter(|mate| cx.is_live(*mate)).collect();
                mates.shuffle(&mut cx.rng);
                sources.extend(
                    mates
                        .into_iter()
                        .min_by_key(|mate| cx.links.standing(*mate))
                        .map(|mate| (mate, rest.clone())),
                );
                beyond.add(&rest);
            }
        }
        beyond.remove(&self.home(committee));
        if self.place.i_merge(committee) && !beyond.is_empty() {
            let ranking = self.place.topology.ranking(self.place.row, committee);
            let deputies = ranking.skip(self.place.topology.mergers_per_row()).map(Peer::Node);
            let deputies = deputies.filter(|peer| cx.is_live(*peer) && !cx.links.is_distrusted(*peer));
            sources.extend(deputies.take(DEPUTIES).map(|peer| (peer, beyond.clone())));
        }
        sources
    }

    /// Takes a merger's request for exact votes a step nearer to their sources, if we lack them too.
    pub(super) fn relay(
        &mut self,
        asker: Peer,
        committee: CommitteeIndex,
        value: &Arc<Value>,
        want: &Seats,
        cx: &mut Context<P>,
    ) {
        let is_ours = self.place.merger_for(asker, committee) == Some(self.place.row);
        let is_for_our_row = !self.place.is_row_mate(asker)
            && self.place.row_of(asker).is_some()
            && want.is_subset(&self.home(committee));
        let is_heeded =
            (is_ours || is_for_our_row) && cx.now >= self.view.third() && !cx.links.is_distrusted(asker);
        if self.place.i_merge(committee) || !is_heeded {
            return;
        }
        let duty = self.duty(committee);
        let mut seats = want.difference(duty.count.seen()).difference(&duty.sought_at_source);
        if !is_for_our_row {
            seats.remove(&self.home(committee));
        }
        self.duty_mut(committee).sought_at_source.add(&seats);
        for (peer, seats) in self.towards_sources(committee, &seats, cx) {
            self.ask(peer, committee, value, seats, Grain::Exact, cx);
        }
    }
}
