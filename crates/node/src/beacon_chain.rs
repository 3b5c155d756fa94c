//! The beacon chain that a node runs beside, on a network whose feed is `beacon`.
//!
//! A reorg may give a slot other committees after the node has prepared it. It is then prepared again, unless it has
//! counted a vote, since an aggregate's bits mean nothing without them. Such a slot stays *reshuffled*: its aggregates fit
//! no block, and votes under the new committees go only to the beacon nodes. The same holds once its [fork](crate::slot_forks) has turned.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use beacon::{Balances, BeaconFeed, BeaconNode, KeptBlocks, OlderVotes, Pool, Sending};
use chain::{Committees, Feed, Network, Registry, Roster};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tracing::warn;
use types::{AttestationData, FeedKind, Hash256, SingleAttestation, Slot};

use crate::hand_over::Dues;
use crate::slot_forks::{PREPARED_SLOTS, SlotForks};
use crate::submitted::Submitted;
use crate::{Clock, Config};

/// The part of a slot that a beacon node has for an answer. One that hangs is then left before the votes are due.
const TIMEOUT_DIVISOR: u32 = 4;
/// The part of a slot for which a vote waits while the branch of another target than the followed one is traced.
const FITS_DIVISOR: u32 = 16;

/// A slot, and the committees that it was prepared with.
#[derive(Clone)]
struct Prepared {
    slot: Slot,
    committees: Arc<Committees>,
    digest: Hash256,
    /// By the last look, which stands once the feed has dropped the epoch.
    was_reshuffled: bool,
}

#[derive(Clone)]
pub(crate) struct BeaconChain {
    pub(crate) pool: Arc<Pool>,
    pub(crate) feed: Arc<BeaconFeed>,
    pub(crate) forks: Arc<SlotForks>,
    pub(crate) balances: Arc<Balances>,
    pub(crate) submitted: Arc<Submitted>,
    pub(crate) dues: Arc<Dues>,
    /// None if this life began before genesis.
    pub(crate) began_in: Option<Slot>,
    registry: Arc<Registry>,
    roster: Arc<Roster>,
    pub(crate) hands_over: bool,
    /// Whether the last try to read its blocks failed.
    pub(crate) cannot_read_blocks: Arc<AtomicBool>,
    /// Those that have been read for a watch, or for votes that may be left over.
    pub(crate) watched_blocks: Arc<KeptBlocks>,
    /// What a vouch has had read.
    pub(crate) older_votes: Arc<OlderVotes>,
    /// Oldest first.
    prepared: Arc<Mutex<VecDeque<Prepared>>>,
}

impl BeaconChain {
    /// None under any other feed. It calls no beacon node yet, so a node can start while they are down.
    pub(crate) fn open(config: &Config, network: &Network, clock: &Clock) -> Result<Option<Self>> {
        config.check_beacon_nodes(network.spec.feed)?;
        if network.spec.feed != FeedKind::Beacon {
            return Ok(None);
        }
        let timeout = network.spec.slot_duration() / TIMEOUT_DIVISOR;
        let nodes = config.beacon_nodes.iter().map(|url| BeaconNode::new(url, timeout));
        if !config.hand_over_votes {
            warn!(
                "votes are not handed to the beacon nodes at once: each reaches the next block only through an aggregator \
                 that is on Sealcast; unless most of the chain's validators are, set hand_over_votes"
            );
        }
        let feeds_clock = clock.clone();
        let feed = BeaconFeed::new(&network.spec, Arc::new(move || feeds_clock.unix_time()));
        Ok(Some(Self {
            pool: Arc::new(Pool::new(nodes.collect::<Result<_>>()?, &network.spec)),
            forks: Arc::new(SlotForks::new(feed.spec())),
            feed: Arc::new(feed.in_step_with_clients(config.hand_over_votes)),
            balances: Arc::default(),
            submitted: Arc::default(),
            dues: Arc::new(Dues::new(&network.spec)),
            began_in: network.spec.slot_at(clock.unix_time()),
            registry: Arc::new(network.open_registry()?),
            roster: Arc::new(network.roster.clone()),
            hands_over: config.hand_over_votes,
            cannot_read_blocks: Arc::default(),
            watched_blocks: Arc::default(),
            older_votes: Arc::default(),
            prepared: Arc::default(),
        }))
    }

    /// Gives singles to the beacon nodes at once, as a validator client would.
    pub(crate) fn hand_over(&self, singles: &[SingleAttestation]) -> Sending {
        self.pool.hand_over(self.feed.spec(), singles)
    }

    /// Whether votes for this value were cast under the committees that the chain has now. Fails if that is yet to show.
    pub(crate) async fn fits(&self, value: &AttestationData) -> Result<bool> {
        beacon::fits_chain(&self.pool, &self.feed, value, None).await
    }

