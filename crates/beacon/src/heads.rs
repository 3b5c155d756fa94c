//! Reads one beacon node's values, and so finds out whether it is usable.
//!
//! It is asked as each slot begins, on each new head, and at about the deadline in case an event was lost.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use tokio::time::timeout;
use tracing::{info, warn};
use types::{Epoch, Fork, KNOWN_FORKS, Slot, Spec};

use crate::client::{Head, Syncing, is_timeout};
use crate::feed::Report;
use crate::pool::Standing;
use crate::{BeaconFeed, BeaconNode, Pool};

const RECONNECT_EVERY: Duration = Duration::from_millis(200);

/// The beacon node's genesis or constants are not the network file's.
#[derive(Debug, thiserror::Error)]
#[error(
    "it is on another chain: its {name} is {theirs}, and the network file's is {ours}; \
     name another with --beacon-node, or get the network file of its chain"
)]
pub(crate) struct OtherChain {
    name: &'static str,
    theirs: String,
    ours: String,
}

pub(crate) struct Heads<'a> {
    pub pool: &'a Pool,
    pub feed: &'a BeaconFeed,
    pub rank: usize,
    pub on_news: &'a (dyn Fn() + Sync),
}

impl Heads<'_> {
    /// Never returns. Each failure goes to `on_failure`, and into the log unless it is the last one again.
    pub(crate) async fn run(self, on_failure: impl Fn(anyhow::Error)) {
        let mut logged = String::new();
        loop {
            let Err(error) = self.session(&mut logged).await;
            self.pool.demote(self.rank, if is_timeout(&error) { Standing::Slow } else { Standing::Unusable });
            // A refusal often names the slot, which is no news.
            let gist = error.root_cause().to_string().replace(|it: char| it.is_ascii_digit(), "");
            if gist != logged {
                let error = format!("{error:#}");
                warn!(beacon_node = %self.node(), error, "cannot use this beacon node; will keep trying");
                logged = gist;
            }
            on_failure(error);
            tokio::time::sleep(RECONNECT_EVERY).await;
        }
    }

    fn node(&self) -> &BeaconNode {
        &self.pool.nodes()[self.rank]
    }

    /// A beacon node's constants and forks change only when it restarts, which ends the session.
    async fn session(&self, logged: &mut String) -> Result<Infallible> {
        let question = self.feed.open_question();
        let (spec, (theirs, _)) = (self.feed.spec(), self.node().spec().await?);
        drop(question);
        check_same_chain(spec, &theirs)?;
        learn_forks(spec, &theirs, spec.epoch_of(spec.slot_at(self.feed.now()).unwrap_or(Slot(0))));
        let (mut heads, mut head) = (pin!(self.node().heads()), None);
        let mut latest_block = None;
        loop {
            let now = self.feed.now();
            let next_look = match spec.slot_at(now) {
                Some(slot) => {
                    self.read(&theirs, slot, head, &mut latest_block).await?;
                    let last_look = self.feed.last_look(slot);
                    if now < last_look { last_look } else { spec.slot_start(slot + 1) }
                }
                None => {
                    self.pool.set_standing(self.rank, Standing::Usable);
                    spec.slot_start(Slot(0))
                }
            };
            tokio::select! {
                next = heads.try_next() => head = Some(self.note_roots(next?.context("it has stopped")?)),
                () = self.feed.sleep_until(next_look) => {}
            }
            logged.clear();
        }
    }

    /// Before the new head's value is read, so that nobody votes for it by the duties of the fork that it has replaced.
    fn note_roots(&self, head: Head) -> Head {
        if self.pool.followed() == Some(self.rank) {
            let roots = [head.previous_duty_dependent_root, head.current_duty_dependent_root];
            for (root, epoch) in roots.into_iter().zip(self.feed.spec().epoch_of(head.slot)..=Epoch::MAX) {
                root.inspect(|root| self.feed.hear_dependent_root(epoch, *root));
            }
        }
        head
    }

    /// Also says whether it came in time. If not, another node is followed meanwhile, but a late answer beats none.
    async fn wait_for<T>(&self, answer: impl Future<Output = T>) -> (T, bool) {
        let mut answer = pin!(answer);
        if let Ok(answer) = timeout(self.node().timeout, &mut answer).await {
            return (answer, true);
        }
        warn!(beacon_node = %self.node(), "this beacon node is slow to answer");
        self.pool.note_problem(self.rank, &anyhow!("it has not answered for a quarter of a slot"));
        self.pool.demote(self.rank, Standing::Slow);
        (answer.await, false)
    }

    /// `latest_block` is the highest head slot that this session has been told of.
    async fn read(
        &self,
        theirs: &Spec,
        slot: Slot,
        head: Option<Head>,
        latest_block: &mut Option<Slot>,
    ) -> Result<()> {
        let spec = self.feed.spec();
        let (epoch, fork) = (spec.epoch_of(slot), spec.fork_name(slot));
        ensure!(
            theirs.version_at(epoch) == spec.version_at(epoch),
            "it is not on the {fork} fork, which has begun; upgrade it, or correct the network file's [[chain.fork]]"
        );
        ensure!(spec.forks.has_begun("electra", epoch), "its chain has not reached Electra");
        let asked_at = self.feed.monotonic();
        let _question = self.feed.open_question();
        let asking = async { tokio::join!(self.node().syncing(), self.node().value(slot)) };
        let ((syncing, value), is_prompt) = self.wait_for(asking).await;
        let syncing = syncing?;
        ensure!(!syncing.is_syncing, "it is syncing");
        ensure!(!syncing.is_optimistic, "its execution client has not verified its head");
        ensure!(
            is_prompt || !self.pool.has_usable_beside(self.rank),
            "it is slow to answer, and another is not"
        );
        // A beacon node calls itself synced while it is up to an epoch behind.
        let is_behind = self.feed.latest_block(slot.saturating_sub(2)) > Some(syncing.head_slot);
        ensure!(
            !(is_behind && self.pool.has_usable_beside(self.rank)),
            "it lacks a block that another has had for a slot"
        );
        // First, so that a signer whose clock is behind never takes an old slot for the present.
        let has_just_come = |block: &Slot| latest_block.is_some_and(|before| before < *block);
        let new_block = head.map(|head| head.slot).filter(has_just_come);
        *latest_block = new_block.max(Some(syncing.head_slot)).max(*latest_block);
        self.feed.hear_of(syncing.head_slot);
        if let Some(range) = time_by(spec, &syncing, new_block).filter(|_| is_prompt) {
            self.feed.note_time(self.rank, range, asked_at);
        }
        let value = value?;
        let has_block = head.is_some_and(|head| head.slot == slot && head.block == value.beacon_block_root);
        let is_followed = self.pool.followed().is_none_or(|followed| self.rank <= followed);
        self.feed.report(self.rank, slot, Report { value, has_block, is_followed })?;
        self.pool.set_standing(self.rank, Standing::Usable);
        (self.on_news)();
        Ok(())
    }
}

