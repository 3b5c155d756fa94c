//! Attackers: one file for each kind that a scenario can name.
//!
//! An attacker is a wrapper round an honest core, which it leaves alone outside its windows. Inside one, it filters
//! what the core hears and says, and adds messages of its own. The same code runs on real processes, with real keys,
//! and in the simulator.
//!
//! Attackers collude: each can sign for the validators of all the nodes in its window. They share nothing at run
//! time, and draw only from the scenario's seed. They do not attack each other.
//!
//! Some kinds have several [variants](scenario::Variant). Unless the scenario names one, `cast` deals them all out.
//!
//! | file | job |
//! | --- | --- |
//! | `wrapper` | stands between the driver and the honest core, and paces the attacks |
//! | `knowledge` | what an attacker has learnt from its core's inputs and outputs |
//! | `hand`, `routes` | what an attack can do: sign, choose a victim, and get a message looked at under each strategy |
//! | `keys`, `log` | signing, and the count of what was sent |

mod cast;
mod censor;
mod echo;
mod equivocate;
mod forge;
mod forgery;
mod hand;
mod harvest;
mod junk;
mod keys;
mod knowledge;
mod log;
mod overlap;
mod replay;
mod routes;
mod smuggle;
mod sybil;
#[cfg(test)]
mod tests;
mod trickle;
mod withhold;
mod wrapper;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use check::record::Strategy as StrategyName;
use protocol::wire::Item;
use protocol::{CommitteeIndex, Peer, Point, Strategy, Time};
use types::{NodeId, Slot, Spec, ValidatorIndex};

use self::hand::Hand;
pub use self::junk::raw_frame;
pub use self::keys::{InteropKeys, Keys, Signable};
pub use self::log::Log;
use self::wrapper::Wrapper;
use scenario::{AttackKind, AttackWindow, Plan};

/// For a scenario that leaves `per_second` or `k` out, so that its attack still does something.
const DEFAULT_PER_SECOND: f64 = 100.0;
const DEFAULT_K: u32 = 20;

/// One kind of attack, by one node, in one slot. The defaults leave the honest core alone.
trait Attack<P: Point>: Send {
    /// Does what does not depend on the attack's rate. Called 50 times a second.
    fn tick(&mut self, hand: &mut Hand<'_, P>) {
        hand.seek_victims();
    }

