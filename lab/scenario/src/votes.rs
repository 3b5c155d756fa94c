//! Who is asked to vote in a slot, when, and for what: the draws that are made each slot.

use std::time::Duration;

use rand::Rng;
use types::{Slot, ValidatorIndex};

use super::draw::{deal, pick, stream};
use super::{Plan, Votes};

/// One signer is asked to vote.
#[derive(Clone, Debug, PartialEq)]
pub struct Ask {
    /// An index into [`Plan::signers`].
    pub signer: usize,
    /// The signer's node.
    pub node: u32,
    /// The signer's operator.
    pub operator: u32,
    /// When, from the slot's start. It may be after the slot's end.
    pub after: Duration,
    /// Which value it votes for: 0 is the first of `heads`.
    pub value: usize,
    /// Its validators that do not vote, in ascending order.
    pub absent: Vec<ValidatorIndex>,
}

impl Plan {
    /// The `[votes]` table as the phases leave it for `slot`.
    pub fn votes_in(&self, slot: Slot) -> Votes {
        let mut votes = self.scenario.votes.clone();
        for phase in &self.scenario.phases {
            let since = slot.0 as f64 - self.scenario.warmup_slots as f64 - phase.at;
            let into_repeat = phase.every.filter(|every| *every > 0.0).map_or(since, |every| since % every);
            if since >= 0.0 && into_repeat < phase.length {
                votes.release_ms = phase.release_ms.or(votes.release_ms);
                votes.late = phase.late.clone().or(votes.late);
                votes.absent = phase.absent.unwrap_or(votes.absent);
                votes.offline = phase.offline.unwrap_or(votes.offline);
                votes.heads = phase.heads.clone().or(votes.heads);
            }
        }
        votes
    }

    /// The asks of `slot`, in the order of the signers. Offline operators have none.
    pub fn asks(&self, slot: Slot) -> Vec<Ask> {
        self.asks_of(0..self.signers.len(), slot)
    }

    /// The same for one node's signers only, which is far less work.
    pub fn asks_at(&self, node: u32, slot: Slot) -> Vec<Ask> {
        self.asks_of(self.nodes[node as usize].signers.iter().copied(), slot)
    }

    fn asks_of(&self, signers: impl Iterator<Item = usize>, slot: Slot) -> Vec<Ask> {
        let (votes, count) = (self.votes_in(slot), self.scenario.operators.nodes);
        let draw = |purpose| stream(self.scenario.seed, purpose, slot.0);
        let usual_range = votes.usual_release_ms(self.scenario.chain.slot_ms);
        let late = votes.late.unwrap_or_default();
        let late_range = late.release_ms.unwrap_or(usual_range);

        let late = pick(draw("late"), late.share, count);
        let offline = pick(draw("offline"), votes.offline, count);
        let absent = pick(draw("absent"), votes.absent, self.scenario.chain.validators);
        let values = deal(draw("heads"), &votes.heads.unwrap_or(vec![1.0]), count);
        let moments: Vec<f64> = draw("release").random_iter().take(count as usize).collect();

        let has = |set: &[u32], member| set.binary_search(&member).is_ok();
        let voting = signers
            .map(|signer| (signer, &self.signers[signer]))
            .filter(|(_, it)| !it.validators.is_empty() && !has(&offline, it.operator));
        voting
            .map(|(signer, it)| {
                let [from, to] = if has(&late, it.operator) { late_range } else { usual_range };
                let ms = from + (to - from) * moments[it.operator as usize];
                Ask {
                    signer,
                    node: it.node,
                    operator: it.operator,
                    after: Duration::from_micros((ms * 1e3).round() as u64),
                    value: values[it.operator as usize],
                    absent: it
                        .validators
                        .iter()
                        .copied()
                        .filter(|validator| has(&absent, validator.0))
                        .collect(),
                }
            })
            .collect()
    }
}
