//! How the HTTP API and the signer reach the core. Nothing here can hold up the network thread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bls::Signature;
use chain::external::ExternalFeed;
use chain::{Chain, Committees, Network, PeerId, Roster, RosterNode, RosterSchedule};
use parking_lot::Mutex;
use protocol::{
    Aggregate, CommitteeIndex, Membership, PeerHealth, Refusal, SlotView, Source, Strain, Time, Value,
    Verdict,
};
use signer::{PeersClocks, PeersTime};
use strum::IntoEnumIterator;
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tracing::warn;
use types::{Hash256, NodeId, Slot, ValidatorIndex};

use crate::admission::Admission;
use crate::beacon_chain::BeaconChain;
use crate::clock::BootTime;
use crate::datagrams::Tally;
pub(crate) use crate::gate::Submission;
use crate::gate::{Gate, Post};
use crate::history::{Ended, Held, History, Standing, Unchecked};
use crate::inquiry::{Replies, Signed, Subject, Witness};
use crate::ledger::Ledger;
use crate::recent::Recent;
use crate::replaced::state::Replaced;
use crate::signing::SignerHandle;
use crate::stake::state::Weighing;
use crate::tasks::Tasks;
use crate::{Best, Clock, Equivocation, Metrics, PeerInfo};

/// One slot, ready for the core.
#[derive(Clone)]
pub(crate) struct Prepared {
    pub(crate) view: Arc<SlotView>,
    pub(crate) roster: Arc<Roster>,
    /// What its frames say of the chain, if they do.
    pub(crate) told: Option<chain::Told>,
}

/// A request holds a whole list of messages, so this is far more than a signer and its clients have open.
const MAX_QUEUED_REQUESTS: usize = 4096;
/// A few growths of each committee. A subscriber that lags further is told so, and should read afresh.
const GROWTH_BACKLOG: usize = 1024;
const SPLIT_BACKLOG: usize = 1024;
const VALUE_BACKLOG: usize = 256;
const KEPT_EVIDENCE: usize = 1024;
/// A sync this slow takes a tenth of the time that a vote has in a 4-second slot.
const SLOW_SYNC: Duration = Duration::from_millis(130);

/// The core has too many requests waiting, or has stopped. Sending again is always safe.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the node is too busy or is stopping; send again")]
pub struct Busy;

/// Votes that came from this node's signer or API in a batch, and are needed as singles.
#[derive(Clone, Debug)]
pub struct Split {
    /// The committee.
    pub committee: CommitteeIndex,
    /// What they voted for; it holds the slot.
    pub value: Arc<Value>,
    /// Whose votes.
    pub validators: Vec<ValidatorIndex>,
}

pub(crate) enum Request {
    Submit(Vec<Submission>, oneshot::Sender<Vec<Verdict>>),
    /// Originals that peers had brought to an earlier life.
    Carry(Vec<protocol::Message>, oneshot::Sender<Vec<Verdict>>),
    /// What earlier lives have forwarded.
    Forwarded(Vec<(Slot, Vec<crate::recent::KeptForward>)>),
    Announce(Slot, Vec<Membership>, Source),
    /// The answer is none if the slot has ended.
    Best(Slot, Vec<CommitteeIndex>, oneshot::Sender<Option<Running>>),
    Peers(oneshot::Sender<Vec<PeerInfo>>),
    PeerHealth(oneshot::Sender<Vec<PeerHealth>>),
    /// The sender is dropped once the slot's view is published.
    Prepared(Prepared, oneshot::Sender<()>),
    /// The same, for a slot that was prepared before a reorg gave its epoch these committees.
    Reshuffled(Prepared, Arc<Committees>, oneshot::Sender<()>),
    /// The schedule has given another fork to a slot that is prepared. The sender is dropped once that is dealt with.
    Turned(Slot, oneshot::Sender<()>),
    Inquire(Subject, oneshot::Sender<Arc<Replies>>),
    /// Clients' votes that never got to the core.
    Refused(Vec<Signed>),
    /// Votes will soon leave for these nodes.
    Call(BTreeSet<NodeId>),
    FeedChanged,
    /// The sender is dropped once the core has been told.
    Leaving(oneshot::Sender<()>),
}

