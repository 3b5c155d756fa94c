//! A chain of mainnet's size. Its keys are the development keys, and every slot has a block.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use chain::{Committees, KeyTable};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use types::{AttestationData, Checkpoint, Epoch, FeedKind, Hash256, Slot, Spec, ValidatorIndex};

use crate::support::unix_time;

/// Validators that have ever been registered when the network file is made. As on mainnet, most have exited.
pub(crate) const REGISTERED: u32 = 2_200_000;
/// Five in 17 of those below this index are active, and all the later ones: a million together.
const ALL_ACTIVE_FROM: u32 = 1_700_000;
/// Far more than a real chain lets in, so that a short run shows what joining costs.
const JOINING_EACH_EPOCH: u32 = 1000;
pub(crate) const FIRST_EPOCH: Epoch = 400_000;
const MOST_EPOCHS: u32 = 20;

pub(crate) struct MadeUp {
    pub(crate) spec: Spec,
    pub(crate) keys: KeyTable,
    drawn: Mutex<BTreeMap<Epoch, Arc<Committees>>>,
}

impl MadeUp {
    /// [`FIRST_EPOCH`] begins now.
    pub(crate) fn new(slot_ms: u64) -> Self {
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("mainnet.keys");
        let keys = KeyTable::interop_at(&path, REGISTERED + MOST_EPOCHS * JOINING_EACH_EPOCH).unwrap();
        let mut spec = Spec { slot_ms, feed: FeedKind::Beacon, ..Spec::ethereum(REGISTERED) };
        spec.genesis_time = (unix_time() - spec.slot_start(spec.first_slot(FIRST_EPOCH))).as_secs();
        Self { spec, keys, drawn: Mutex::default() }
    }

    pub(crate) fn slot(&self) -> Slot {
        self.spec.slot_at(unix_time()).unwrap()
    }

    /// The slot of the latest block. Each comes an eighth into its slot.
    pub(crate) fn head(&self) -> Slot {
        self.spec.slot_at(unix_time() - self.spec.slot_duration() / 8).unwrap()
    }

    /// How many validators have joined by `epoch`. They are registered an epoch earlier.
    pub(crate) fn count(epoch: Epoch) -> u32 {
        REGISTERED + epoch.saturating_sub(FIRST_EPOCH + 1) as u32 * JOINING_EACH_EPOCH
    }

    pub(crate) fn is_active(validator: u32) -> bool {
        validator >= ALL_ACTIVE_FROM || validator % 17 < 5
    }

    pub(crate) fn committees(&self, epoch: Epoch) -> Arc<Committees> {
        let draw = || {
            let active = (0..Self::count(epoch)).filter(|validator| Self::is_active(*validator));
            let mut order: Vec<_> = active.map(ValidatorIndex).collect();
            order.shuffle(&mut ChaCha8Rng::seed_from_u64(epoch));
            Arc::new(Committees::cut(&self.spec, epoch, self.spec.committees_per_slot, order))
        };
        self.drawn.lock().entry(epoch).or_insert_with(draw).clone()
    }

    /// What a vote in `slot` for the block of slot `block` says.
    pub(crate) fn value(&self, slot: Slot, block: Slot) -> AttestationData {
        let checkpoint = |epoch| Checkpoint { epoch, root: block_root(self.spec.first_slot(epoch)) };
        let epoch = self.spec.epoch_of(slot);
        let (source, target) = (checkpoint(epoch - 1), checkpoint(epoch));
        AttestationData { slot, index: 0, beacon_block_root: block_root(block), source, target }
    }
}

pub(crate) fn block_root(slot: Slot) -> Hash256 {
    Hash256::left_padding_from(&slot.0.to_be_bytes())
}
