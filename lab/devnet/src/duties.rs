//! The committees of recent slots, as the launcher needs them to make requests of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use chain::{Committees, Validators};
use protocol::{Homes, SlotView, Time};
use tokio::sync::{Mutex, OnceCell};
use types::Slot;

use super::setup::Setup;

/// Enough for every slot that a restarted signer is asked about.
const SLOTS_KEPT: usize = 12;

type Shared<T> = Arc<OnceCell<Arc<T>>>;

/// Shuffles once a slot for all nodes of this host, and off the threads that keep time.
pub(super) struct Duties {
    setup: Arc<Setup>,
    validators: Arc<Validators>,
    homes: Arc<Homes>,
    views: Mutex<BTreeMap<Slot, Shared<SlotView>>>,
}

impl Duties {
    pub(super) fn new(setup: Arc<Setup>, homes: Arc<Homes>) -> Self {
        Self { validators: Arc::new(setup.plan.validators()), homes, setup, views: Mutex::default() }
    }

    pub(super) async fn view(&self, slot: Slot) -> Arc<SlotView> {
        let cell = {
            let mut views = self.views.lock().await;
            let cell = views.entry(slot).or_default().clone();
            if views.len() > SLOTS_KEPT {
                views.pop_first();
            }
            cell
        };
        let (setup, validators, homes) = (self.setup.clone(), self.validators.clone(), self.homes.clone());
        let draw = move || {
            let spec = &setup.spec;
            let epoch = spec.epoch_of(slot);
            let seed = setup.plan.dev_chain().shuffling_seed(epoch);
            let committees = Committees::draw(spec, epoch, &seed, &validators);
            let homes = setup.plan.with_mergers(&homes, &committees);
            let start = Time(spec.slot_start(slot).as_micros() as u64);
            Arc::new(SlotView::new(slot, start, spec.slot_duration(), homes, committees.of_slot(slot)))
        };
        let drawn = async || tokio::task::spawn_blocking(draw).await.expect("shuffling does not panic");
        cell.get_or_init(drawn).await.clone()
    }
}