/// What waits for the network thread.
pub(crate) struct Requests {
    /// Votes, and all else that the node's work depends on.
    pub(crate) urgent: mpsc::Receiver<Request>,
    /// Anyone can cause these, so they take neither a vote's turn nor its room.
    pub(crate) questions: mpsc::Receiver<Request>,
}

impl Requests {
    pub(crate) async fn recv(&mut self) -> Option<Request> {
        tokio::select! {
            biased;
            request = self.urgent.recv() => request,
            question = self.questions.recv() => question,
        }
    }
}

/// How the network thread last found the node.
#[derive(Clone, Copy)]
pub(crate) struct Pulse {
    pub(crate) is_ready: bool,
    /// Whether a roster peer was heard lately, or the roster has no other node.
    pub(crate) is_in_touch: bool,
    /// Whether a peer should confirm a vote that leaves now.
    pub(crate) expects_receipts: bool,
    /// Whether it would hear of a vote that was cast elsewhere in the running slot.
    pub(crate) is_witnessing: bool,
    /// False while it waits for the rest of a large roster to say what it holds, or for the votes that this has shown.
    pub(crate) has_called_the_roll: bool,
    /// When a roster peer was last heard, by the node's clock.
    pub(crate) heard_at: Option<Time>,
    /// If it has not looked again by then, it has stood still, and this is no longer known.
    pub(crate) lapses: Instant,
}

/// What a node is, for as long as it runs.
pub(crate) struct Basics {
    pub(crate) network: Network,
    pub(crate) chain: Arc<Chain>,
    pub(crate) external_feed: Option<Arc<ExternalFeed>>,
    pub(crate) beacon_chain: Option<BeaconChain>,
    pub(crate) clock: Clock,
    pub(crate) identity: PeerId,
    pub(crate) strategy: &'static str,
    pub(crate) newest_wire: u8,
    pub(crate) recent: Recent,
    pub(crate) stopped_nodes: Vec<NodeId>,
    pub(crate) started: Instant,
}

/// What the network thread publishes.
pub(crate) struct Shared {
    basics: Basics,
    schedule: RosterSchedule,
    metrics: Metrics,
    pub(crate) tasks: Tasks,
    requests: mpsc::Sender<Request>,
    questions: mpsc::Sender<Request>,
    pub(crate) node: Mutex<Option<NodeId>>,
    /// The previous slot's, the current one's and the next one's, as far as there are any. Oldest first.
    /// After a step of the clock there are a few more.
    pub(crate) views: watch::Sender<Vec<Arc<SlotView>>>,
    pub(crate) history: Mutex<History>,
    pub(crate) witness: Mutex<Witness>,
    pub(crate) ledger: Ledger,
    pub(crate) admission: Admission,
    pub(crate) weighing: Weighing,
    pub(crate) replaced: Replaced,
    /// Whether votes that an earlier life confirmed may still have to be counted again.
    pub(crate) is_restoring: AtomicBool,
    pub(crate) gate: Gate,
    /// The slot of which it has taken back all such votes, if there were any or it had served some.
    pub(crate) resumed: Mutex<Option<Slot>>,
    /// Whether it has been told to stop.
    pub(crate) is_leaving: AtomicBool,
    /// The last slot in which a client has waited in vain for a peer to take its vote.
    pub(crate) unanswered_in: Mutex<Option<Slot>>,
    /// None until the first slot is prepared.
    pub(crate) pulse: Mutex<Option<Pulse>>,
    pub(crate) started: Instant,
    /// Under a transport that does not ask, the node stays alone.
    pub(crate) peers_time: Mutex<Tally>,
    pub(crate) booted_at: Mutex<Option<BootTime>>,
    /// As the last slot ended. A core may begin each slot knowing nothing of its peers.
    pub(crate) last_peers: Mutex<Vec<PeerHealth>>,
    /// As the last slot ended, with the shunned in order.
    pub(crate) strain: Mutex<Strain>,
    /// Roster peers that lately had another network file: in which slot, and how it differed.
    pub(crate) disagreements: Mutex<BTreeMap<NodeId, (Slot, String)>>,
    pub(crate) growth: broadcast::Sender<(Slot, CommitteeIndex)>,
    /// When each duty of the last three slots last grew.
    grew_at: Mutex<BTreeMap<(Slot, CommitteeIndex), Time>>,
    pub(crate) splits: broadcast::Sender<Split>,
    pub(crate) shared_keys: broadcast::Sender<Vec<ValidatorIndex>>,
    pub(crate) values: broadcast::Sender<Arc<Value>>,
    pub(crate) signer: OnceLock<SignerHandle>,
    /// Which stated homes are truly signed. It is there before the API is.
    pub(crate) checked_homes: OnceLock<Arc<chain::stated::Checked>>,
    /// Whether it has one, or will once the keystores are open.
    pub(crate) has_keys: AtomicBool,
    evidence: Mutex<VecDeque<Arc<Equivocation>>>,
}

