//! Reads the committees of the feed's oldest epoch up to the next, and the keys of validators that are new in them.
//! They are read side by side, so that a slow one holds up no other.
//!
//! It asks which block decides each, and reads them again if a reorg has replaced that block: at once when a head names
//! another or the followed node changes, and twice a slot in case an event was lost. Until that has succeeded the epoch
//! is *in doubt*, and no signer votes in it. The followed node says which block it is; a spare may only list the committees.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chain::{Committees, EpochInfo, Feed, Registry, Roster};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};
use types::{Epoch, Hash256, MAX_VALIDATORS, Slot, Spec};

use crate::client::{Committee, Duty, contained};
use crate::{BeaconFeed, BeaconNode, Pool};

/// The shares of a slot at which it asks: before the node prepares the next slot, and before its signer does.
const ASK_AT: [f64; 2] = [0.4, 0.65];
/// After a failure it waits for the first of these, and then twice as long each time.
const RETRY_AFTER: Duration = Duration::from_millis(20);
const RETRY_EVERY: Duration = Duration::from_millis(250);
/// How many slots before an epoch its committees are put together from duties, if they cannot be had otherwise. That reads
/// twenty times as much, and the next block would end the need.
const BY_DUTIES_FROM: u64 = 8;

pub(crate) struct Epochs<'a> {
    pub pool: &'a Pool,
    pub feed: &'a BeaconFeed,
    pub roster: Arc<Roster>,
    /// The network file's validators, and all that have joined since.
    pub longest: Mutex<Arc<Registry>>,
}

