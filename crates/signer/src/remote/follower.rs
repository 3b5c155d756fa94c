//! The signer's connection to one node: reading the chain from it, and giving it votes.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Result, bail};
use chain::Monotonic;
use futures::TryStreamExt;
use futures::future::{OptionFuture, join3};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::Serialize;
use serde_utils::quoted_u32::Quoted;
use tokio::sync::Notify;
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{info, warn};
use types::{
    AttestationData, BatchAttestation, FeedKind, Hash256, Slot, Spec, ValidatorIndex, WireAttestation,
};

use super::client::{BATCHES, Client, Head, MEMBERSHIPS, Notice, OnDuty, SINGLES};
use super::gateway::{Gateways, Way};
use super::host::{Duties, Knowledge, Parcel, Question};
use super::metrics::Metrics;
use super::status::Status;
use super::witness::{TIME_KEEPS, Witness};
use crate::aggregator::Unfinished;
use crate::service::Mailbox;
use crate::{Aggregator, Clock, Progress, Reached, credentials};

const RECONNECT_EVERY: Duration = Duration::from_millis(100);
/// How soon to ask again for what a node does not have yet, or to offer again what it could not take yet.
const RETRY_EVERY: Duration = Duration::from_millis(10);
/// A node prepares the next slot soon after half of this one, and we seal it at about three quarters.
const FETCH_DUTIES_AT: f64 = 0.6;
/// The part of a slot by which a spare's head must come before the votes are due, for them to be in time.
const LAST_CALL_DIVISOR: u32 = 32;
/// The part of a slot after they are due for which a node may wait for its beacon node, as a validator client does.
const LAST_ANSWER_DIVISOR: u32 = 8;
/// The part of a slot after which each node is asked the time again.
const ASK_TIME_DIVISOR: u32 = 8;
/// The part of a slot for which a vote waits to hear which block decides its duties: a beacon node's time for an answer.
const DECIDER_DIVISOR: u32 = 4;
const POSTS_AT_ONCE: usize = 8;
/// Beyond that many, the pause between two. A late vote's reply waits for its wave, and the next votes must not miss it.
const POST_EVERY: Duration = Duration::from_millis(100);
const PARCELS_AT_ONCE: usize = 64;
/// Singles in one request, well within the node's limit on a body.
const ITEMS_AT_ONCE: usize = 4096;

pub(super) struct Follower {
    pub node: Client,
    pub spec: Spec,
    pub clock: Clock,
    /// The signer's own.
    pub monotonic: Clock<Monotonic>,
    pub knowledge: Arc<Knowledge>,
    pub signer: Mailbox,
    pub metrics: Arc<Metrics>,
    /// How long the nodes listed before this one have to answer a question first.
    pub patience: Duration,
    /// Whether this node is sent only what those before it do not take.
    pub fail_over: bool,
    /// This node's place in the list.
    pub rank: usize,
    /// For each node in the list, whether we are connected to it.
    pub connected: Arc<[AtomicBool]>,
    /// Whose credential each has.
    pub places: credentials::Places,
    /// All of them, as ways to a beacon chain.
    pub gateways: Arc<[Way]>,
    /// Duties were fetched without an answer about the keys that are no validators yet.
    pub look_up_failed: Notify,
    /// The slot in which it last warned that it cannot read the duties.
    pub warned_in: AtomicU64,
}

impl Follower {
    /// Never returns. Each time that the node comes back, it gets the current slot's votes again.
    pub(super) async fn run(self, outbox: Receiver<Arc<Parcel>>) {
        let (witness, every) = (self.witness(), self.spec.slot_duration() / ASK_TIME_DIVISOR);
        let time = OptionFuture::from(self.has_own_time().then(|| witness.keep_asking(every)));
        join3(self.keep_connected(outbox), self.repeat_look_ups(), time).await;
    }

