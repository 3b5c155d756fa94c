//! Everything that the node counts, and its Prometheus names. All begin with `sealcast_`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use protocol::{Peer, Refusal};
use rustix::time::{ClockId, clock_gettime};
use strum::{IntoEnumIterator, VariantNames};
use types::NodeId;

type Real = Gauge<f64, AtomicU64>;
/// Counters with one label.
pub type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

/// What every transport counts. A clone counts in the same place.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// All bytes written to peers' sockets.
    pub bytes_sent: Counter,
    /// All bytes read from them.
    pub bytes_received: Counter,
    /// Datagrams or writes, each counted once for each 1,280 bytes begun.
    pub frames_sent: Counter,
    /// Whole frames read.
    pub frames_received: Counter,
    /// Roster nodes that we are in touch with.
    pub peers: Gauge,
    /// Guests that can be sent to.
    pub guests: Gauge,
    /// Those of them that have proved a validator key.
    pub(crate) members: Gauge,
    /// Seconds by which our clock is ahead of our peers'.
    pub clock_skew: Real,
    /// Seconds by which their packets seem older than that explains, as when they wait in a queue.
    pub(crate) delay: Real,
    /// What was wrong with this host or its line in the last slot or two.
    pub(crate) faults: Arc<Mutex<Vec<NetworkFault>>>,
    /// A few peers whose network files or chains differ from ours, and in what, until the log has said so.
    pub(crate) disagreements: Arc<Mutex<BTreeMap<Peer, String>>>,
    /// All such roster nodes, and those with other committees, since the last slot's end.
    pub(crate) estranged: Arc<Mutex<BTreeSet<NodeId>>>,
}

/// A fault of the host or of its line.
#[derive(Clone, Debug, serde::Serialize)]
pub(crate) struct NetworkFault {
    pub(crate) reason: &'static str,
    /// Its last part, after a semicolon, is the fix.
    pub(crate) message: String,
    /// False if the node gets round it.
    pub(crate) costs_votes: bool,
}

/// The log names this many peers in a slot. Roster nodes come first, so strangers cannot hide one.
const MAX_DISAGREEMENTS: usize = 3;

impl Traffic {
    pub(crate) fn disagrees(&self, peer: Peer, differences: String) {
        let mut disagreements = self.disagreements.lock();
        disagreements.insert(peer, differences);
        if disagreements.len() > MAX_DISAGREEMENTS {
            disagreements.pop_last();
        }
    }
}

/// The node's counters and gauges. Each one's help text is in `Metrics::new`.
pub struct Metrics {
    registry: Mutex<Registry>,
    /// Where the transport counts.
    pub traffic: Traffic,
    pub(crate) slot: Gauge,
    pub(crate) ready: Gauge,
    pub(crate) coverage: Real,
    pub(crate) last_growth: Histogram,
    pub(crate) accepted: Counter,
    pub(crate) forwards: Counter,
    pub(crate) pushes: Counter,
    pub(crate) asks: Counter,
    pub(crate) answers: Counter,
    pub(crate) refused: Labelled,
    pub(crate) bans: Counter,
    pub(crate) equivocations: Counter,
    pub(crate) own_votes: Counter,
    pub(crate) own_votes_left_out: Counter,
    own_votes_late: Labelled,
    pub(crate) own_head_time: Histogram,
    pub(crate) own_signing_time: Histogram,
    pub(crate) missed_duties: Counter,
    pub(crate) own_votes_not_in_blocks: Counter,
    pub(crate) inclusion_delay: Histogram,
    pub(crate) silent_peers: Gauge,
    pub(crate) shunned_peers: Gauge,
    pub(crate) own_lag: Real,
    pub(crate) network_lag: Real,
    pub(crate) beacon_nodes_usable: Gauge,
    pub(crate) beacon_nodes_unusable: Gauge,
    pub(crate) aggregates_published: Counter,
    pub(crate) aggregates_not_published: Counter,
    pub(crate) failed_hand_overs: Counter,
    votes_not_signed: Labelled,
    pub(crate) signatures_checked: Counter,
    pub(crate) check_time: Histogram,
    pub(crate) preparation_time: Real,
    pub(crate) disk_sync_time: Histogram,
    pub(crate) upgrade_deadline: Real,
    pub(crate) requests_queued: Gauge,
    pub(crate) requests_dropped: Counter,
    cpu: Counter<f64, AtomicU64>,
    memory: Gauge,
}

