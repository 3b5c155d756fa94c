//! An operator's beacon nodes in order of preference, and which of them are usable now.

mod asking;
mod live;
mod posts;
mod relay;

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chain::ranking::Standing::{self, Crippled, Slow, Unknown, Unusable, Usable};
use chain::ranking::first_asked;
use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::info;
use types::{Epoch, Hash256, Slot, Spec};

pub(crate) use self::asking::Precedence;
pub use self::live::Live;
pub use self::relay::{Errand, Proposed, Relayed};
use crate::backlog::Backlog;
use crate::client::Syncing;
use crate::{BeaconNode, Sending};

const NONE_USABLE: &str = "no beacon node is usable; the node's log says why";

/// A beacon node is *usable* while it answers, is synced, and is on our chain and fork.
pub struct Pool {
    /// Random. Sealcast nodes that follow each other know a circle by it.
    id: u64,
    nodes: Vec<BeaconNode>,
    standings: watch::Sender<Vec<Standing>>,
    /// The slot of each one's head, and all that it last said of its progress.
    heads: Vec<watch::Sender<Slot>>,
    progress: Mutex<Vec<Option<Syncing>>>,
    /// The slot of each one's last block. A Sealcast node's head is the present slot.
    last_blocks: Mutex<Vec<Slot>>,
    /// Whether any has ever had one since genesis.
    has_had_block: AtomicBool,
    /// The blocks that decide the committees, by each one's last event.
    deciders: Vec<watch::Sender<Vec<(Epoch, Hash256)>>>,
    backlogs: Vec<Arc<Mutex<Backlog>>>,
    /// When each one's last outage ended, or was last seen.
    outages: Mutex<Vec<Instant>>,
    /// The votes and aggregates that may still be on their way.
    handing_over: Mutex<Vec<Sending>>,
    problems: Mutex<Vec<String>>,
    /// Whether each one's constants, when last read, were another chain's.
    foreign: Mutex<Vec<bool>>,
    spec: Spec,
    slot: Duration,
}

impl Pool {
    /// None is usable until [`follow`](crate::follow) has heard from it.
    pub fn new(mut nodes: Vec<BeaconNode>, spec: &Spec) -> Self {
        let id = RandomState::new().hash_one(());
        nodes.iter_mut().for_each(|node| node.asker = id);
        let epoch = Duration::from_millis(spec.slot_ms * spec.slots_per_epoch);
        let backlogs = nodes.iter().map(|_| Arc::new(Mutex::new(Backlog::new(epoch)))).collect();
        let problems = Mutex::new(vec!["it has not answered yet".into(); nodes.len()]);
        Self {
            standings: watch::Sender::new(vec![Unknown; nodes.len()]),
            heads: nodes.iter().map(|_| watch::Sender::default()).collect(),
            progress: Mutex::new(vec![None; nodes.len()]),
            last_blocks: Mutex::new(vec![Slot(0); nodes.len()]),
            has_had_block: false.into(),
            deciders: nodes.iter().map(|_| watch::Sender::default()).collect(),
            // Any of them may have restarted while this process was down.
            outages: Mutex::new(vec![Instant::now(); nodes.len()]),
            handing_over: Mutex::default(),
            foreign: Mutex::new(vec![false; nodes.len()]),
            id,
            nodes,
            backlogs,
            problems,
            spec: spec.clone(),
            slot: spec.slot_duration(),
        }
    }

    /// Each beacon node, and whether it is usable.
    pub fn states(&self) -> Vec<(&BeaconNode, bool)> {
        self.nodes.iter().zip(self.standings.borrow().iter().map(|it| *it == Usable)).collect()
    }

    /// Why the node at this place in the list was last found unusable.
    pub fn problem(&self, rank: usize) -> String {
        self.problems.lock()[rank].clone()
    }

    pub(crate) fn note_problem(&self, rank: usize, error: &anyhow::Error) {
        self.problems.lock()[rank] = format!("{error:#}");
    }

    pub(crate) fn note_foreign(&self, rank: usize, is_foreign: bool) {
        self.foreign.lock()[rank] = is_foreign;
    }

    pub(crate) fn nodes(&self) -> &[BeaconNode] {
        &self.nodes
    }

    /// The last word of the node that clients reach, or else of the first that has given any: it tells the time before
    /// it is found usable.
    fn last_progress(&self) -> Option<Syncing> {
        let rank = first_asked(&self.standings.borrow(), Unusable);
        let progress = self.progress.lock();
        rank.map_or_else(|| progress.iter().find_map(|it| *it), |rank| progress[rank])
    }

    /// How many slots that node's head is behind. Many say 0 whenever they call themselves synced, so the slots that
    /// have ended by `now` since its block count too.
    pub fn sync_distance(&self, now: Slot) -> u64 {
        let ended_since = |head: Slot| now.since(head.saturating_add(1)).unwrap_or(0);
        self.last_progress().map_or(0, |it| it.sync_distance.max(ended_since(it.head_slot)))
    }

