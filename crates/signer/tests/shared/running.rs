//! A whole signer of one validator in real time, with its manager and either kind of record. Chain and peers have the right time.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use chain::DevChain;
use parking_lot::{Mutex, RwLock};
use sealcast_signer::manager::{KeyCounts, KeyManager, Lookout};
use sealcast_signer::service::Service;
use sealcast_signer::worker::{Host, Routine};
use sealcast_signer::*;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use types::{AttestationData, Slot, Spec, ValidatorIndex};

const SLOT_MS: u64 = 200;

fn true_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

/// With one slot an epoch.
pub(crate) fn network() -> Spec {
    Spec { genesis_time: true_time().as_secs() - 600, slot_ms: SLOT_MS, ..Spec::larchmont() }
}

pub(crate) fn now(spec: &Spec) -> u64 {
    spec.slot_at(true_time()).unwrap().0
}

pub(crate) async fn until(what: &str, mut is_so: impl FnMut() -> bool) {
    let waiting = async {
        while !is_so() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(60), waiting)
        .await
        .unwrap_or_else(|_| panic!("gave up waiting until {what}"));
}

/// What can be seen of a signer from outside.
#[derive(Clone)]
pub(crate) struct Outside {
    counts: KeyCounts,
    /// The slots in which it has voted.
    pub votes: Arc<Mutex<Vec<u64>>>,
}

impl Outside {
    pub(crate) fn is(&self, state: &'static str) -> bool {
        self.counts.get_or_create(&[("state", state)]).get() > 0
    }

    pub(crate) fn has_voted(&self) -> bool {
        !self.votes.lock().is_empty()
    }
}

struct Node(Spec, Outside);

impl Host for Node {
    fn progress(&mut self) -> Option<Progress> {
        let slot = Slot(now(&self.0));
        Some(Progress { slot: Some(slot), unsure_by: 0, source: Some(self.head(slot)?.source.epoch) })
    }

    fn peers_time(&mut self, monotonic: &Clock<Monotonic>) -> Option<Vec<PeersWord>> {
        let by = monotonic();
        Some(vec![Reached { time: true_time(), by }.into()])
    }

    fn duties(&mut self, _: Slot, signer: &mut Signer) -> Option<Vec<Duty>> {
        let validator = ValidatorIndex(0);
        signer.identify(|key| (crate::key(0) == key.into()).then_some(validator));
        Some(vec![Duty { validator, committee: 0, position: 0, committee_size: 1, home: 0 }])
    }

    fn head(&mut self, slot: Slot) -> Option<AttestationData> {
        Some(DevChain::default().value(&self.0, slot, 0))
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}

    fn submit(&mut self, data: &AttestationData, _: Vec<Ballot>, _: Duration) {
        self.1.votes.lock().push(data.slot.0);
    }

    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}

    fn missed(&mut self, _: Slot, _: u64) {}

    fn synced(&mut self, _: Duration) {}
}

pub(crate) struct Running {
    pub outside: Outside,
    pub service: Service,
    pub clock_error_ms: Arc<AtomicI64>,
    store: Option<SharedStore>,
    manager: Option<KeyManager>,
    pub dir: TempDir,
}

impl Running {
    /// Its record is in the store at this address, if there is one.
    pub(crate) fn start(spec: &Spec, store: Option<&str>, watch_epochs: u64, slots_ahead: i64) -> Self {
        Self::holding("0", spec, store, watch_epochs, slots_ahead)
    }

    /// The same with these development keys. Only the first is a validator's.
    pub(crate) fn holding(
        keys: &str,
        spec: &Spec,
        store: Option<&str>,
        watch_epochs: u64,
        slots_ahead: i64,
    ) -> Self {
        let clock_error_ms = Arc::new(AtomicI64::new(slots_ahead * SLOT_MS as i64));
        let (dir, error) = (TempDir::new().unwrap(), clock_error_ms.clone());
        let clock: Clock = Arc::new(move || {
            Duration::from_millis((true_time().as_millis() as u64).saturating_add_signed(error.load(Relaxed)))
        });
        let settings = Settings { interop_keys: keys.parse().unwrap(), watch_epochs, ..Settings::default() };
        let shared = SharedRecord { urls: Vec::from_iter(store.map(Into::into)), ..SharedRecord::default() };
        let store = shared.connect(spec.genesis_validators_root).unwrap();
        let file = FileStore::lock(&record_dir(dir.path())).unwrap();
        let (mut manager, _) = KeyManager::open(&settings, dir.path(), spec, clock.clone(), None).unwrap();
        let options = Options { clock, ..Options::default() };
        let signer = Signer::unread(Bls, spec.clone(), manager.take_ready(), file, options);
        let signer = manager.share_notes(signer.sharing(store.clone()).watching(manager.watched())).unwrap();
        let outside = Outside { counts: manager.counts(), votes: Arc::default() };
        let node = Node(spec.clone(), outside.clone());
        let service = Service::start(signer, Routine { batches: false, script: None }, |_| node).unwrap();
        Running { outside, service, clock_error_ms, store, manager: Some(manager), dir }
    }

    /// Has its manager work from now on.
    pub(crate) fn watch_by(&mut self, lookout: impl Lookout + 'static) {
        tokio::spawn(self.manager.take().unwrap().run(self.service.mailbox().clone(), lookout));
    }

    pub(crate) fn hindrance(&self) -> Option<&'static str> {
        self.store.as_ref()?.hindrance().map(|why| why.label())
    }

    /// Imports a history whose last vote is in this epoch.
    pub(crate) async fn import_mark(&self, spec: &Spec, target: u64) {
        let history = serde_json::from_value(serde_json::json!({
            "metadata": {"interchange_format_version": "5", "genesis_validators_root": spec.genesis_validators_root},
            "data": [{
                "pubkey": crate::key(0),
                "signed_blocks": [],
                "signed_attestations": [{"source_epoch": "0", "target_epoch": target.to_string()}],
            }],
        }));
        let history = history.unwrap();
        let import = move |signer: &mut Signer| {
            crate::etcd::wait_until("it is in", || signer.import(&history).is_ok())
        };
        self.service.mailbox().ask(import).await.unwrap();
    }
}

/// A way to a member, which passes nothing on while its lock is taken.
pub(crate) fn way_to(url: &str) -> (String, Arc<RwLock<()>>) {
    let (listener, member) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.replace("http://", ""));
    let way = (format!("http://{}", listener.local_addr().unwrap()), Arc::<RwLock<()>>::default());
    let cut = way.1.clone();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&member) else { return };
            for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let (cut, mut bytes) = (cut.clone(), [0; 1 << 14]);
                to.set_nodelay(true).unwrap();
                std::thread::spawn(move || {
                    while let Ok(length @ 1..) = from.read(&mut bytes) {
                        drop(cut.read());
                        let _ = to.write_all(&bytes[..length]);
                    }
                    to.shutdown(std::net::Shutdown::Both)
                });
            }
        }
    });
    way
}