    async fn keep_connected(&self, mut outbox: Receiver<Arc<Parcel>>) -> Infallible {
        let (mut reported, mut aggregating) = (String::new(), Unfinished::default());
        let _shown_from_the_start = self.metrics.refused_by(self.node.url.as_str());
        self.metrics.connected(self.node.url.as_str()).set(0);
        loop {
            let Err(error) = self.session(&mut outbox, &mut reported, &mut aggregating).await;
            if self.connected[self.rank].swap(false, Relaxed) && self.fail_over {
                // It may have taken votes and died with them.
                let _ = self.signer.resend();
            }
            self.metrics.connected(self.node.url.as_str()).set(0);
            let advice = https::tls_advice(&error, "--ca-file").map(|advice| format!(": {advice}"));
            let error = format!("{}{}", error.root_cause(), advice.unwrap_or_default());
            if error != reported {
                warn!(node = %self.node.url, error, "cannot use this node; will keep trying");
                reported = error;
            }
            sleep(RECONNECT_EVERY).await;
        }
    }

    async fn session(
        &self,
        outbox: &mut Receiver<Arc<Parcel>>,
        reported: &mut String,
        aggregating: &mut Unfinished,
    ) -> Result<Infallible> {
        self.node.greet(&self.spec).await?;
        // A node that leaves out the headers on the time never counts as connected.
        self.node.status().await?;
        let mut notices = pin!(self.node.notices().await?);
        info!(node = %self.node.url, "connected");
        reported.clear();
        while outbox.try_recv().is_ok() {}
        self.connected[self.rank].store(true, Relaxed);
        self.metrics.connected(self.node.url.as_str()).set(1);
        self.signer.resend()?;
        let listen = async {
            let unquoted =
                |validators: Vec<Quoted<ValidatorIndex>>| validators.iter().map(|it| it.value).collect();
            while let Some(notice) = notices.try_next().await? {
                let _ = match notice {
                    Notice::Split(split) => self.signer.split(split.slot, unquoted(split.validators)),
                    Notice::SharedKeys(keys) => self.signer.note_shared(unquoted(keys.validators)),
                };
            }
            bail!("it has stopped")
        };
        let gateway = self.gateway();
        let aggregator =
            Aggregator { gateway: &gateway, signer: &self.signer, spec: &self.spec, clock: &self.clock };
        let (places, slot) = (self.places.clone(), self.spec.slot_duration());
        tokio::select! {
            error = listen => error,
            never = credentials::supply(&self.node, self.rank, places, &self.signer, slot) => match never {},
            never = super::sitting_out::tell(&self.node, &self.signer, &self.knowledge, &self.spec, &self.clock) => match never {},
            error = self.deliver(outbox) => error,
            error = self.read_heads() => error,
            never = self.read_duties() => match never {},
            never = gateway.watch(&self.clock), if self.spec.feed != FeedKind::Development => match never {},
            never = aggregator.resume(aggregating), if self.spec.feed == FeedKind::Beacon => match never {},
        }
    }

    /// Whether the chain tells the time. The development chain's is only the node's clock.
    fn has_own_time(&self) -> bool {
        self.spec.feed != FeedKind::Development
    }