    /// Whether that node says that it cannot reach its execution client.
    pub fn is_execution_offline(&self) -> bool {
        self.last_progress().is_some_and(|it| it.el_offline)
    }

    pub(crate) fn note_progress(&self, rank: usize, syncing: &Syncing) {
        self.progress.lock()[rank] = Some(*syncing);
        self.heads[rank].send_if_modified(|head| std::mem::replace(head, syncing.head_slot) != *head);
    }

    pub(crate) fn note_last_block(&self, rank: usize, slot: Slot) {
        self.last_blocks.lock()[rank] = slot;
        self.has_had_block.fetch_or(slot > Slot(0), Relaxed);
    }

    pub(crate) fn last_block(&self, rank: usize) -> Slot {
        self.last_blocks.lock()[rank]
    }

    /// The slot of the last block of the one that is asked first.
    pub fn latest_block(&self) -> Option<Slot> {
        self.preferred().map(|rank| self.last_block(rank))
    }

    pub(crate) fn note_deciders(&self, rank: usize, deciders: Vec<(Epoch, Hash256)>) {
        self.deciders[rank].send_replace(deciders);
    }

    /// The ids of this Sealcast node, and of those that it follows or would rather follow. It must serve none of them, or
    /// each could call itself well on the other's word. A fallback that is not in use is not among them.
    pub fn upstream(&self) -> Vec<u64> {
        let relied_on = self.nodes.iter().take(self.preferred().map_or(usize::MAX, |rank| rank + 1));
        let others = relied_on.flat_map(BeaconNode::upstream).filter(|it| *it != self.id);
        [self.id].into_iter().chain(others).collect()
    }

    /// The places of the nodes that the request in hand may be passed on to.
    pub(crate) fn onward(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|rank| !self.nodes[*rank].leads_back())
    }

    pub(crate) fn followed(&self) -> Option<usize> {
        first_asked(&self.standings.borrow(), Usable)
    }

    /// The one that is asked first: the followed one, or else one that is slow.
    pub(crate) fn preferred(&self) -> Option<usize> {
        first_asked(&self.standings.borrow(), Slow)
    }

    pub(crate) fn rank_of(&self, node: &BeaconNode) -> Option<usize> {
        self.nodes.iter().position(|it| std::ptr::eq(it, node))
    }

    pub(crate) fn is_preferred(&self, node: &BeaconNode) -> bool {
        self.preferred().is_some_and(|rank| std::ptr::eq(node, &self.nodes[rank]))
    }

    pub(crate) fn has_usable_beside(&self, rank: usize) -> bool {
        self.standings.borrow().iter().enumerate().any(|(other, it)| *it == Usable && other != rank)
    }

    /// Whether another is usable, or would be without this one, as a slow one would that still gives values.
    pub(crate) fn has_stand_in_for(&self, rank: usize, gives_values: impl Fn(usize) -> bool) -> bool {
        let standings = self.standings.borrow().clone();
        let will_do = |other| standings[other] >= if gives_values(other) { Slow } else { Crippled };
        (0..standings.len()).any(|other| other != rank && will_do(other))
    }

    /// Whether another is usable, and has its execution client.
    pub(crate) fn has_whole_beside(&self, rank: usize) -> bool {
        let (standings, progress) = (self.standings.borrow().clone(), self.progress.lock());
        let is_whole = |other: usize| progress[other].is_some_and(|it| !it.el_offline);
        (0..standings.len()).any(|other| other != rank && standings[other] == Usable && is_whole(other))
    }

    pub(crate) fn standing(&self, rank: usize) -> Standing {
        self.standings.borrow()[rank]
    }

    /// The node may come back without what it was told.
    pub(crate) fn note_outage(&self, rank: usize) {
        self.backlogs[rank].lock().note_outage();
        self.outages.lock()[rank] = Instant::now();
    }

    pub(crate) fn set_standing(&self, rank: usize, standing: Standing) {
        let before = self.followed();
        if self.standing(rank) < Slow {
            self.outages.lock()[rank] = Instant::now();
        }
        self.standings.send_if_modified(|all| std::mem::replace(&mut all[rank], standing) != standing);
        self.backlogs.iter().for_each(|backlog| backlog.lock().drop_old());
        if standing == Usable {
            self.replay(rank);
        } else if standing < Slow {
            self.note_outage(rank);
        }
        if let Some(followed) = self.followed().filter(|now| Some(*now) != before) {
            info!(beacon_node = %self.nodes[followed], "following");
        }
    }

    /// Resolves once any beacon node is usable, or only slow.
    pub async fn any_usable(&self) {
        _ = self.standings.subscribe().wait_for(|all| first_asked(all, Slow).is_some()).await;
    }

    /// Resolves once another beacon node is asked first than now, or none.
    pub fn failed_over(&self) -> impl Future<Output = ()> + use<> {
        let (mut standings, preferred) = (self.standings.subscribe(), self.preferred());
        async move { _ = standings.wait_for(|all| first_asked(all, Slow) != preferred).await }
    }
}