impl Epochs<'_> {
    /// Never returns. Votes wait for `on_reshuffle`, which is called when an epoch has got other committees.
    pub(crate) async fn run<F: Future>(self, on_reshuffle: impl Fn() -> F) {
        let (spec, mut readers, mut being_read) =
            (self.feed.spec(), FuturesUnordered::new(), BTreeSet::new());
        loop {
            let (now, slot, failed_over) = (self.feed.now(), self.slot(), self.pool.failed_over());
            let unread = self.wanted().filter(|epoch| being_read.insert(*epoch));
            readers.extend(unread.map(|epoch| self.settle(epoch, &on_reshuffle)));
            let ask_at =
                |slot| ASK_AT.map(|share| spec.slot_start(slot) + spec.slot_duration().mul_f64(share));
            let next = ask_at(slot).into_iter().find(|at| now < *at).unwrap_or(ask_at(slot + 1)[0]);
            let reading = async {
                while let Some(epoch) = readers.next().await {
                    being_read.remove(&epoch);
                }
                std::future::pending().await
            };
            tokio::select! {
                () = reading => {}
                () = self.feed.sleep_through(now..next) => {}
                () = self.feed.new_doubt.notified() => {}
                () = failed_over => {}
            }
        }
    }

    fn slot(&self) -> Slot {
        self.feed.spec().slot_at(self.feed.now()).unwrap_or(Slot(0))
    }

    fn running(&self) -> Epoch {
        self.feed.spec().epoch_of(self.slot())
    }

    /// Before genesis, epoch 0 is the next.
    fn wanted(&self) -> RangeInclusive<Epoch> {
        let (running, has_begun) = (self.running(), self.feed.spec().slot_at(self.feed.now()).is_some());
        self.feed.oldest_epoch()..=running + u64::from(has_begun)
    }

    fn is_lacking(&self, epoch: Epoch) -> bool {
        self.feed.epoch(epoch).is_none() || self.feed.doubt(epoch).is_some()
    }

    /// Checks the epoch, and reads it for as long as it is wanted and lacking. Returns it.
    async fn settle<F: Future>(&self, epoch: Epoch, on_reshuffle: impl Fn() -> F) -> Epoch {
        let slot_duration = self.feed.spec().slot_duration();
        self.pool.any_usable().await;
        // After a start the running epoch has the beacon node to itself for a while, and new keys are read only once.
        let head_start = async {
            while epoch != self.running() && self.feed.epoch(self.running()).is_none() {
                sleep(RETRY_AFTER / 4).await;
            }
        };
        _ = timeout(slot_duration, head_start).await;
        let (mut warned, mut pause) = (None, RETRY_AFTER);
        // One that has ended is in doubt whenever the running one has changed, and so needs no check.
        while self.wanted().contains(&epoch) && (epoch >= self.running() || self.is_lacking(epoch)) {
            let (slot, failed_over) = (self.slot(), self.pool.failed_over());
            let outcome = contained(self.refresh(slot, epoch, &on_reshuffle)).await;
            if !self.is_lacking(epoch) {
                break;
            }
            let Err(error) = outcome else { continue };
            // No vote waits for an epoch that has ended, and not every beacon node tells of one.
            let has_ended = epoch < self.running();
            if warned.replace(slot).is_none_or(|last| last != slot && !has_ended) {
                warn!(epoch, error = format!("{error:#}"), "cannot read this epoch's committees");
            }
            _ = timeout(pause, failed_over).await;
            pause = (2 * pause).min(if has_ended { slot_duration / 2 } else { RETRY_EVERY });
            self.pool.any_usable().await;
        }
        epoch
    }

    /// If it succeeds, the doubts that there were about the epoch are settled.
    async fn refresh<F: Future>(&self, now: Slot, epoch: Epoch, on_reshuffle: impl Fn() -> F) -> Result<()> {
        let (old, doubt) = (self.feed.epoch(epoch), self.feed.doubt(epoch));
        let held = old.as_ref().map(|info| info.seed);
        let read = self.pool.ask(|node| self.read(node, now, epoch, held)).await?;
        if let Some(info) = read {
            let seed = info.seed;
            let is_reshuffled = old.is_some_and(|old| old.committees != info.committees);
            if info.registry.count() > self.longest.lock().count() {
                *self.longest.lock() = info.registry.clone();
            }
            for before in (self.feed.oldest_epoch()..epoch).filter(|_| epoch == self.running()) {
                // The same reorg may have changed that one, by a block that no head names.
                self.feed.hear_dependent_root(before, Hash256::ZERO);
            }
            self.feed.set_epoch(epoch, info);
            if is_reshuffled {
                info!(epoch, "a reorg has changed this epoch's committees");
                on_reshuffle().await;
            }
            self.feed.settle(epoch, seed);
        }
        doubt.inspect(|doubt| self.feed.settle(epoch, *doubt));
        Ok(())
    }

    /// None if the block that decides the epoch is still `held`.
    async fn read(
        &self,
        node: &BeaconNode,
        now: Slot,
        epoch: Epoch,
        held: Option<Hash256>,
    ) -> Result<Option<EpochInfo>> {
        let root = self.pool.dependent_root(node, epoch).await?;
        if self.pool.is_preferred(node) {
            self.feed.hear_dependent_root(epoch, root);
        } else {
            let is_ours = self.is_ours(node, epoch, root);
            ensure!(is_ours, "another block may decide its committees than those of the followed node");
        }
        if held == Some(root) {
            return Ok(None);
        }
        let listed = self.list(node, now, epoch).await?;
        let (committees, count) = assemble(self.feed.spec(), epoch, listed)?;
        let registry = self.registry(node, count).await?;
        ensure!(
            self.pool.dependent_root(node, epoch).await? == root,
            "its chain reorganised while it was read"
        );
        Ok(Some(EpochInfo {
            seed: root,
            committees: Some(Arc::new(committees)),
            registry,
            roster: self.roster.clone(),
        }))
    }

    async fn list(&self, node: &BeaconNode, now: Slot, epoch: Epoch) -> Result<Vec<Committee>> {
        if let Ok(listed) = node.committees("head", epoch).await {
            return Ok(listed);
        }
        // The head's state is of its block's slot, which after empty slots may be too early.
        let error = match node.committees(&now.to_string(), epoch).await {
            Ok(listed) => return Ok(listed),
            Err(error) => error,
        };
        // Some beacon nodes bring it forward only for duties.
        let spec = self.feed.spec();
        let is_near = now + BY_DUTIES_FROM >= spec.first_slot(epoch);
        ensure!(is_near && spec.epoch_of(node.syncing().await?.head_slot) < epoch.saturating_sub(1), error);
        let mut count = self.longest.lock().count();
        let count_one = |_| {
            count += 1;
            Ok(())
        };
        let later = self.longest.lock().count()..MAX_VALIDATORS;
        node.keys(later, count_one).await?;
        let duties = node.duties(epoch, count).await?;
        tokio::task::spawn_blocking(|| by_duties(duties)).await?
    }

    /// Whether a spare is to be believed that `root` decides the epoch. If the followed node has not said which block does,
    /// the spare must be on its fork, as for a value. Before genesis there is only one.
    fn is_ours(&self, spare: &BeaconNode, epoch: Epoch, root: Hash256) -> bool {
        let Some((spare, followed)) = self.pool.rank_of(spare).zip(self.pool.preferred()) else {
            return false;
        };
        match self.feed.dependent_root(epoch).or_else(|| self.feed.decider(followed, epoch)) {
            Some(ours) => ours == root,
            None => {
                self.feed.keeps_up_with(spare, followed)
                    || self.feed.spec().slot_at(self.feed.now()).is_none()
            }
        }
    }

    /// The network file's validators, and later ones up to `count`.
    ///
    /// Homes by index depend on how many there are, so that must follow from the epoch's committees alone, and
    /// not from what a node happens to have read before.
    async fn registry(&self, node: &BeaconNode, count: u32) -> Result<Arc<Registry>> {
        let mut registry = self.longest.lock().clone();
        if count.max(registry.genesis_count()) < registry.count() {
            Arc::make_mut(&mut registry).truncate(count);
        }
        let lacking = registry.count()..count;
        node.keys(lacking, |key| Ok(Arc::make_mut(&mut registry).add(key, None, 0).map(drop)?)).await?;
        ensure!(registry.count() >= count, "its committees name validators that it does not list");
        Ok(registry)
    }
}

