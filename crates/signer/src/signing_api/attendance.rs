//! Warns of keys that vote while no validator client uses them, since their blocks will be missed.
//!
//! A client asks for each of its validators' votes, so one that has not named a key for two epochs does not have it.

use std::sync::{Mutex, MutexGuard, PoisonError};

use prometheus_client::metrics::gauge::Gauge;
use rustc_hash::FxHashMap;
use tracing::warn;
use types::{Epoch, PublicKeyBytes, Slot, Spec};

use crate::Clock;
use crate::service::Mailbox;

pub(super) struct Attendance {
    spec: Spec,
    clock: Clock,
    without_client: Gauge,
    /// The last epoch in which a client asked for each of the signer's keys.
    asked_in: Mutex<FxHashMap<PublicKeyBytes, Epoch>>,
}

impl Attendance {
    pub(super) fn new(spec: Spec, clock: Clock, without_client: Gauge) -> Self {
        Attendance { spec, clock, without_client, asked_in: Mutex::default() }
    }

    /// A client has asked for a key that the signer holds.
    pub(super) fn note(&self, key: PublicKeyBytes) {
        self.asked_in().insert(key, self.spec.epoch_of(self.slot()));
    }

    /// Looks at each slot once it is over, and reports after an epoch's last. Never returns.
    pub(super) async fn watch(&self, signer: &Mailbox) {
        let (mut slot, mut unattended) = (self.slot(), Vec::new());
        loop {
            tokio::time::sleep(self.spec.slot_duration() / 4).await;
            let ended = std::mem::replace(&mut slot, self.slot());
            if ended == slot {
                continue;
            }
            let voters = signer.ask(move |signer| signer.voters(ended)).await.unwrap_or_default();
            unattended.extend(voters);
            let epoch = self.spec.epoch_of(ended);
            if epoch != self.spec.epoch_of(slot) {
                let mut asked_in = self.asked_in();
                asked_in.retain(|_, asked| asked.abs_diff(epoch) <= 1);
                unattended.retain(|key| !asked_in.contains_key(key));
                self.report(&std::mem::take(&mut unattended));
            }
        }
    }

    fn report(&self, keys: &[PublicKeyBytes]) {
        self.without_client.set(keys.len() as i64);
        if let Some(first) = keys.first() {
            warn!(
                keys = keys.len(),
                %first,
                "no validator client uses these keys, so their blocks are missed; run one through --signing-api"
            );
        }
    }

    fn slot(&self) -> Slot {
        self.spec.slot_at((self.clock)()).unwrap_or_default()
    }

    fn asked_in(&self) -> MutexGuard<'_, FxHashMap<PublicKeyBytes, Epoch>> {
        self.asked_in.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
