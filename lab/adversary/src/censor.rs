//! The censor under `flat` and `subnets`. The one on the grid is in `column`.
//!
//! Merges about half of the honest votes, pads the sum with votes that only the conspiracy holds, sends it first, and
//! will not split it.
//!
//! The padding is what hurts: a victim that counts this sum finds that the honest one cuts across it.
//!
//! A subtle censor pads with all that the conspiracy holds and leaves out a twentieth, so its sum is the fuller one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baselines::Count;
use protocol::wire::Item;
use protocol::{CommitteeIndex, Form, Known, Message, Point, Source, Time};
use rand::Rng;
use types::Seats;

use super::Hand;
use crate::attack::Attack;

const PACE: Duration = Duration::from_millis(150);
const PADDING: usize = 8;
/// How much of its region a subtle censor's sum comes to hold.
const SUBTLE_SHARE: f64 = 0.95;

pub(super) struct Censor<P> {
    is_subtle: bool,
    /// For each duty: the sum inside the node's own subtree, and the one outside it.
    sums: BTreeMap<CommitteeIndex, [Sum<P>; 2]>,
}

struct Sum<P> {
    /// The seats that it may hold.
    region: Seats,
    votes: Known<P>,
    /// A subtle censor's pieces, with which it can swap a cell for a fuller one.
    pieces: Option<Count<P>>,
    /// How many of the duty's messages have been looked at.
    read: usize,
    has_grown: bool,
    sent_at: Option<Time>,
}

impl<P: Point> Sum<P> {
    fn new(hand: &mut Hand<'_, P>, committee: CommitteeIndex, region: Seats, is_subtle: bool) -> Self {
        // Drawn, so that two censors' sums cut across each other too.
        let colluders = hand.colluders(committee);
        let candidates = colluders.iter().copied().filter(|seat| region.contains(*seat)).enumerate();
        let seats: Seats = candidates
            .filter(|(nth, _)| is_subtle || *nth == 0 || hand.rng().random())
            .map(|(_, seat)| seat)
            .take(if is_subtle { usize::MAX } else { PADDING })
            .collect();
        let votes = Known { point: hand.votes(committee, &seats), seats };
        let pieces = is_subtle.then(|| {
            let (mut pieces, padding) =
                (Count::default(), hand.message(committee, votes.seats.clone(), votes.point, Form::Merge));
            // There may be no padding to be had.
            let _ = pieces.admit(&Arc::new(padding), votes.point, Source::Signer);
            pieces
        });
        Sum { region, votes, pieces, read: 0, has_grown: false, sent_at: None }
    }

    /// Adds honest votes of its region, or leaves them out. Returns `None` if it does.
    fn take(&mut self, hand: &mut Hand<'_, P>, message: &Arc<Message>) -> Option<()> {
        let point = || P::from_bytes(&message.signature);
        if let Some(pieces) = &mut self.pieces {
            if self.votes.seats.union(&message.seats).len() as f64 > SUBTLE_SHARE * self.region.len() as f64 {
                return None;
            }
            pieces.admit(message, point()?, Source::Api).ok()?;
            self.votes = pieces.tally(&message.value)?.total().clone();
            return Some(());
        }
        let is_first = !self.has_grown && self.sent_at.is_none();
        if !message.seats.is_disjoint(&self.votes.seats) || !(is_first || hand.rng().random()) {
            return None;
        }
        self.votes.add(&message.seats, &point()?);
        Some(())
    }

    /// The sum, if it is due to be sent. It waits for one honest vote.
    fn next(&mut self, hand: &mut Hand<'_, P>, committee: CommitteeIndex) -> Option<Message> {
        let heard = hand.slot.heard(committee);
        for message in &heard[std::mem::replace(&mut self.read, heard.len())..] {
            if message.seats.is_subset(&self.region) && message.value == *hand.value() {
                self.has_grown |= self.take(hand, message).is_some();
            }
        }
        if !self.has_grown || self.sent_at.is_some_and(|at| hand.now.since(at) < PACE) {
            return None;
        }
        (self.has_grown, self.sent_at) = (false, Some(hand.now));
        Some(hand.message(committee, self.votes.seats.clone(), self.votes.point, Form::Merge))
    }
}

impl<P: Point> Censor<P> {
    pub(super) fn new(is_subtle: bool) -> Self {
        Self { is_subtle, sums: BTreeMap::new() }
    }

    fn send_what_is_due(&mut self, hand: &mut Hand<'_, P>, committee: CommitteeIndex) {
        if hand.slot.heard(committee).is_empty() {
            return;
        }
        let (members, row) = (hand.committee(committee), hand.view().topology().row_of(hand.agent.node));
        let own = row.map_or(Seats::new(), |row| members.subtree(row).into());
        let fresh = || {
            [own.clone(), members.all().difference(&own)]
                .map(|region| Sum::new(hand, committee, region, self.is_subtle))
        };
        for sum in self.sums.entry(committee).or_insert_with(fresh) {
            if let Some(merge) = sum.next(hand, committee) {
                hand.deliver("censored sums", &[merge]);
            }
        }
    }
}

impl<P: Point> Attack<P> for Censor<P> {
    fn strike(&mut self, hand: &mut Hand<'_, P>) {
        let merged: Vec<_> =
            (0..hand.view().committees.len() as CommitteeIndex).filter(|it| hand.merges(*it)).collect();
        for committee in merged.into_iter().chain(hand.duty()) {
            self.send_what_is_due(hand, committee);
        }
    }

    fn lets_in(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let is_ask = matches!(item, Item::Want(_));
        if is_ask {
            hand.count("requests to split refused");
        }
        !is_ask
    }

    fn lets_out(&mut self, hand: &mut Hand<'_, P>, item: &Item) -> bool {
        let Item::Votes(_, _, form, _) = item else { return true };
        let passes = *form != Form::Merge && hand.rng().random();
        if !passes {
            hand.count("honest messages dropped");
        }
        passes
    }

    fn lets_gossip(&mut self, hand: &mut Hand<'_, P>) -> bool {
        let passes: bool = hand.rng().random();
        if !passes {
            hand.count("honest messages dropped");
        }
        passes
    }

    fn hoards_votes(&self, _: &Hand<'_, P>, _: CommitteeIndex) -> bool {
        true
    }
}