/// The committees that all validators' duties add up to.
fn by_duties(mut duties: Vec<Duty>) -> Result<Vec<Committee>> {
    duties.sort_unstable_by_key(|it| (it.slot, it.committee_index, it.validator_committee_index));
    let committee = |duties: &[Duty]| {
        let Duty { slot, committee_index: index, committee_length, .. } = duties[0];
        let is_whole = duties.iter().map(|it| it.validator_committee_index).eq(0..committee_length);
        ensure!(is_whole, "its duties do not fill their committees");
        Ok(Committee { slot, index, validators: duties.iter().map(|it| it.validator_index).collect() })
    };
    let is_same =
        |one: &Duty, other: &Duty| (one.slot, one.committee_index) == (other.slot, other.committee_index);
    duties.chunk_by(is_same).map(committee).collect()
}

/// Checks a beacon node's list. Also gives the count of validators up to the last that is in it.
pub(crate) fn assemble(spec: &Spec, epoch: Epoch, mut listed: Vec<Committee>) -> Result<(Committees, u32)> {
    listed.sort_unstable_by_key(|committee| (committee.slot, committee.index));
    let per_slot = listed.last().context("it lists no committees")?.index.saturating_add(1);
    ensure!(per_slot <= spec.committees_per_slot, "it lists {per_slot} committees in a slot");
    let mut members = Vec::with_capacity(listed.iter().map(|it| it.validators.len()).sum());
    members.extend(listed.iter().flat_map(|it| &it.validators).map(|member| member.value));
    let last = members.iter().max().context("its committees are empty")?.0;
    ensure!(last < MAX_VALIDATORS, "it has more than {MAX_VALIDATORS} validators");
    let mut seen = vec![false; last as usize + 1];
    let is_distinct = members.iter().all(|member| !std::mem::replace(&mut seen[member.index()], true));

    let committees = Committees::cut(spec, epoch, per_slot, members);
    let fits = |it: &Committee| {
        it.validators.len() <= spec.largest_committee() as usize
            && it.validators.iter().map(|it| &it.value).eq(committees.committee(it.slot, it.index))
    };
    ensure!(
        is_distinct && listed.iter().all(fits),
        "its committees are not cut by the consensus spec's rule"
    );
    Ok((committees, last + 1))
}

#[cfg(test)]
mod tests {
    use chain::{KeyTable, Validators};
    use serde_json::json;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use chain::ranking::Standing;

    use super::*;

    /// Epoch 1 of a chain with two slots an epoch, from `(slot, index, members)`.
    fn assembled(listed: &[(u64, u32, &[u32])]) -> Result<(Committees, u32)> {
        let spec = Spec { slots_per_epoch: 2, committees_per_slot: 2, ..Spec::ethereum(1) };
        let listed = listed.iter().map(|(slot, index, members)| {
            json!({ "slot": slot, "index": index, "validators": Vec::from_iter(members.iter().map(u32::to_string)) })
        });
        assemble(&spec, 1, serde_json::from_value(listed.collect()).unwrap())
    }

    #[test]
    fn a_slot_has_as_many_committees_as_are_listed() {
        let (committees, count) = assembled(&[(3, 0, &[9, 2]), (2, 0, &[4])]).unwrap();
        let place = committees.assignment(2.into()).unwrap();
        assert_eq!((committees.per_slot(), count, place.slot, place.position), (1, 10, Slot(3), 1));
    }