/// The range that a beacon node's clock is in, if it shows that. See `chain_time.rs`.
fn time_by(spec: &Spec, syncing: &Syncing, new_block: Option<Slot>) -> Option<Range<Duration>> {
    let by_distance =
        (syncing.sync_distance > 0).then(|| syncing.head_slot.saturating_add(syncing.sync_distance));
    let during =
        |slot: Slot| spec.slot_start(slot)..spec.slot_start(slot).saturating_add(spec.slot_duration());
    syncing.date.map(|date| date..date + Duration::from_secs(1)).or(by_distance.or(new_block).map(during))
}

fn check_same_chain(ours: &Spec, theirs: &Spec) -> Result<(), OtherChain> {
    let facts = |spec: &Spec| {
        [
            ("genesis_validators_root", spec.genesis_validators_root.to_string()),
            ("genesis_time", spec.genesis_time.to_string()),
            ("fork_version", spec.fork_version.to_string()),
            ("slot_ms", spec.slot_ms.to_string()),
            ("slots_per_epoch", spec.slots_per_epoch.to_string()),
            ("committees_per_slot", spec.committees_per_slot.to_string()),
            ("max_validators_per_committee", spec.max_validators_per_committee.to_string()),
        ]
    };
    let difference = facts(ours).into_iter().zip(facts(theirs)).find(|(ours, theirs)| ours != theirs);
    difference.map_or(Ok(()), |((name, ours), (_, theirs))| Err(OtherChain { name, theirs, ours }))
}

/// Takes a schedule that adds or moves forks. One that lacks a fork is from a beacon node that is not upgraded yet.
fn learn_forks(spec: &Spec, theirs: &Spec, epoch: Epoch) {
    let (ours, theirs) = (spec.forks.to_vec(), theirs.forks.to_vec());
    // Deadlines are the chain's to say: a network file may be older than the constants that give them.
    let is_kept =
        |fork: &Fork| theirs.iter().any(|it| Fork { deadlines: fork.deadlines, ..it.clone() } == *fork);
    let keeps_the_past = ours.iter().filter(|fork| fork.epoch <= epoch).all(is_kept);
    if theirs.len() >= ours.len() && keeps_the_past {
        for fork in theirs.iter().filter(|fork| !ours.contains(fork)) {
            info!(fork = fork.name, epoch = fork.epoch, "the chain has scheduled a fork");
        }
        spec.forks.replace(theirs);
    }
    if let Some(last) = spec.forks.at(Epoch::MAX).filter(|fork| !KNOWN_FORKS.contains(&&*fork.name)) {
        warn!(
            fork = last.name,
            epoch = last.epoch,
            "this fork is newer than this version of Sealcast; upgrade before it"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The epochs of our forks, after hearing of theirs in epoch 10.
    fn learnt(ours: &[Epoch], theirs: &[Epoch]) -> Vec<Epoch> {
        let spec = |epochs: &[Epoch]| {
            let fork = |(at, &epoch)| Fork {
                name: "fulu".into(),
                epoch,
                version: [at, 0, 0, 0].into(),
                deadlines: <_>::default(),
            };
            Spec { forks: Vec::from_iter((0..).zip(epochs).map(fork)).into(), ..Spec::ethereum(1) }
        };
        let ours = spec(ours);
        learn_forks(&ours, &spec(theirs), 10);
        ours.forks.to_vec().iter().map(|fork| fork.epoch).collect()
    }

    #[test]
    fn forks_are_added_and_moved_but_never_dropped_or_undone() {
        assert_eq!(learnt(&[0], &[0, 20]), [0, 20]);
        assert_eq!(learnt(&[0], &[0, 5]), [0, 5]);
        assert_eq!(learnt(&[0, 20], &[0, 30]), [0, 30]);
        assert_eq!(learnt(&[0, 20], &[0]), [0, 20]);
        assert_eq!(learnt(&[0, 5], &[0, 30]), [0, 5]);
    }
}