impl Shared {
    pub(crate) fn grew(&self, now: Time, slot: Slot, committee: CommitteeIndex) {
        let mut grew_at = self.grew_at.lock();
        grew_at.insert((slot, committee), now);
        while grew_at.first_key_value().is_some_and(|((oldest, _), _)| *oldest + 2 < slot) {
            grew_at.pop_first();
        }
        let _ = self.growth.send((slot, committee));
    }

    pub(crate) fn keep_evidence(&self, evidence: Equivocation) {
        let mut kept = self.evidence.lock();
        if kept.len() == KEPT_EVIDENCE {
            kept.pop_front();
        }
        kept.push_back(Arc::new(evidence));
    }
}

/// A running node. Cheap to clone, and usable from any thread or runtime.
#[derive(Clone)]
pub struct Handle(pub(crate) Arc<Shared>);

impl Handle {
    pub(crate) fn new(basics: Basics) -> (Self, Requests) {
        let [(requests, urgent), (asked, questions)] = [MAX_QUEUED_REQUESTS; 2].map(mpsc::channel);
        let history = Mutex::new(History::new(&basics.network.spec));
        let witness = Witness::new(&basics.network.spec, history.lock().room());
        let shared = Shared {
            schedule: RosterSchedule::new(basics.network.clone()),
            witness: Mutex::new(witness),
            started: basics.started,
            basics,
            metrics: Metrics::new(),
            tasks: Tasks::default(),
            requests,
            questions: asked,
            node: Mutex::default(),
            views: watch::Sender::default(),
            history,
            ledger: Ledger::default(),
            admission: Admission::default(),
            weighing: Weighing::new(),
            replaced: Replaced::default(),
            is_restoring: AtomicBool::new(true),
            gate: Gate::default(),
            resumed: Mutex::default(),
            is_leaving: AtomicBool::default(),
            unanswered_in: Mutex::default(),
            pulse: Mutex::default(),
            peers_time: Mutex::new(Tally(PeersTime::Alone)),
            booted_at: Mutex::default(),
            last_peers: Mutex::default(),
            strain: Mutex::default(),
            disagreements: Mutex::default(),
            growth: broadcast::Sender::new(GROWTH_BACKLOG),
            grew_at: Mutex::default(),
            splits: broadcast::Sender::new(SPLIT_BACKLOG),
            shared_keys: broadcast::Sender::new(SPLIT_BACKLOG),
            values: broadcast::Sender::new(VALUE_BACKLOG),
            signer: OnceLock::new(),
            checked_homes: OnceLock::new(),
            has_keys: AtomicBool::new(false),
            evidence: Mutex::default(),
        };
        (Self(Arc::new(shared)), Requests { urgent, questions })
    }