    #[tokio::test]
    async fn keys_that_were_read_for_a_later_epoch_are_not_asked_for_again() {
        let mut longest = Registry::new(Arc::new(KeyTable::interop(2).unwrap()), Validators::new([None; 2]));
        let joined = bls::interop_keys(2..6);
        joined.iter().for_each(|key| _ = longest.add(*key, None, 0).unwrap());
        let (spec, nobody) = (Spec::ethereum(1), BeaconNode::new("http://127.0.0.1:1", RETRY_EVERY).unwrap());
        let (pool, feed) =
            (Pool::new(Vec::new(), &spec), BeaconFeed::new(&spec, Arc::new(Duration::default)));
        let epochs =
            Epochs { pool: &pool, feed: &feed, roster: Arc::default(), longest: Arc::new(longest).into() };
        let earlier = epochs.registry(&nobody, 4).await.unwrap();
        let indices = Vec::from_iter(joined.iter().map(|key| earlier.index_of(key.key())));
        assert_eq!((earlier.count(), indices), (4, vec![Some(2.into()), Some(3.into()), None, None]));
        assert_eq!(epochs.registry(&nobody, 1).await.unwrap().count(), 2, "the network file's always count");
    }

    /// A beacon node that names `root` in answer to any request.
    async fn naming(root: Hash256) -> BeaconNode {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", port.local_addr().unwrap());
        let body = json!({ "dependent_root": root }).to_string();
        let reply =
            format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = port.accept().await {
                _ = stream.read_u8().await;
                _ = stream.write_all(reply.as_bytes()).await;
                _ = stream.read_to_end(&mut Vec::new()).await;
            }
        });
        BeaconNode::new(&url, Duration::from_secs(600)).unwrap()
    }

    #[tokio::test]
    async fn a_spare_on_another_fork_does_not_list_an_epoch_that_is_not_held_yet() {
        let (spec, [ours, theirs]) = (Spec::ethereum(1), [1, 2].map(Hash256::repeat_byte));
        let pool = Pool::new(vec![naming(ours).await, naming(theirs).await, naming(ours).await], &spec);
        (0..3).for_each(|rank| pool.set_standing(rank, Standing::Usable));
        let feed = BeaconFeed::new(&spec, Arc::new(Duration::default));
        feed.set_deciders(0, vec![(0, Hash256::ZERO), (1, ours)]);
        let longest =
            Arc::new(Registry::new(Arc::new(KeyTable::interop(2).unwrap()), Validators::new([None; 2])));
        let epochs = Epochs { pool: &pool, feed: &feed, roster: Arc::default(), longest: longest.into() };
        // Its own block is given as held, so that a spare that is believed has nothing more to say.
        let is_believed = async |rank: usize, epoch, root| {
            epochs.read(&pool.nodes()[rank], Slot(0), epoch, Some(root)).await.is_ok()
        };
        assert!(!is_believed(1, 1, theirs).await);
        assert!(is_believed(2, 1, ours).await);
        (0..2).for_each(|rank| feed.set_head(rank, ours));
        assert!(is_believed(1, 2, theirs).await, "the followed node has said nothing of that one");
    }

    #[tokio::test]
    async fn a_spare_lists_an_epoch_that_the_followed_node_has_not_named_only_if_it_is_on_that_nodes_fork() {
        let (spec, block) = (Spec::ethereum(1), Hash256::repeat_byte);
        let pool = Pool::new(vec![naming(block(8)).await, naming(block(9)).await], &spec);
        (0..2).for_each(|rank| pool.set_standing(rank, Standing::Usable));
        let now = spec.slot_start(Slot(3));
        let feed = BeaconFeed::new(&spec, Arc::new(move || now));
        let longest =
            Arc::new(Registry::new(Arc::new(KeyTable::interop(2).unwrap()), Validators::new([None; 2])));
        let epochs = Epochs { pool: &pool, feed: &feed, roster: Arc::default(), longest: longest.into() };
        let is_believed = async || epochs.read(&pool.nodes()[1], Slot(3), 1, Some(block(9))).await.is_ok();
        assert!(!is_believed().await, "no head is known");
        for (child, parent) in [(2, 1), (3, 2), (4, 1)] {
            feed.note_parent(block(child), block(parent));
        }
        feed.set_head(0, block(2));
        for (head, expected) in [(2, true), (3, true), (4, false), (1, false)] {
            feed.set_head(1, block(head));
            assert_eq!(is_believed().await, expected, "with head {head}");
        }
    }

    #[test]
    fn a_list_that_no_chain_would_give_is_refused() {
        assert!(assembled(&[]).is_err());
        assert!(assembled(&[(2, 0, &[1]), (3, 0, &[1])]).is_err(), "a validator twice");
        assert!(assembled(&[(2, 0, &[1, 2, 3]), (3, 0, &[4])]).is_err(), "uneven");
        assert!(assembled(&[(0, 0, &[1]), (1, 0, &[2])]).is_err(), "another epoch");
        assert!(assembled(&[(2, 0, &[1]), (3, 2, &[2])]).is_err(), "too many committees");
        assert!(assembled(&[(2, 0, &[1]), (3, 0, &[u32::MAX])]).is_err(), "too many validators");
    }
}