/// Running totals since the process began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// Bytes written to peers' sockets.
    pub bytes_sent: u64,
    /// Frames sent to peers.
    pub frames_sent: u64,
    /// Vote, seal and batcher signatures given to the checker.
    pub signatures_checked: u64,
    /// Messages that added votes.
    pub accepted: u64,
    /// Pushes of messages unasked, repeats included.
    pub forwards: u64,
    /// Answers to peers' requests.
    pub answers: u64,
    /// The operating system's figure for the whole process.
    pub cpu: Duration,
}

fn add<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// Buckets that double, from `least` seconds on.
fn add_times(registry: &mut Registry, name: &str, help: &str, least: f64) -> Histogram {
    add_histogram(registry, name, help, Histogram::new(exponential_buckets(least, 2.0, 12)))
}

fn add_histogram(registry: &mut Registry, name: &str, help: &str, metric: Histogram) -> Histogram {
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let mut registry = Registry::with_prefix("sealcast");
        let r = &mut registry;
        let metrics = Self {
            traffic: Traffic {
                bytes_sent: add(r, "sent_bytes", "Bytes written to peers' sockets"),
                bytes_received: add(r, "received_bytes", "Bytes read from peers' sockets"),
                frames_sent: add(
                    r,
                    "sent_frames",
                    "Datagrams sent, each counted once for each 1,280 bytes begun",
                ),
                frames_received: add(r, "received_frames", "Frames read from peers"),
                peers: add(r, "peers", "Roster nodes that were heard in the last slot or two"),
                guests: add(r, "guests", "Builders and others off the roster that can be sent to"),
                members: add(r, "members", "Guests that have proved an active validator key"),
                clock_skew: add(r, "clock_skew_seconds", "How far this node's clock is ahead of its peers'"),
                delay: Real::default(),
                faults: Arc::default(),
                disagreements: Arc::default(),
                estranged: Arc::default(),
            },
            slot: add(r, "slot", "The last slot that ended"),
            ready: add(r, "ready", "1 while the node has caught up with its peers, and hears them"),
            coverage: add(
                r,
                "slot_coverage_ratio",
                "Share of the votes expected in the last slot that its aggregates hold",
            ),
            last_growth: add_times(
                r,
                "last_growth_seconds",
                "From a slot's start until its aggregates last grew",
                0.025,
            ),
            accepted: add(r, "accepted_messages", "Messages that added votes"),
            forwards: add(r, "forwards", "Different messages pushed to peers that had not asked"),
            pushes: add(r, "pushes", "Pushes of those messages, with the repeats for other or silent peers"),
            asks: add(r, "asks", "Requests to peers for missing votes"),
            answers: add(r, "answers", "Answers to peers' requests"),
            refused: add(r, "refused_messages", "Messages not taken, by reason"),
            bans: add(r, "bans", "Peers that proved themselves at fault"),
            equivocations: add(r, "equivocations", "Pieces of evidence found"),
            own_votes: add(r, "own_votes", "Votes from this node's signer and API clients"),
            own_votes_left_out: add(
                r,
                "own_votes_left_out",
                "Of those, the ones that no peer confirmed within their slot, or that the signer was too late with",
            ),
            own_votes_late: add(
                r,
                "own_votes_late",
                "Own votes that arrived, but came after half the slot, by reason",
            ),
            own_head_time: add_times(
                r,
                "own_vote_head_seconds",
                "From a slot's start until the head of its last own vote came",
                0.01,
            ),
            own_signing_time: add_times(
                r,
                "own_vote_signing_seconds",
                "From that head until the vote came, signed and synced",
                0.005,
            ),
            missed_duties: add(r, "missed_duties", "Duties of this node's validators for which no vote came"),
            own_votes_not_in_blocks: add(
                r,
                "own_votes_not_in_blocks",
                "Own votes that the next three blocks left out",
            ),
            inclusion_delay: add_histogram(
                r,
                "inclusion_delay_slots",
                "For the others, from their slot to their block's",
                Histogram::new([1.0, 2.0, 3.0, 4.0, 8.0, 16.0, 32.0]),
            ),
            silent_peers: add(r, "silent_peers", "Roster peers that did not answer as the last slot ended"),
            shunned_peers: add(
                r,
                "shunned_peers",
                "Roster peers that are asked last, for keeping votes back",
            ),
            own_lag: add(r, "own_lag_seconds", "What this node's slow signature checks add to a hop"),
            network_lag: add(
                r,
                "network_lag_seconds",
                "The same for most of its peers, by which timers stretch",
            ),
            beacon_nodes_usable: add(r, "beacon_nodes_usable", "Beacon nodes that are synced and answer"),
            beacon_nodes_unusable: add(r, "beacon_nodes_unusable", "Those that are set, and cannot be used"),
            aggregates_published: add(r, "published_aggregates", "Aggregates that a beacon node has taken"),
            aggregates_not_published: add(r, "failed_publications", "Slots in which none took all of ours"),
            failed_hand_overs: add(r, "failed_hand_overs", "Lists of singles that no beacon node took whole"),
            votes_not_signed: add(r, "votes_not_signed", "Votes that the signer refused to sign, by reason"),
            signatures_checked: add(r, "checked_signatures", "Vote, seal and batcher signatures checked"),
            check_time: add_times(r, "check_seconds", "Time for one joint check", 0.0005),
            preparation_time: add(r, "preparation_seconds", "Time to prepare the latest slot's committees"),
            disk_sync_time: add_times(
                r,
                "disk_sync_seconds",
                "Time to make the signing record durable",
                0.001,
            ),
            upgrade_deadline: add(
                r,
                "upgrade_deadline_timestamp_seconds",
                "The Unix time of an upgrade that this release cannot follow, or 0",
            ),
            requests_queued: add(
                r,
                "queued_requests",
                "Requests of the API and signer that wait for the core",
            ),
            requests_dropped: add(r, "dropped_requests", "Those refused because too many were waiting"),
            cpu: add(r, "cpu_seconds", "CPU time of the whole process"),
            memory: add(
                r,
                "own_memory_bytes",
                "Resident memory, without mapped files such as a read-only key table",
            ),
            registry: Mutex::new(registry),
        };
        Refusal::iter().for_each(|reason| drop(metrics.refused(reason)));
        signer::Refusal::VARIANTS.iter().for_each(|reason| drop(metrics.not_signed(reason)));
        metrics
    }

    pub(crate) fn late(&self, reason: &'static str) -> Counter {
        self.own_votes_late.get_or_create(&[("reason", reason)]).clone()
    }

    pub(crate) fn refused(&self, reason: Refusal) -> Counter {
        self.refused.get_or_create(&[("reason", reason.into())]).clone()
    }

    /// Seconds by which our clock is ahead of our peers'.
    pub(crate) fn clock_ahead(&self) -> f64 {
        self.traffic.clock_skew.get()
    }

    pub(crate) fn not_signed(&self, reason: &'static str) -> Counter {
        self.votes_not_signed.get_or_create(&[("reason", reason)]).clone()
    }

    /// Adds a metric of another part of the process.
    pub fn register(&self, name: &str, help: &str, metric: impl Metric) {
        self.registry.lock().register(name, help, metric);
    }

    /// Lets a part add its own.
    pub(crate) fn extend(&self, add: impl FnOnce(&mut Registry)) {
        add(&mut self.registry.lock());
    }

    /// Makes and adds one.
    pub fn add<M: Metric + Clone + Default>(&self, name: &str, help: &str) -> M {
        add(&mut self.registry.lock(), name, help)
    }

    /// All metrics, as OpenMetrics text.
    pub fn encode(&self) -> String {
        let registry = self.registry.lock();
        self.cpu.inc_by((cpu_time().as_secs_f64() - self.cpu.get()).max(0.0));
        self.memory.set(own_memory().unwrap_or(0));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
        text
    }

    /// The totals that a slot's cost is worked out from.
    pub fn totals(&self) -> Totals {
        Totals {
            bytes_sent: self.traffic.bytes_sent.get(),
            frames_sent: self.traffic.frames_sent.get(),
            signatures_checked: self.signatures_checked.get(),
            accepted: self.accepted.get(),
            forwards: self.pushes.get(),
            answers: self.answers.get(),
            cpu: cpu_time(),
        }
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn own_memory() -> Option<i64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kilobytes =
        status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?.split_whitespace().next()?;
    Some(kilobytes.parse::<i64>().ok()? * 1024)
}
