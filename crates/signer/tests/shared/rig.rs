//! Signers of eight keys on one hand-moved clock.

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bls::SecretKey;
use chain::DevChain;
use sealcast_signer::*;
use tempfile::TempDir;
use types::{AttestationData, FeedKind, Slot, Spec, ValidatorIndex};

use crate::etcd::{Etcd, wait_until};

pub(crate) const KEYS: u32 = 8;
/// Two batches and a single.
pub(crate) const BALLOTS: usize = 3;

pub(crate) struct Rig {
    /// With one slot an epoch, so that a start bars one slot.
    pub spec: Spec,
    pub observer: Option<Observer>,
    dir: TempDir,
    now_ms: Arc<AtomicU64>,
}

pub(crate) struct Sharer {
    signer: Signer,
    pub store: SharedStore,
}

impl Deref for Sharer {
    type Target = Signer;

    fn deref(&self) -> &Signer {
        &self.signer
    }
}

impl DerefMut for Sharer {
    fn deref_mut(&mut self) -> &mut Signer {
        &mut self.signer
    }
}

/// Has it take in the store's present state, or notice that this is another. That takes a write.
pub(crate) fn settle(signer: &mut Sharer) {
    let nothing =
        serde_json::from_str(r#"{"metadata": {"interchange_format_version": "5"}, "data": []}"#).unwrap();
    wait_until("it can write", || signer.import(&nothing).is_ok());
    signer.vote(&[], &AttestationData::default());
}

fn urls(members: &[Etcd]) -> Vec<&str> {
    members.iter().map(|it| it.url.as_str()).collect()
}

impl Rig {
    pub(crate) fn on(feed: FeedKind) -> Self {
        let spec = Spec { genesis_time: 1000, slots_per_epoch: 1, feed, ..Spec::larchmont() };
        let now_ms = Arc::new((spec.slot_start(Slot(1)).as_millis() as u64).into());
        Rig { spec, observer: None, dir: TempDir::new().unwrap(), now_ms }
    }

    fn place(&self, urls: &[&str]) -> (PathBuf, SharedStore) {
        let settings =
            SharedRecord { urls: urls.iter().map(|it| (*it).into()).collect(), ..SharedRecord::default() };
        let store = settings.connect(self.spec.genesis_validators_root).unwrap().unwrap();
        (self.dir.path().join(rand::random::<u64>().to_string()), store)
    }

    pub(crate) fn record(&self, etcd: &Etcd) -> Record {
        self.try_record(std::slice::from_ref(etcd)).unwrap()
    }

    pub(crate) fn try_record(&self, members: &[Etcd]) -> Result<Record, RecordError> {
        self.record_at(&urls(members))
    }

    pub(crate) fn record_at(&self, urls: &[&str]) -> Result<Record, RecordError> {
        let (folder, store) = self.place(urls);
        Record::open_in(&folder, self.spec.genesis_validators_root, Some(store))
    }

    pub(crate) fn start(&self, etcd: &Etcd, order: impl Iterator<Item = u32>) -> Sharer {
        self.start_on(std::slice::from_ref(etcd), order)
    }

    pub(crate) fn start_on(&self, members: &[Etcd], order: impl Iterator<Item = u32>) -> Sharer {
        self.start_at(&urls(members), order)
    }

    pub(crate) fn start_at(&self, urls: &[&str], order: impl Iterator<Item = u32>) -> Sharer {
        let (now, (folder, store)) = (self.now_ms.clone(), self.place(urls));
        let clock: Clock = Arc::new(move || Duration::from_millis(now.load(Relaxed)));
        let options = Options {
            clock: clock.clone(),
            monotonic: Arc::new(move || Monotonic(clock())),
            observer: self.observer.clone(),
            ..Options::default()
        };
        let keys = order.map(|index| Key::from(SecretKey::interop(index))).collect();
        let signer = Signer::unread(Bls, self.spec.clone(), keys, FileStore::lock(&folder).unwrap(), options);
        let mut signer = Sharer { signer: signer.sharing(Some(store.clone())), store };
        settle(&mut signer);
        signer.identify(|key| {
            (0..KEYS).find(|index| SecretKey::interop(*index).public_key() == *key).map(ValidatorIndex)
        });
        signer
    }

    pub(crate) fn value(&self, slot: Slot, head: u32) -> AttestationData {
        DevChain::default().value(&self.spec, slot, head)
    }

    /// Moves clock and feed to the start of `slot`, and gives its duties and the next one's.
    pub(crate) fn enter(&self, signer: &mut Signer, slot: Slot) {
        self.now_ms.store(self.spec.slot_start(slot).as_millis() as u64, Relaxed);
        signer.follow(Progress {
            slot: Some(slot),
            unsure_by: 0,
            source: Some(self.value(slot, 0).source.epoch),
        });
        let duty = |index| Duty {
            validator: ValidatorIndex(index),
            committee: index / 7,
            position: index,
            committee_size: 30,
            home: index / 4,
        };
        [slot, slot + 1].into_iter().for_each(|slot| signer.assign(slot, (0..KEYS).map(duty).collect()));
    }
}