    /// The same for a vote that is due, and so goes in doubt.
    pub(crate) async fn fits_in_time(&self, value: &AttestationData) -> bool {
        // In a life's first slot no header has been read, and signers send their votes again by new duties.
        let divisor = if self.began_in == Some(value.slot) { TIMEOUT_DIVISOR } else { FITS_DIVISOR };
        let patience = self.feed.spec().slot_duration() / divisor;
        !matches!(tokio::time::timeout(patience, self.fits(value)).await, Ok(Ok(false)))
    }

    pub(crate) fn note_prepared(&self, slot: Slot, committees: Arc<Committees>) {
        let digest = digest(&committees, slot);
        let mut prepared = self.prepared.lock();
        prepared.retain(|held| held.slot != slot);
        prepared.iter_mut().for_each(|held| held.was_reshuffled = self.differs(held));
        prepared.push_back(Prepared { slot, committees, digest, was_reshuffled: false });
        if prepared.len() > PREPARED_SLOTS {
            prepared.pop_front();
        }
    }

    fn prepared(&self, slot: Slot) -> Option<Prepared> {
        self.prepared.lock().iter().rfind(|held| held.slot == slot).cloned()
    }

    /// The committees that the slot's aggregates are of, if it was prepared lately.
    pub(crate) fn prepared_with(&self, slot: Slot) -> Option<Arc<Committees>> {
        self.prepared(slot).map(|held| held.committees)
    }

    /// The same, to be written down with them.
    pub(crate) fn digest_of(&self, slot: Slot) -> Option<Hash256> {
        self.prepared(slot).map(|held| held.digest)
    }

    /// Whether the node lists no other committees for the slot than those with this digest, and is not about to. It
    /// does not wait for those of an epoch that has ended, which a beacon node may never give.
    pub(crate) fn lists_no_others(&self, slot: Slot, kept: Option<Hash256>, now: Slot) -> bool {
        match self.prepared_with(slot).or_else(|| self.chains(slot)) {
            Some(listed) => Some(digest(&listed, slot)) == kept,
            None => self.feed.spec().epoch_of(slot) < self.feed.spec().epoch_of(now),
        }
    }

    fn chains(&self, slot: Slot) -> Option<Arc<Committees>> {
        self.feed.epoch(self.feed.spec().epoch_of(slot))?.committees
    }

    fn differs(&self, Prepared { slot, committees, was_reshuffled, .. }: &Prepared) -> bool {
        self.chains(*slot).map_or(*was_reshuffled, |chains| {
            !Arc::ptr_eq(&chains, committees) && !chains.of_slot(*slot).eq(committees.of_slot(*slot))
        })
    }

    /// Whether the chain's committees and fork for the slot are no longer those that it was prepared with.
    pub(crate) fn is_reshuffled(&self, slot: Slot) -> bool {
        self.has_other_committees(slot) || (self.has_other_fork(slot) && self.prepared(slot).is_some())
    }

    /// Whether the slot was run under another fork than the chain's, in whichever life. The last life's verdict stands until
    /// every beacon node has been heard, or a block has come.
    pub(crate) fn has_other_fork(&self, slot: Slot) -> bool {
        !self.forks.agrees_with(self.feed.spec(), slot)
            || (self.forks.had_lost(slot, self.pool.latest_block()) && !self.feed.knows_all_forks())
    }

    pub(crate) fn has_other_committees(&self, slot: Slot) -> bool {
        self.prepared(slot).is_some_and(|held| self.differs(&held))
    }

    /// The same, or a reorg has put them in doubt. So is the fork of an earlier life, which may have heard more beacon nodes.
    pub(crate) fn may_be_reshuffled(&self, slot: Slot) -> bool {
        // In this order, committees that are read meanwhile are not missed.
        self.feed.awaits_committees(slot) || self.has_other_committees(slot) || self.has_other_fork(slot)
    }

    /// Ends only if every beacon node is on another chain.
    pub(crate) async fn follow<F: Future>(
        self,
        on_news: impl Fn() + Sync,
        on_reshuffle: impl Fn() -> F,
    ) -> anyhow::Error {
        let following =
            beacon::follow(&self.pool, &self.feed, self.registry, self.roster, on_news, on_reshuffle);
        tokio::select! {
            mistake = following => mistake,
            never = self.balances.follow(&self.pool, &self.feed) => match never {},
        }
    }
}

fn digest(committees: &Committees, slot: Slot) -> Hash256 {
    let mut hash = Sha256::new();
    for members in committees.of_slot(slot) {
        hash.update((members.len() as u32).to_le_bytes());
        hash.update(Vec::from_iter(members.iter().flat_map(|member| member.0.to_le_bytes())));
    }
    Hash256::new(hash.finalize().into())
}