    /// The network file, as it was when the node started.
    pub fn network(&self) -> &Network {
        &self.0.basics.network
    }

    /// Starts a task on the caller's runtime. If it panics, the node ends.
    pub(crate) fn spawn(&self, name: &'static str, work: impl Future + Send + 'static) {
        tokio::spawn(self.0.tasks.watched(name, work));
    }

    pub(crate) fn recent(&self) -> &Recent {
        &self.0.basics.recent
    }

    pub(crate) fn newest_wire(&self) -> u8 {
        self.0.basics.newest_wire
    }

    pub(crate) fn stopped_nodes(&self) -> &[NodeId] {
        &self.0.basics.stopped_nodes
    }

    pub(crate) fn schedule(&self) -> &RosterSchedule {
        &self.0.schedule
    }

    /// The chain's constants, feed and committees.
    pub fn chain(&self) -> &Arc<Chain> {
        &self.0.basics.chain
    }

    pub(crate) fn external_feed(&self) -> Option<&Arc<ExternalFeed>> {
        self.0.basics.external_feed.as_ref()
    }

    /// The beacon nodes that it follows, on a network whose feed is `beacon`.
    pub fn beacon_nodes(&self) -> Option<&Arc<beacon::Pool>> {
        self.beacon_chain().map(|chain| &chain.pool)
    }

    pub(crate) fn beacon_chain(&self) -> Option<&BeaconChain> {
        self.0.basics.beacon_chain.as_ref()
    }

    /// The constants that `slot` is [run under](crate::slot_forks).
    pub(crate) fn spec_in(&self, slot: Slot) -> types::Spec {
        self.beacon_chain().map_or_else(|| self.chain().spec().clone(), |chain| chain.forks.of(slot))
    }

    /// The committees that a slot's aggregates are of, given the chain's for its epoch. A reorg may have parted the two.
    pub(crate) fn committees_in(&self, slot: Slot, chains: &Arc<Committees>) -> Arc<Committees> {
        self.beacon_chain().and_then(|chain| chain.prepared_with(slot)).unwrap_or_else(|| chains.clone())
    }

    /// The node's clock.
    pub fn clock(&self) -> &Clock {
        &self.0.basics.clock
    }

    /// The time by the node's clock.
    pub fn now(&self) -> Time {
        self.clock().now()
    }

    /// The slot by the node's clock; none before genesis.
    pub fn current_slot(&self) -> Option<Slot> {
        self.chain().spec().slot_at(self.clock().unix_time())
    }

    /// The time by its roster peers' clocks, or while they are silent, by what is [known](crate::known_time) from before.
    pub(crate) fn peers_clocks(&self) -> PeersTime<PeersClocks> {
        let noted = *self.0.booted_at.lock();
        self.0.peers_time.lock().with_note(noted, self.clock().unix_time())
    }

    /// The latest that the time can be by those.
    pub(crate) fn peers_time(&self) -> PeersTime {
        self.peers_clocks().map(|clocks| clocks.latest)
    }

    /// The node's identity.
    pub fn peer_id(&self) -> PeerId {
        self.0.basics.identity
    }

    /// Its entry on the roster now, or else the one with which it will join.
    pub fn own_entry(&self) -> Option<RosterNode> {
        let epoch = self.chain().spec().epoch_of(self.current_slot().unwrap_or_default());
        self.network().entry_of(&self.peer_id(), epoch)
    }

    /// Its place on the roster; none for a builder.
    pub fn node_id(&self) -> Option<NodeId> {
        *self.0.node.lock()
    }

