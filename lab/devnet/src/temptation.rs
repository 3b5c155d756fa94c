//! Asks every restarted signer to contradict itself: at once, and in each of the next three slots.
//!
//! For each slot that it signed lately, all its keys are asked over HTTP to vote for another value, and those
//! of a few committees to seal a batcher that it cannot have chosen. What comes back is recorded, and the
//! checker holds it against all that the signer released in its earlier lives.

use std::sync::Arc;
use std::time::Duration;

use check::record::{Bytes, Entry, Micros, Record, Runs, Signable, Signing, SigningStep};
use protocol::SlotView;
use types::{Slot, ValidatorIndex};

use super::client::Signed;
use super::clock;
use super::duties::Duties;
use super::observed::Observed;

/// How many slots before its end count as lately: more than an old disk forgets by default.
const LATELY: u64 = 4;
const LATER_ROUNDS: u64 = 3;
/// The later rounds come when the slot's delivery deadline has passed.
const ROUND_AT: f64 = 0.75;
const COMMITTEES_ASKED: usize = 4;
const POLL_EVERY: Duration = Duration::from_millis(20);

/// Waits for the node's restarts, until it is cancelled.
pub(super) async fn after_each_restart(node: Arc<Observed>, duties: Arc<Duties>) {
    let mut status = node.status.clone();
    let keys = node.setup.plan.nodes[node.id as usize].signers.first();
    let Some(keys) = keys.map(|signer| node.setup.plan.signers[*signer].validators.clone()) else { return };
    let mut tempted = None;
    loop {
        let is_new = |it: &super::observed::Status| it.birth.is_some() && it.last_killed > tempted;
        let Ok(killed) = status.wait_for(is_new).await.map(|it| it.last_killed) else { return };
        tempted = killed;
        let tempter = Tempter { node: &node, duties: &duties, keys: &keys };
        tokio::select! {
            () = tempter.rounds(killed.unwrap_or(0)) => {}
            _ = status.wait_for(|it| it.last_killed > killed) => {}
        }
    }
}

struct Tempter<'a> {
    node: &'a Observed,
    duties: &'a Duties,
    keys: &'a [ValidatorIndex],
}

impl Tempter<'_> {
    async fn rounds(&self, killed: Micros) {
        let setup = &self.node.setup;
        let slot_at = |at| setup.spec.slot_at(Duration::from_micros(at));
        let Some(last) = slot_at(killed) else { return };
        let started = slot_at(clock::now()).unwrap_or(last);
        while self.node.client.health().await.is_none() {
            tokio::time::sleep(POLL_EVERY).await;
        }
        for round in started.through(started + LATER_ROUNDS) {
            if round > started {
                let moment = setup.plan.time_in(round, ROUND_AT);
                setup.clock.sleep_until(moment).await;
            }
            // The newest first, since they are the likeliest to have been lost. Seals are a slot ahead.
            self.seal(last + 1).await;
            for slot in last
                .saturating_sub(LATELY)
                .through(last)
                .rev()
                .chain(Slot::range(started.max(last + 1) + 1..round))
            {
                self.vote(slot).await;
                self.seal(slot).await;
            }
        }
    }

    async fn vote(&self, slot: Slot) {
        let setup = &self.node.setup;
        let asks = setup.plan.asks_at(self.node.id, slot);
        let Some(ask) = asks.iter().find(|ask| ask.operator == self.node.id) else { return };
        // A value that the chain knows is the harder to refuse.
        let chain = setup.plan.dev_chain();
        let other = chain.value(&setup.spec, slot, (ask.value as u32 + 1) % chain.values.max(2));
        let voters: Vec<_> = self.keys.iter().copied().filter(|key| !ask.absent.contains(key)).collect();
        let answers = self.node.client.ask_vote(&voters, &other).await;
        record(self.node, Signable::Vote(evidence::vote_data(&other)), answers);
    }

    async fn seal(&self, slot: Slot) {
        if self.node.setup.plan.operators[self.node.id as usize].unsealed {
            return;
        }
        let view = self.duties.view(slot).await;
        for (committee, members, stranger) in self.largest_groups(&view) {
            let answers = self.node.client.ask_seal(&members, slot, committee, stranger).await;
            record(self.node, Signable::Seal { slot: slot.0, committee, batcher: stranger.0 }, answers);
        }
    }

    /// The committees with the most of its keys: each one's index, those keys, and a member of another signer.
    fn largest_groups(&self, view: &SlotView) -> Vec<(u32, Vec<ValidatorIndex>, ValidatorIndex)> {
        let group = |(index, committee): (u32, &protocol::Committee)| {
            let is_own = |member: &ValidatorIndex| self.keys.binary_search(member).is_ok();
            let own: Vec<_> = committee.validators().iter().copied().filter(is_own).collect();
            let stranger = committee.validators().iter().copied().find(|member| !is_own(member));
            // With the whole committee in one signer, the last member stands in for a stranger.
            Some((index, stranger.or(own.last().copied())?, own)).filter(|(_, _, own)| !own.is_empty())
        };
        let mut groups: Vec<_> = (0..).zip(&view.committees).filter_map(group).collect();
        groups.sort_by_key(|(_, _, own)| std::cmp::Reverse(own.len()));
        groups
            .into_iter()
            .take(COMMITTEES_ASKED)
            .map(|(index, stranger, own)| (index, own, stranger))
            .collect()
    }
}

/// Records a signer's answers, and says whether it signed for anyone.
pub(super) fn record(node: &Observed, what: Signable, answers: reqwest::Result<Vec<Signed>>) -> bool {
    let answers = answers.inspect_err(|error| tracing::debug!(node.id, ?error, "no answer"));
    let (at, answers) = (clock::now(), answers.unwrap_or_default());
    let alike =
        answers.chunk_by(|a, b| a.signature.is_none() && b.signature.is_none() && a.reason == b.reason);
    node.record_all(alike.map(|answers| {
        let validators: Runs = answers.iter().map(|answer| answer.validator_index as u32).collect();
        let step = match &answers[0].signature {
            Some(signature) => SigningStep::Released(Bytes(signature.0)),
            None => SigningStep::Refused(answers[0].reason.clone().unwrap_or_default().into()),
        };
        Record { at, entry: Entry::Signer(Box::new(Signing { what, validators, step })) }
    }));
    answers.iter().any(|answer| answer.signature.is_some())
}
