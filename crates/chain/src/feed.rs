//! What a chain tells a node, and the built-in development chain.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tree_hash::Hash256;
use types::{AttestationData, Checkpoint, Epoch, NodeId, Slot, Spec, ValidatorIndex};

use crate::{Committees, Registry, Roster, Upgrade};

/// Who takes part in an epoch. Once a feed has given it, it changes only if a beacon chain reorganises to other
/// committees, or a chain replaces it in an [`ExternalFeed`](crate::external::ExternalFeed).
#[derive(Clone, Debug)]
pub struct EpochInfo {
    /// The seed that its committees are shuffled with.
    pub seed: Hash256,
    /// Its committees, from a chain that lists them itself. `seed` then only tells one list from another.
    pub committees: Option<Arc<Committees>>,
    /// Its validators. Epochs with no change share the pointer.
    pub registry: Arc<Registry>,
    /// Its nodes. Epochs with no change share the pointer.
    pub roster: Arc<Roster>,
}

impl EpochInfo {
    /// Whether one epoch would be shuffled into the same committees under both.
    pub fn shuffles_as(&self, other: &Self) -> bool {
        self.seed == other.seed && self.registry.validators().are_active_as(other.registry.validators())
    }
}

/// The chain's decisions so far. Every call answers at once, from memory.
pub trait Feed: Send + Sync + 'static {
    /// The latest slot that the chain says has begun, given our clock as time since the Unix epoch. A signer
    /// takes it for the present, so a feed that knows only of some earlier slot must say `None`.
    fn current_slot(&self, now: Duration) -> Option<Slot>;

    /// A slot that has begun, and how many later ones may have. It is for a feed that can know the time only roughly.
    fn rough_slot(&self, now: Duration) -> Option<(Slot, u64)> {
        Some((self.current_slot(now)?, 0))
    }

    /// A time that the chain has reached, and one that it has not passed, since the Unix epoch. It is for a feed whose
    /// slot is only its best guess. A signer then signs no further than the first allows, and bars all that the second does.
    fn time_bounds(&self, _now: Duration) -> Option<Range<Duration>> {
        None
    }

    /// The epoch's seed, validators and nodes; `None` until they are decided.
    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo>;

    /// Every operator that the chain has moved the validator from or to, in any epoch, even one that is still to come.
    fn moved_among(&self, _: ValidatorIndex) -> Vec<Option<NodeId>> {
        Vec::new()
    }

    /// The upgrades that the chain has named, past ones too, in order of epoch. Each must be here before its epoch is given.
    fn upgrades(&self) -> Vec<Upgrade> {
        Vec::new()
    }

    /// The values that the chain knows for `slot`, the preferred one first. More may be learnt later.
    fn values(&self, slot: Slot) -> Vec<AttestationData>;

    /// Values that the chain has not given, but that others may well vote for. They are counted, and never signed or served.
    fn expected_values(&self, _: Slot) -> Vec<AttestationData> {
        Vec::new()
    }

    /// The value to vote for in `slot`. A chain may know values, and still be waiting for the slot's block.
    fn head(&self, slot: Slot) -> Option<AttestationData> {
        self.values(slot).into_iter().next()
    }

    /// The head for a Sealcast signer, which votes at once. It differs where the chain gave a second before the signer looked.
    fn first_head(&self, slot: Slot) -> Option<AttestationData> {
        self.head(slot)
    }
}

/// The `[development]` table of a network file: a chain without blocks, which every node computes alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct DevChain {
    /// All shuffling seeds and block roots are derived from this.
    pub seed: u64,
    /// How many rival heads each slot has.
    pub values: u32,
    /// Whether votes are for the heads' roots alone, as a chain's own values.
    // Off by default. Such votes have no surround rule, so signers vote again unaided after they all restart. It is off
    // because stock validator clients cannot sign them. Turn it on to rehearse a chain of your own. See
    // `journal/own-values.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub own_values: bool,
}

impl Default for DevChain {
    fn default() -> Self {
        Self { seed: 1, values: 1, own_values: false }
    }
}

impl DevChain {
    /// The shuffling seed of `epoch`.
    pub fn shuffling_seed(&self, epoch: Epoch) -> Hash256 {
        self.derive(b"sealcast shuffling", epoch, 0)
    }

    /// The vote for rival head `head` in `slot`. The chain knows those below `self.values`.
    ///
    /// Each links the previous epoch to its own, so one vote an epoch is never slashable, whichever head it is for.
    pub fn value(&self, spec: &Spec, slot: Slot, head: u32) -> AttestationData {
        let block = |slot: Slot, head| self.derive(b"sealcast block", slot.0, head);
        if self.own_values {
            return AttestationData::own(slot, block(slot, head));
        }
        let checkpoint = |epoch| {
            let boundary = spec.first_slot(epoch);
            Checkpoint { epoch, root: block(boundary, if boundary == slot { head } else { 0 }) }
        };
        let epoch = spec.epoch_of(slot);
        let source = epoch.checked_sub(1).map_or(Checkpoint::default(), checkpoint);
        AttestationData {
            slot,
            index: 0,
            beacon_block_root: block(slot, head),
            source,
            target: checkpoint(epoch),
        }
    }

    /// All known values of `slot`.
    pub fn known_values(&self, spec: &Spec, slot: Slot) -> Vec<AttestationData> {
        (0..self.values).map(|head| self.value(spec, slot, head)).collect()
    }

    fn derive(&self, purpose: &[u8], number: u64, variant: u32) -> Hash256 {
        let hasher = Sha256::new().chain_update(purpose).chain_update(self.seed.to_le_bytes());
        Hash256::new(
            hasher.chain_update(number.to_le_bytes()).chain_update(variant.to_le_bytes()).finalize().into(),
        )
    }
}

/// The development chain as a feed: a pure function of the network file and the clock.
#[derive(Debug)]
pub struct DevFeed {
    /// The network's constants.
    pub spec: Spec,
    /// Seeds and values.
    pub chain: DevChain,
    /// The validators of every epoch.
    pub registry: Arc<Registry>,
    /// The nodes of every epoch.
    pub roster: Arc<Roster>,
}

impl Feed for DevFeed {
    fn current_slot(&self, now: Duration) -> Option<Slot> {
        self.spec.slot_at(now)
    }

    fn epoch(&self, epoch: Epoch) -> Option<EpochInfo> {
        let seed = self.chain.shuffling_seed(epoch);
        Some(EpochInfo {
            seed,
            committees: None,
            registry: self.registry.clone(),
            roster: self.roster.clone(),
        })
    }

    fn values(&self, slot: Slot) -> Vec<AttestationData> {
        self.chain.known_values(&self.spec, slot)
    }
}