    /// The name of the [`Stack`](crate::Stack) that it runs.
    pub fn strategy(&self) -> &'static str {
        self.0.basics.strategy
    }

    /// Whether it has caught up with its peers. That ends when it stops, stands still, hears none while votes spread, or
    /// could not prepare the running slot.
    pub fn is_ready(&self) -> bool {
        !self.has_stopped()
            && self.pulse().is_some_and(|pulse| pulse.is_ready && pulse.has_called_the_roll)
            && self.view(self.current_slot().unwrap_or_default()).is_some()
    }

    pub(crate) fn pulse(&self) -> Option<Pulse> {
        self.0.pulse.lock().filter(|pulse| Instant::now() < pulse.lapses)
    }

    /// The embedded signer, if the node has keys and has opened them.
    pub fn signer(&self) -> Option<&SignerHandle> {
        self.0.signer.get()
    }

    /// Its counters.
    pub fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    /// Submits singles and batches at once, or just after a start behind those that the node had confirmed before. The
    /// future gives their verdicts in order, and may be dropped.
    pub fn submit(
        &self,
        messages: Vec<Submission>,
    ) -> impl Future<Output = Result<Vec<Verdict>, Busy>> + use<> {
        let (reply, answer) = oneshot::channel();
        self.0.gate.pass((messages, reply)).into_iter().for_each(|post| self.give_the_core(post));
        futures::TryFutureExt::map_err(answer, |_| Busy)
    }

    /// Past the gate. If the core is busy, the post's sender is dropped.
    pub(crate) fn give_the_core(&self, (messages, reply): Post) {
        let _ = self.tell(Request::Submit(messages, reply));
    }

    /// Passes on batches' memberships ahead of their votes.
    pub fn announce(&self, slot: Slot, memberships: Vec<Membership>, source: Source) -> Result<(), Busy> {
        self.tell(Request::Announce(slot, memberships, source))
    }

    /// Calls the mergers of this node's validators, if it is off the roster. Else a vote would wait a round trip for
    /// their cookies, and might then count as late.
    pub(crate) fn call_mergers(&self, view: &SlotView) {
        if let Some(own) = self.0.ledger.slot(view.slot).filter(|_| self.node_id().is_none()) {
            let duties = own.votes.iter().map(|(validator, vote)| (*validator, vote.place.committee));
            let _ = self.tell(Request::Call(view.mergers_of(duties)));
        }
    }

    /// A vote shows that its key is running, whether or not it can be counted. A name makes no key live, so the signatures
    /// are not checked.
    pub(crate) fn name_to_watches(&self, votes: Vec<Signed>) {
        let now = self.current_slot().unwrap_or_default();
        votes.iter().for_each(|it| self.0.witness.lock().note_untimely(it.data.slot, now, &it.validators));
        if !votes.is_empty() {
            let _ = self.tell(Request::Refused(votes));
        }
    }

    /// Has the core hand on at once what it has gathered.
    pub(crate) async fn leave(&self) {
        let (pending, told) = oneshot::channel();
        if self.0.requests.send(Request::Leaving(pending)).await.is_ok() {
            let _ = told.await;
        }
    }

    /// Says that the feed may know new values.
    pub fn feed_changed(&self) -> Result<(), Busy> {
        self.tell(Request::FeedChanged)
    }

    /// The committees of the previous slot, the current one, or (from soon after half slot) the next.
    pub fn view(&self, slot: Slot) -> Option<Arc<SlotView>> {
        self.0.views.borrow().iter().find(|view| view.slot == slot).cloned()
    }

    /// The views that there are, oldest first. Changes once the core has a new one and its values.
    pub fn views(&self) -> watch::Receiver<Vec<Arc<SlotView>>> {
        self.0.views.subscribe()
    }

    /// A slot's final aggregates from an earlier life, unless that life's clock was ahead and the slot is still to end.
    /// Only a digest of their committees is left, so they say nothing of who voted, and are given only if they fit
    /// the committees that a reader would be given.
    pub(crate) fn restored(&self, slot: Slot) -> Option<Held> {
        let now = self.current_slot().filter(|now| slot < *now)?;
        let Ended { aggregates, committees, is_witnessed } = self.0.history.lock().restored(slot)?;
        let fits = match self.beacon_chain() {
            Some(chain) => chain.lists_no_others(slot, committees, now),
            None => self.has_verified_earlier(slot),
        };
        fits.then(|| Held::new(aggregates, if is_witnessed { Standing::Witnessed } else { Standing::Final }))
    }

    /// Whatever it holds of a slot, and what that is worth.
    pub(crate) async fn held(&self, slot: Slot) -> Result<Option<Held>, Busy> {
        let committees = self.chain().spec().committees_per_slot as CommitteeIndex;
        self.held_of(slot, (0..committees).collect()).await
    }

    /// Every reader comes this way, so what it gives is on the disk for the next life, unless the disk is failing or slow.
    pub(crate) async fn held_of(
        &self,
        slot: Slot,
        committees: Vec<CommitteeIndex>,
    ) -> Result<Option<Held>, Busy> {
        self.verify_earlier(slot).await?;
        let held = self.held_in_this_life(slot, &committees).await?;
        let mut held = held.map(|held| self.unless_replaced(slot, held));
        if let Some(held) =
            held.as_mut().filter(|it| matches!(it.standing, Standing::Running | Standing::CatchingUp))
        {
            let (digest, own) = (self.digest_of(slot), held.aggregates.clone());
            if let Some(list) = self.0.history.lock().join(slot, digest, || own) {
                held.list(list.iter().filter(|it| committees.contains(&it.committee)).cloned().collect());
            }
            self.recent().keep_served(slot, digest, held.all());
        }
        self.recent().aggregates_written().await;
        Ok(held)
    }

    /// Beside a beacon chain, a digest of the committees that the slot's bits are of.
    pub(crate) fn digest_of(&self, slot: Slot) -> Option<Hash256> {
        self.beacon_chain().and_then(|chain| chain.digest_of(slot))
    }

    async fn held_in_this_life(
        &self,
        slot: Slot,
        committees: &[CommitteeIndex],
    ) -> Result<Option<Held>, Busy> {
        let kept = || self.0.history.lock().get(slot);
        // An empty result may be of a slot that the clock leapt over, and that is running after all.
        let ended = || kept().filter(|held| !held.aggregates.is_empty()).map(|held| held.only(committees));
        if let Some(ended) = ended() {
            return Ok(Some(ended));
        }
        let Some(view) = self.view(slot) else { return Ok(kept()) };
        let known = committees.iter().copied().filter(|index| view.committee(*index).is_some()).collect();
        let running = self.ask(|reply| Request::Best(slot, known, reply)).await?;
        // While the request waited, the slot may have ended, or got other committees before its first vote.
        let view = self.view(slot).unwrap_or(view);
        let last = self.0.history.lock().get(slot.saturating_sub(1));
        let (unheard, estranged) = last.map(|held| (held.unheard, held.estranged)).unwrap_or_default();
        let estranged = estranged.or_else(|| self.metrics().traffic.estranged.lock().first().copied());
        let running = || {
            running.map(|(best, standing, unchecked)| Held {
                unheard,
                estranged,
                unchecked,
                ..Held::new(Best::all(&view, best), standing)
            })
        };
        Ok(ended().or_else(running).or_else(kept))
    }

    /// Tells each time that a duty's best aggregate grows.
    pub fn growth(&self) -> broadcast::Receiver<(Slot, CommitteeIndex)> {
        self.0.growth.subscribe()
    }

    /// How far into its slot a duty last grew, for the slots that have a view.
    pub fn grew_after(&self, slot: Slot, committee: CommitteeIndex) -> Option<Duration> {
        let start = self.view(slot)?.start;
        Some(self.0.grew_at.lock().get(&(slot, committee))?.since(start))
    }

    /// Tells which batched votes are needed as singles.
    pub fn splits(&self) -> broadcast::Receiver<Split> {
        self.0.splits.subscribe()
    }

    /// Tells which validators of this node's signer or API clients are proven to be in another signer too.
    pub fn shared_keys(&self) -> broadcast::Receiver<Vec<ValidatorIndex>> {
        self.0.shared_keys.subscribe()
    }

    /// Tells each value as the core learns it, which may be before its slot.
    pub fn values(&self) -> broadcast::Receiver<Arc<Value>> {
        self.0.values.subscribe()
    }

    /// The peers that it is in touch with.
    pub async fn peers(&self) -> Result<Vec<PeerInfo>, Busy> {
        self.ask(Request::Peers).await
    }

    /// The peers that the core has dealt with in this slot or the last, in order, and the latest on each.
    pub async fn peer_health(&self) -> Result<Vec<PeerHealth>, Busy> {
        let (now, earlier) = (self.ask(Request::PeerHealth).await?, self.0.last_peers.lock().clone());
        let latest: BTreeMap<_, _> = earlier.into_iter().chain(now).map(|it| (it.peer, it)).collect();
        Ok(latest.into_values().collect())
    }

    /// The latest evidence of equivocation, oldest first.
    pub fn evidence(&self) -> Vec<Arc<Equivocation>> {
        self.0.evidence.lock().iter().cloned().collect()
    }

    /// How many messages were refused since the start, for each reason.
    pub fn refusals(&self) -> Vec<(Refusal, u64)> {
        Refusal::iter().map(|reason| (reason, self.metrics().refused(reason).get())).collect()
    }

    /// Notes how long the signer waited for its disk, and warns if that was long.
    pub fn note_disk_sync(&self, took: Duration) {
        self.metrics().disk_sync_time.observe(took.as_secs_f64());
        self.0.ledger.synced(self.current_slot().unwrap_or_default(), took);
        if took > SLOW_SYNC {
            warn!(
                sync_ms = took.as_millis() as u64,
                "the disk is slow, and every vote waits for it; move data_dir, or a shared record's members, to a faster one"
            );
        }
    }

    /// Waits until the slot has its view, as none may be lost.
    pub(crate) fn deliver(&self, request: impl FnOnce(oneshot::Sender<()>) -> Request) {
        let (pending, published) = oneshot::channel();
        let _ = self.0.requests.blocking_send(request(pending));
        let _ = published.blocking_recv();
    }

    pub(crate) fn has_stopped(&self) -> bool {
        self.0.requests.is_closed()
    }

    pub(crate) fn tell(&self, request: Request) -> Result<(), Busy> {
        self.enqueue(&self.0.requests, request)
    }

    fn enqueue(&self, queue: &mpsc::Sender<Request>, request: Request) -> Result<(), Busy> {
        queue.try_send(request).map_err(|_| {
            self.metrics().requests_dropped.inc();
            Busy
        })
    }

    pub(crate) fn ask<T, F: FnOnce(oneshot::Sender<T>) -> Request>(&self, request: F) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        // A request that is not queued drops its sender, which the receiver reports.
        let _ = self.enqueue(&self.0.questions, request(reply));
        futures::TryFutureExt::map_err(answer, |_| Busy)
    }
}

/// What the core holds of a slot that has not ended.
pub(crate) type Running = (Vec<Aggregate<Signature>>, Standing, Unchecked);

pub(crate) type Answer<T> =
    futures::future::MapErr<oneshot::Receiver<T>, fn(oneshot::error::RecvError) -> Busy>;

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_vote_goes_ahead_of_any_number_of_readers() {
        let (_folder, node, mut requests) = Handle::with_requests(|_| {});
        (0..2 * MAX_QUEUED_REQUESTS).for_each(|_| drop(node.peers().now_or_never()));
        node.give_the_core((Vec::new(), oneshot::channel().0));
        assert!(matches!(requests.recv().await, Some(Request::Submit(..))));
    }
}