    fn witness(&self) -> Witness<'_> {
        Witness { node: &self.node, rank: self.rank, knowledge: &self.knowledge, monotonic: &self.monotonic }
    }

    fn gateway(&self) -> Gateways<'_> {
        Gateways { ways: &self.gateways, connected: &self.connected, rank: self.rank, spec: &self.spec }
    }

    fn current_slot(&self) -> Option<Slot> {
        self.spec.slot_at((self.clock)())
    }

    /// In steps, so that a change of the clock is noticed.
    async fn sleep_towards(&self, unix_time: Duration) {
        sleep(unix_time.saturating_sub((self.clock)()).min(self.spec.slot_duration() / 4)).await;
    }

    /// Whether this node may give the head and the duties of `slot`. It may be on another fork than those before it in
    /// the list, or stuck, so it waits while one of those has a chain and may still give them. One that is far behind another waits too.
    fn has_say_in(&self, slot: Slot) -> bool {
        let (due, length) = (self.spec.votes_due(slot), self.spec.slot_duration());
        let overdue = match self.spec.feed {
            FeedKind::Development => return true,
            FeedKind::External => due - length / LAST_CALL_DIVISOR,
            FeedKind::Beacon => due + length / LAST_ANSWER_DIVISOR + self.patience,
        };
        (self.clock)() >= overdue || self.gateway().has_first_say()
    }

    async fn read_heads(&self) -> Result<Infallible> {
        loop {
            let asked = Question { key_changes: self.knowledge.key_changes(), at: (self.monotonic)() };
            let Some(slot) = self.current_slot() else {
                // The development chain is nothing but the clock. Any other must speak for itself.
                if self.spec.feed == FeedKind::Development {
                    self.hear(Progress::default(), None, asked);
                }
                self.sleep_towards(self.spec.slot_start(Slot(0))).await;
                continue;
            };
            let keys_changed = self.knowledge.keys_changed.notified();
            if self.knowledge.has_head(slot) {
                tokio::select! {
                    () = self.sleep_towards(self.spec.slot_start(slot + 1) + self.patience) => {}
                    // A new key is barred from the slot of its first report.
                    () = keys_changed => {}
                }
                continue;
            }
            // The development chain's slot is only the node's clock. To believe one that has leapt would bar us until then.
            let is_credible = |status: &Status| {
                self.spec.feed != FeedKind::Development
                    || status.slot.saturating_add(status.unsure_by) <= slot + 1
            };
            if let Some(status) = self.node.status().await?.filter(is_credible) {
                self.witness().note(&status, asked.at);
                if self.spec.feed == FeedKind::Beacon {
                    self.carry_time_on(&status, asked);
                }
                let progress =
                    Progress { slot: Some(status.slot), unsure_by: status.unsure_by, source: None };
                let progress = progress.within(&self.spec, status.bounds.as_ref());
                let chain_slot = progress.slot.unwrap_or(status.slot);
                // At once, since the head waits for the slot's block, and that may be waiting for our signature.
                if chain_slot > Slot(0) {
                    self.hear(progress, None, asked);
                }
                // With the head we stop asking for this slot, so what the signer needs besides must be known by then.
                let knows_time = status.bounds.is_some() && self.knowledge.peers_time().is_some();
                let is_wanted = chain_slot >= slot && knows_time && self.has_say_in(slot);
                let told_at = (self.monotonic)();
                let head = if is_wanted { self.fetch_head(slot).await? } else { None };
                // A node holds that question open, and may meanwhile hear from the only clock that is right.
                if head.is_some() && self.has_own_time() && (self.monotonic)() > told_at + TIME_KEEPS {
                    self.witness().ask().await?;
                }
                // Its slot is a later one if one of its beacon nodes' clocks is ahead.
                let source = head.as_ref().map(|head| head.source.epoch);
                // A node whose feed has said nothing yet answers 0, which must not pass for catching up.
                if chain_slot > Slot(0) || head.is_some() {
                    self.hear(Progress { source, ..progress }, head, asked);
                    self.signer.wake();
                }
            }
            sleep(RETRY_EVERY).await;
        }
    }

    /// A node whose beacon nodes are down carries their last word on the time forward, unless it restarts. Then we do.
    fn carry_time_on(&self, status: &Status, asked: Question) {
        let (way, now) = (&self.gateways[self.rank], (self.monotonic)());
        let mut last = way.last_time.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
        // A beacon node that only gives errors sets an upper bound, and shows no slot to have begun.
        if let Some(bounds) = status.bounds.as_ref().filter(|_| status.slot > Slot(0)) {
            *last =
                Some([Reached { time: bounds.start, by: now }, Reached { time: bounds.end, by: asked.at }]);
        } else if let Some([earliest, latest]) = last.map(|ends| ends.map(|it| it.at(now))) {
            let progress = Progress { slot: self.spec.slot_at(latest), ..Progress::default() };
            self.hear(progress.within(&self.spec, Some(&(earliest..latest))), None, asked);
        }
    }

    fn hear(&self, progress: Progress, head: Option<AttestationData>, asked: Question) {
        self.knowledge.hear(progress, head, asked, || self.current_slot().unwrap_or_default());
    }

    /// This node's, unless that lacks the slot's block and another node has come further on the same fork.
    async fn fetch_head(&self, slot: Slot) -> Result<Option<AttestationData>> {
        let Some(own) = self.node.head(slot).await? else { return Ok(None) };
        if let Some((way, later)) = self.gateway().ahead_of(&own).await
            && let Ok(true) = timeout(self.spec.slot_duration() / 4, self.has_duties_for(way, &later)).await
        {
            return Ok(Some(self.take_head(way, later).await));
        }
        let way = &self.gateways[self.rank];
        Ok(OptionFuture::from(self.has_duties_for(way, &own).await.then(|| self.take_head(way, own))).await)
    }

    /// A vote counts only on the chain of the node that gave its head, and so under that node's forks.
    async fn take_head(&self, way: &Way, head: Head) -> AttestationData {
        // A fork begins with an epoch, and the node may have settled on it only with this head.
        if self.spec.feed == FeedKind::Beacon && head.value.slot.0.is_multiple_of(self.spec.slots_per_epoch) {
            _ = timeout(self.spec.slot_duration() / LAST_CALL_DIVISOR, way.read_forks()).await;
        }
        if !self.knowledge.has_head(head.value.slot) {
            way.lend_forks(&self.spec);
        }
        head.value
    }

    /// If a reorg has changed the duties that go with a node's head, those are fetched from it first.
    async fn has_duties_for(&self, way: &Way, head: &Head) -> bool {
        let (slot, epoch) = (head.value.slot, self.spec.epoch_of(head.value.slot));
        let mut root = head.dependent_root;
        // A node that has just started has a head before it has any committees, and a reorg may have come while it was away.
        if root.is_none() && self.knowledge.dependent_root(epoch).is_some() {
            let asked = timeout(self.spec.slot_duration() / DECIDER_DIVISOR, way.node.dependent_root(epoch));
            root = asked.await.ok().and_then(Result::ok).flatten();
        }
        let held = self.knowledge.dependent_root(epoch);
        let is_reshuffled = root.zip(held).is_some_and(|(root, held)| root != held);
        !is_reshuffled || self.knowledge.has_head(slot) || self.fetch_duties(way, slot, root).await
    }

    async fn read_duties(&self) -> Infallible {
        loop {
            let current = self.current_slot();
            let upcoming = current.map_or(Slot(0), |slot| slot + 1);
            let lead = self.spec.slot_duration().mul_f64(1.0 - FETCH_DUTIES_AT).saturating_sub(self.patience);
            let due = self.spec.slot_start(upcoming).saturating_sub(lead);
            let wanted = current.into_iter().chain(((self.clock)() >= due).then_some(upcoming));
            let mut complete = true;
            for slot in wanted {
                complete &= self.knowledge.has_duties(self.spec.epoch_of(slot))
                    || (self.has_say_in(slot)
                        && self.fetch_duties(&self.gateways[self.rank], slot, None).await);
            }
            if complete {
                self.sleep_towards(due).await;
            }
            sleep(5 * RETRY_EVERY).await;
        }
    }

    /// A failure may be a beacon node's alone, so it does not end the session, which has the running slot's votes and
    /// aggregates under way.
    async fn fetch_duties(&self, way: &Way, slot: Slot, wanted: Option<Hash256>) -> bool {
        self.try_duties(way, slot, wanted).await.unwrap_or_else(|error| {
            let now = self.current_slot().unwrap_or_default().0;
            if self.warned_in.swap(now, Relaxed) != now {
                let error = error.root_cause().to_string();
                warn!(node = %way.node.url, slot = slot.0, error, "cannot read the duties; will keep trying");
            }
            false
        })
    }

    /// False if the node has none yet, or none that the block `wanted` decides.
    async fn try_duties(&self, way: &Way, slot: Slot, wanted: Option<Hash256>) -> Result<bool> {
        let (key_changes, epoch) = (self.knowledge.key_changes(), self.spec.epoch_of(slot));
        // First, so that a reorg in between shows with the next head.
        let dependent_root = match self.spec.feed {
            FeedKind::Beacon | FeedKind::External => match way.node.dependent_root(epoch).await? {
                Some(root) if wanted.is_none_or(|wanted| wanted == root) => Some(root),
                _ => return Ok(false),
            },
            FeedKind::Development => None,
        };
        if self.knowledge.validators().is_empty() {
            if !self.look_up_keys().await? {
                return Ok(false);
            }
        } else if !matches!(timeout(self.spec.slot_duration() / 8, self.look_up_keys()).await, Ok(Ok(true))) {
            // The keys that are known to be validators must not wait for the others.
            self.look_up_failed.notify_one();
        }
        let validators = self.knowledge.validators();
        let listed = way.node.duties(&self.spec, slot, &validators, dependent_root).await?;
        let Some((listed, on_duty)) = listed else { return Ok(false) };
        if self.spec.feed == FeedKind::External && self.finds_other_indices(way, &on_duty).await {
            return Ok(false);
        }
        // A node that has an epoch's duties has heard of its fork.
        if self.spec.feed == FeedKind::Beacon {
            if !way.read_forks().await? {
                return Ok(false);
            }
            self.gateway().choose_forks();
        }
        self.knowledge.learn_duties(
            epoch,
            Duties { listed, key_changes, validators: validators.len(), dependent_root },
        );
        self.signer.wake();
        Ok(true)
    }

    /// A chain of one's own may take back a deposit, and give that key another index.
    async fn finds_other_indices(&self, way: &Way, on_duty: &OnDuty) -> bool {
        let doubted = self.knowledge.unconfirmed(on_duty);
        !doubted.is_empty() && {
            // Most have only left, or are yet to join, and the others must not wait for them.
            let found = timeout(self.spec.slot_duration() / 8, way.node.indices(&doubted)).await;
            self.knowledge.renumber(found.ok().and_then(Result::ok).flatten().unwrap_or_default(), on_duty)
        }
    }

    /// Finds out which of the other keys have become validators. False if the node cannot say yet.
    async fn look_up_keys(&self) -> Result<bool> {
        let found = self.node.indices(&self.knowledge.unregistered()).await?;
        Ok(found.map(|found| self.knowledge.register(found)).is_some())
    }

    /// If it finds any, the duties are out of date, and so are fetched again.
    async fn repeat_look_ups(&self) -> Infallible {
        loop {
            self.look_up_failed.notified().await;
            while !matches!(self.look_up_keys().await, Ok(true)) {
                sleep(self.spec.slot_duration() / 4).await;
            }
        }
    }

    /// Whether a node that is listed before this one is connected.
    fn has_earlier_node(&self) -> bool {
        self.connected[..self.rank].iter().any(|earlier| earlier.load(Relaxed))
    }

    /// Posts whatever has gathered, without waiting for the node to have checked the last lot.
    async fn deliver(&self, outbox: &mut Receiver<Arc<Parcel>>) -> Result<Infallible> {
        let (mut posts, mut parcels) = (FuturesUnordered::new(), Vec::new());
        let mut posted_at = Instant::now();
        loop {
            let pause = (posts.len() >= POSTS_AT_ONCE).then(|| sleep_until(posted_at + POST_EVERY));
            let gathered = async {
                OptionFuture::from(pause).await;
                outbox.recv_many(&mut parcels, PARCELS_AT_ONCE).await
            };
            tokio::select! {
                1.. = gathered => {
                    posts.push(self.post_parcels(std::mem::take(&mut parcels)));
                    posted_at = Instant::now();
                }
                Some(posted) = posts.next() => posted?,
                else => bail!("the signer has stopped"),
            }
        }
    }

    async fn post_parcels(&self, mut parcels: Vec<Arc<Parcel>>) -> Result<()> {
        if self.fail_over {
            if self.has_earlier_node() {
                sleep(self.patience).await;
            }
            parcels.retain(|parcel| !parcel.taken.load(Relaxed));
        }
        let memberships =
            parcels.iter().flat_map(|parcel| &parcel.memberships).map(|it| (it.slot, it)).collect();
        let (mut batches, mut singles) = (Vec::new(), Vec::new());
        for vote in parcels.iter().flat_map(|parcel| &parcel.votes) {
            match vote {
                WireAttestation::Batch(batch) => batches.push((batch.data.slot, batch)),
                WireAttestation::Single(single) => singles.push((single.data.slot, single)),
            }
        }
        let singles = singles.chunks(ITEMS_AT_ONCE).map(|some| self.post(SINGLES, some.to_vec(), |_| ()));
        let singles = futures::future::try_join_all(singles);
        let memberships = self.post(MEMBERSHIPS, memberships, |_| ());
        let batches = self.post(BATCHES, batches, |batch| self.split(batch));
        let (memberships, batches, singles) = tokio::try_join!(memberships, batches, singles)?;
        if memberships && batches && !singles.contains(&false) {
            parcels.iter().for_each(|parcel| parcel.taken.store(true, Relaxed));
        }
        Ok(())
    }

    /// For a batch that does not fit the node's committees, which may be a reorg behind, or was sealed before the forks
    /// changed. Singles wait for the new committees, and are handed to the chain in any case.
    fn split(&self, batch: &BatchAttestation) {
        let slot = batch.data.slot;
        let _ = self.signer.split(slot, self.knowledge.members_of(self.spec.epoch_of(slot), batch));
    }

    /// Offers items until each is counted, refused for good, or past its slot. False if any was refused.
    async fn post<T: Serialize>(
        &self,
        path: &str,
        mut items: Vec<(Slot, &T)>,
        on_misfit: impl Fn(&T),
    ) -> Result<bool> {
        let mut all_taken = true;
        loop {
            items.retain(|(slot, _)| Some(*slot) >= self.current_slot());
            if items.is_empty() {
                return Ok(all_taken);
            }
            let body: Vec<&T> = items.iter().map(|(_, item)| *item).collect();
            if let Some(failures) = self.node.submit(path, &body).await? {
                let (mut again, mut refused) = (Vec::new(), None);
                for failure in failures {
                    let Some(&(slot, item)) = items.get(failure.index) else { continue };
                    let wanted: Vec<_> = failure.resend.iter().flatten().map(|it| it.value).collect();
                    if matches!(failure.reason.as_str(), "too_early" | "over_quota" | "unknown_value") {
                        again.push((slot, item));
                    } else if !wanted.is_empty() {
                        let _ = self.signer.split(slot, wanted);
                    } else {
                        if matches!(failure.reason.as_str(), "malformed" | "bad_signature") {
                            on_misfit(item);
                        }
                        self.metrics.refused_by(self.node.url.as_str()).inc();
                        refused = Some(failure.message);
                    }
                }
                if let Some(why) = refused {
                    warn!(node = %self.node.url, path, why, "the node refused some of what we sent");
                    all_taken = false;
                }
                items = again;
            }
            if !items.is_empty() {
                sleep(2 * RETRY_EVERY).await;
            }
        }
    }
}