    /// Sends one message, or a few that belong together. Called `per_second` times a second.
    fn strike(&mut self, _hand: &mut Hand<'_, P>) {}

    /// Learns what a peer has said about the running slot.
    fn hears(&mut self, _hand: &mut Hand<'_, P>, _from: Peer, _item: &Item) {}

    /// Whether the honest core gets to see this item from a peer.
    fn lets_in(&mut self, _hand: &mut Hand<'_, P>, _item: &Item) -> bool {
        true
    }

    /// Whether this item from the honest core is sent.
    fn lets_out(&mut self, _hand: &mut Hand<'_, P>, _item: &Item) -> bool {
        true
    }

    /// Whether a gossip message that the honest core would publish or pass on is sent.
    fn lets_gossip(&mut self, _hand: &mut Hand<'_, P>) -> bool {
        true
    }

    /// Whether the node's own votes in this duty are kept from the honest core, so that they stay unseen.
    fn hoards_votes(&self, _hand: &Hand<'_, P>, _committee: CommitteeIndex) -> bool {
        false
    }
}

/// What all attackers of a run know before it starts.
#[derive(Debug)]
pub struct Conspiracy {
    seed: u64,
    strategy: StrategyName,
    spec: Spec,
    roster_size: u32,
    windows: Vec<AttackWindow>,
    /// The node whose own signer has each validator's key.
    holders: Vec<Option<NodeId>>,
    /// How far a node's clock may be ahead of a victim's records as one of its attacks begins. An attacker knows
    /// only its own clock, and would otherwise strike while it still counts as honest.
    leads: BTreeMap<(NodeId, Duration), Duration>,
}

impl Conspiracy {
    /// The attacks of `plan`, whose slot 0 begins at the genesis of `spec`.
    pub fn new(plan: &Plan, strategy: StrategyName, spec: Spec) -> Arc<Self> {
        Self::across_hosts(plan, strategy, spec, Duration::ZERO)
    }

    /// The same on hosts whose clocks differ by up to `clock_spread`. Each window comes that much later, so that
    /// no victim dates a blow before the window, when the attacker still counts as honest.
    pub fn across_hosts(
        plan: &Plan,
        strategy: StrategyName,
        spec: Spec,
        clock_spread: Duration,
    ) -> Arc<Self> {
        let mut holders = vec![None; plan.scenario.chain.validators as usize];
        for signer in &plan.signers[..plan.operators.len()] {
            signer
                .validators
                .iter()
                .for_each(|validator| holders[validator.index()] = Some(NodeId(signer.node)));
        }
        let with_defaults = |window: &AttackWindow| AttackWindow {
            per_second: if window.per_second > 0.0 { window.per_second } else { DEFAULT_PER_SECOND },
            k: if window.k > 0 { window.k } else { DEFAULT_K },
            ..window.clone()
        };
        let windows = plan.attacks.iter().map(with_defaults).collect();
        let (seed, roster_size) = (plan.scenario.seed, plan.scenario.operators.nodes);
        let starts = plan.attacks.iter().flat_map(|it| it.nodes.iter().map(|node| (NodeId(*node), it.from)));
        let lead = |(node, from): (NodeId, Duration)| {
            let skew_ms = plan.condition(node.0, from.saturating_sub(Duration::from_micros(1))).skew_ms;
            ((node, from), clock_spread + Duration::from_secs_f64(skew_ms.max(0.0) / 1000.0))
        };
        let leads = starts.map(lead).collect();
        Arc::new(Self { seed, strategy, spec, roster_size, windows, holders, leads })
    }

    /// Puts the attacks of `node` round its honest core. A node that has none gets its core back.
    pub fn wrap<P: Point>(
        self: &Arc<Self>,
        node: NodeId,
        honest: Box<dyn Strategy<P>>,
        keys: impl Keys<P> + 'static,
        log: &Log,
    ) -> Box<dyn Strategy<P>> {
        let windows: Vec<_> = self.windows_of(node).flat_map(|it| cast::of_node(it, node)).collect();
        if windows.is_empty() {
            return honest;
        }
        Box::new(Wrapper::new(self.clone(), node, None, windows, honest, Box::new(keys), log.clone()))
    }

    /// How many identities outside the roster `node` runs. Each has one connection at a time.
    pub fn sybils(&self, node: NodeId) -> u32 {
        self.windows_of(node).filter(|it| it.kind == AttackKind::Sybil).map(|it| it.k).max().unwrap_or(0)
    }

    /// The core of one of those identities, to be driven as a guest's. It needs slots and values like any core.
    pub fn sybil<P: Point>(
        self: &Arc<Self>,
        node: NodeId,
        number: u32,
        keys: impl Keys<P> + 'static,
        log: &Log,
    ) -> Box<dyn Strategy<P>> {
        let windows = self.windows_of(node).filter(|it| it.kind == AttackKind::Sybil && number < it.k);
        let (windows, core) = (windows.map(|it| cast::of_sybil(it, number)).collect(), Box::new(sybil::Idle));
        Box::new(Wrapper::new(self.clone(), node, Some(number), windows, core, Box::new(keys), log.clone()))
    }

    fn windows_of(&self, node: NodeId) -> impl Iterator<Item = &AttackWindow> {
        self.windows.iter().filter(move |window| window.nodes.binary_search(&node.0).is_ok())
    }

    /// Whether this peer might send what is no frame.
    fn may_be_hostile(&self, peer: Peer) -> bool {
        match peer {
            Peer::Node(node) => self.windows_of(node).next().is_some(),
            // A builder can be made to attack too.
            Peer::Guest(_) => self
                .windows
                .iter()
                .any(|it| it.kind == AttackKind::Sybil || it.nodes.last() >= Some(&self.roster_size)),
        }
    }

    fn holder(&self, validator: ValidatorIndex) -> Option<NodeId> {
        *self.holders.get(validator.index())?
    }

    fn genesis(&self) -> Time {
        Time(0) + self.spec.slot_start(Slot(0))
    }
}
