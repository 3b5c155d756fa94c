//! The attacks of a run, as every attacker knows them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use check::record::Strategy as StrategyName;
use protocol::{Peer, Time};
use scenario::{AttackKind, AttackWindow, Plan};
use types::{NodeId, Slot, Spec, ValidatorIndex};

/// For a scenario that leaves `per_second` or `k` out, so that its attack still does something.
const DEFAULT_PER_SECOND: f64 = 100.0;

const DEFAULT_K: u32 = 20;

/// What all attackers of a run know before it starts.
#[derive(Debug)]
pub struct Conspiracy {
    pub(crate) seed: u64,
    pub(crate) strategy: StrategyName,
    pub(crate) spec: Spec,
    pub(crate) roster_size: u32,
    pub(crate) windows: Vec<AttackWindow>,
    /// The node whose own signer has each validator's key.
    pub(crate) holders: Vec<Option<NodeId>>,
    /// How far a node's clock may have run past the start of one of its attacks before that comes. An attacker
    /// knows only its own clock, and would otherwise strike while it still counts as honest.
    pub(crate) leads: BTreeMap<(NodeId, Duration), Duration>,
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
        let (seed, roster_size) = (plan.scenario.seed, plan.scenario.operators.listed());
        let starts = plan.attacks.iter().flat_map(|it| it.nodes.iter().map(|node| (NodeId(*node), it.from)));
        let lead = |(node, from): (NodeId, Duration)| {
            // A clock that has been set right again may have shown the window's start already.
            let edges = plan.faults_of(node.0).flat_map(|fault| [fault.from, fault.to]);
            let shown_before = |at: Duration| {
                let skew_ms = plan.condition(node.0, at.saturating_sub(Duration::from_micros(1))).skew_ms;
                at + Duration::from_secs_f64(skew_ms.max(0.0) / 1000.0)
            };
            let latest =
                edges.filter(|at| *at < from).map(shown_before).fold(shown_before(from), Duration::max);
            ((node, from), clock_spread + (latest - from))
        };
        let leads = starts.map(lead).collect();
        Arc::new(Self { seed, strategy, spec, roster_size, windows, holders, leads })
    }

    /// Whether votes travel over gossipsub, and not on the grid.
    pub(crate) fn gossips(&self) -> bool {
        matches!(self.strategy, StrategyName::Flat | StrategyName::Subnets)
    }

    /// How many identities outside the roster `node` runs. Each has one connection at a time.
    pub fn sybils(&self, node: NodeId) -> u32 {
        self.windows_of(node).filter(|it| it.kind == AttackKind::Sybil).map(|it| it.k).max().unwrap_or(0)
    }

    pub(crate) fn windows_of(&self, node: NodeId) -> impl Iterator<Item = &AttackWindow> {
        self.windows.iter().filter(move |window| window.nodes.binary_search(&node.0).is_ok())
    }

    /// Whether this peer might send what is no frame.
    pub(crate) fn may_be_hostile(&self, peer: Peer) -> bool {
        match peer {
            Peer::Node(node) => self.windows_of(node).next().is_some(),
            // A builder can be made to attack too.
            Peer::Guest(_) => self
                .windows
                .iter()
                .any(|it| it.kind == AttackKind::Sybil || it.nodes.last() >= Some(&self.roster_size)),
        }
    }

    pub(crate) fn holder(&self, validator: ValidatorIndex) -> Option<NodeId> {
        *self.holders.get(validator.index())?
    }

    pub(crate) fn genesis(&self) -> Time {
        Time(0) + self.spec.slot_start(Slot(0))
    }
}
