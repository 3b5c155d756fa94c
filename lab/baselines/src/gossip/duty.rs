//! One duty's state, and the rule for what is worth a signature check.

use std::sync::Arc;

use protocol::{Evidence, Form, Known, Message, Misfit, Point, Purpose, Refusal, Source, Value};
use rustc_hash::FxHashMap;
use types::Seats;

use crate::{Count, Tally};

use super::Topic;
use super::outbox::{Arrival, Via, line_of};

/// Checks that one sender may cause in a duty with messages that may add no vote: overlaps, suspected
/// equivocations and aggregators' aggregates. It is twice the expected number of aggregators.
const CHECK_QUOTA: usize = 32;

/// Votes that were asked of someone, or that someone asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Request {
    /// A peer, or `Source::Signer` for whoever submits votes here.
    pub(super) party: Source,
    pub(super) value: Arc<Value>,
    pub(super) seats: Seats,
}

/// Why a message is to be checked, and what of it is verified already.
pub(super) struct Need<P> {
    pub(super) purpose: Purpose,
    pub(super) known: Option<Known<P>>,
    under_quota: bool,
}

#[derive(Debug)]
pub(super) struct Duty<P> {
    size: usize,
    pub(super) count: Count<P>,
    /// The singles and batches that were counted. Each added a seat, which bounds them.
    originals: Vec<Arc<Message>>,
    /// Validators against which there is evidence already.
    exposed: Seats,
    /// Checks so far under the quota, by sender and by whether we had asked.
    spent: FxHashMap<(Source, bool), usize>,
    /// `flat`: what we asked of others.
    pub(super) asked: Vec<Request>,
    /// `subnets`: the seats in the aggregates that we sent on the global topic.
    pub(super) relayed: Seats,
}

impl<P: Point> Duty<P> {
    pub(super) fn new(size: usize) -> Self {
        Duty {
            size,
            count: Count::default(),
            originals: Vec::new(),
            exposed: Seats::new(),
            spent: FxHashMap::default(),
            asked: Vec::new(),
            relayed: Seats::new(),
        }
    }

    /// The unseen-vote rule, with its exceptions: a piece that we asked for, evidence, and an aggregate that
    /// the global topic has yet to carry.
    pub(super) fn need(&self, arrival: &Arrival<P>) -> Result<Need<P>, Refusal> {
        let message = &arrival.message;
        let under_quota = |purpose, known, otherwise| {
            let asked = purpose == Purpose::Asked;
            let spent = self.spent.get(&(line_of(arrival.from), asked)).copied().unwrap_or(0);
            let quota = if asked { self.size + CHECK_QUOTA } else { CHECK_QUOTA };
            if spent < quota { Ok(Need { purpose, known, under_quota: true }) } else { Err(otherwise) }
        };
        if let Via::Gossip(_, Topic::Aggregates) = arrival.via {
            if message.seats.is_subset(&self.relayed) {
                return Err(Refusal::NothingNew);
            }
            let known = self.count.tally(&message.value).and_then(|tally| tally.shared(&message.seats));
            // Were all of it taken out, nothing would be left to check its signature against.
            return under_quota(
                Purpose::New,
                known.filter(|known| known.seats != message.seats),
                Refusal::OverQuota,
            );
        }
        match self.count.screen(message) {
            Ok(known) => Ok(Need { purpose: Purpose::New, known: Some(known), under_quota: false }),
            // Verified before anything is fetched for it, or a forger could have every batch split.
            Err(Misfit::Overlap) => under_quota(Purpose::New, None, Refusal::Overlap),
            Err(_) if self.cuts_finer(arrival) => under_quota(Purpose::Asked, None, Refusal::OverQuota),
            Err(_) if self.changes_a_vote(message) => {
                under_quota(Purpose::Evidence, None, Refusal::NothingNew)
            }
            Err(_) => Err(Refusal::NothingNew),
        }
    }

    /// Notes that the check is made.
    pub(super) fn spend(&mut self, from: Source, need: &Need<P>) {
        if need.under_quota {
            *self.spent.entry((line_of(from), need.purpose == Purpose::Asked)).or_default() += 1;
        }
    }

    /// Counts a verified message.
    pub(super) fn admit(&mut self, arrival: &Arrival<P>, point: P) -> Result<(), Misfit> {
        self.count.admit(&arrival.message, point, arrival.from)?;
        if arrival.message.form != Form::Merge {
            self.originals.push(arrival.message.clone());
        }
        Ok(())
    }

    /// Our requests to this sender for the message's value.
    pub(super) fn asked_of<'a>(
        &'a self,
        from: Source,
        message: &'a Message,
    ) -> impl Iterator<Item = &'a Seats> {
        let party = if from == Source::Api { Source::Signer } else { from };
        let fits =
            move |request: &&Request| request.party == party && request.value.root == message.value.root;
        self.asked.iter().filter(fits).map(|request| &request.seats)
    }

    /// What a verified message proves against a validator that is not exposed yet.
    pub(super) fn expose(&mut self, second: &Arc<Message>) -> Option<Evidence> {
        let first = self.rivals(second).find(|first| conflict(first, second))?.clone();
        self.exposed.add(&first.seats.intersection(&second.seats));
        Some(Evidence { first, second: second.clone() })
    }

    fn cuts_finer(&self, arrival: &Arrival<P>) -> bool {
        let message = &arrival.message;
        !matches!(arrival.via, Via::Gossip(..))
            && self.asked_of(arrival.from, message).any(|asked| message.seats.is_subset(asked))
            && self.is_cut_by(message)
    }

    /// Whether a message's votes are all counted, but cannot be summed from the pieces held.
    pub(super) fn is_cut_by(&self, message: &Message) -> bool {
        let uncut = |tally: &Tally<P>| !tally.cover(&message.seats).1.is_empty();
        self.count.holds(message) && self.count.tally(&message.value).is_some_and(uncut)
    }

    /// Only a second value earns a check. Anyone can dress up seen votes as a batch with another batcher.
    fn changes_a_vote(&self, message: &Message) -> bool {
        !self.count.holds(message) && self.rivals(message).any(|first| first.value.root != message.value.root)
    }

    fn rivals(&self, message: &Message) -> impl Iterator<Item = &Arc<Message>> + use<'_, P> {
        let suspects = message.seats.intersection(self.count.seen()).difference(&self.exposed);
        let candidates =
            if suspects.is_empty() || message.form == Form::Merge { &[] } else { &self.originals[..] };
        candidates.iter().filter(move |first| !first.seats.is_disjoint(&suspects))
    }
}

/// Whether two messages that share a validator show two values, two batchers or two memberships.
fn conflict(first: &Message, second: &Message) -> bool {
    match (&first.form, &second.form) {
        _ if first.value.root != second.value.root => true,
        (Form::Batch(one), Form::Batch(other)) => one.batcher != other.batcher || first.seats != second.seats,
        _ => false,
    }
}
