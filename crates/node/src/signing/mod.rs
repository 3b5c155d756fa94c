//! The signer inside a node. It has a thread of its own, on which its votes are verified for the core.

mod ballots;
mod checking;
mod gateway;
mod handle;
mod host;

use std::path::Path;
use std::sync::Arc;

use signer::keys::KeystoresLock;
use signer::manager::{KEY_COUNTS_HELP, KeyManager, NOTE_UNWRITABLE_HELP};
pub use signer::service::Busy;
use signer::service::{Mailbox, Service};
use signer::signing_api::SigningApi;
use signer::worker::Routine;
pub use signer::worker::{Script, Turn};
pub use signer::{Ballot, InteropKeys, Mount, Observer, Refusal, Settings, Statement, Step};
use signer::{Bls, FileStore, Options, RecordError, Signer, credentials, record_dir};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};
use types::Slot;

pub use self::ballots::{membership_by_seat, message_of};
use self::gateway::NodeGateway;
pub use self::handle::{Answers, SignerHandle};
use self::host::NodeHost;
pub use self::host::Tap;
use crate::Handle;

/// The lab's powers over a signer. The default changes nothing.
#[derive(Clone, Default)]
pub struct Hooks {
    /// In place of the real disk.
    pub disk: Option<Mount>,
    /// Is told of every request, refusal and signature.
    pub observer: Option<Observer>,
    /// Says when, for what and with whom to vote.
    pub script: Option<Script>,
    /// For an operator that also submits elsewhere.
    pub tap: Option<Tap>,
}

/// A running signer. Dropping it stops the signer and unlocks its folder.
pub struct Signing {
    service: Service,
    ended: oneshot::Receiver<()>,
    /// Declared last, so that it is released after the signer has stopped.
    _keystores: Option<KeystoresLock>,
}

impl Signing {
    /// Opens the keys, and starts the thread that reads the record in `data_dir` and votes. Call it inside the node's runtime.
    pub fn start(node: &Handle, settings: &Settings, data_dir: &Path, hooks: Hooks) -> anyhow::Result<Self> {
        Self::start_locked(node, settings, data_dir, FileStore::lock(&record_dir(data_dir))?, hooks)
    }

    /// Locks the folder now, and does the rest on another thread, since keystores can take minutes to open.
    pub(crate) fn start_aside(
        node: &Handle,
        settings: &Settings,
        data_dir: &Path,
        hooks: Hooks,
    ) -> anyhow::Result<JoinHandle<anyhow::Result<Self>>> {
        let store = FileStore::lock(&record_dir(data_dir))?;
        let (node, settings, data_dir) = (node.clone(), settings.clone(), data_dir.to_owned());
        Ok(spawn_blocking(move || Self::start_locked(&node, &settings, &data_dir, store, hooks)))
    }

    fn start_locked(
        node: &Handle,
        settings: &Settings,
        data_dir: &Path,
        store: FileStore,
        hooks: Hooks,
    ) -> anyhow::Result<Self> {
        let (chain, clock) = (node.chain(), node.clock().clone());
        let epoch = chain.feed().epoch(chain.spec().epoch_of(node.current_slot().unwrap_or(Slot(0))));
        let options = Options {
            clock: Arc::new(move || clock.unix_time()),
            observer: hooks.observer,
            ..settings.options()
        };
        let store = store.through(hooks.disk);
        let shared = settings.shared_store(data_dir, chain.spec())?;
        if let Some(store) = shared.clone() {
            node.metrics().extend(|registry| registry.register_collector(Box::new(store)));
        }
        let signing_api = SigningApi::bind(settings, chain.spec(), options.clock.clone())?;
        node.metrics().extend(|registry| signing_api.register(registry));
        let registry = epoch.as_ref().map(|epoch| &*epoch.registry);
        let (mut manager, keystores) =
            KeyManager::open(settings, data_dir, chain.spec(), options.clock.clone(), registry)?;
        node.metrics().register("signer_keys", KEY_COUNTS_HELP, manager.counts());
        node.metrics().register("signer_note_unwritable", NOTE_UNWRITABLE_HELP, manager.note_unwritable());
        let help = "Changes with the set of keys that the signer has from keystores";
        node.metrics().register("signer_keystores_digest", help, manager.digest());
        let signer = Signer::unread(Bls, chain.spec().clone(), manager.take_ready(), store, options)
            .sharing(shared)
            .held_to(manager.floors())
            .watching(manager.watched());
        let signer = manager.share_notes(signer)?;

        let (running, ended) = oneshot::channel();
        let routine = Routine { script: hooks.script, ..settings.routine(chain.spec()) };
        let sending = Arc::new(());
        let senders = Arc::downgrade(&sending);
        let service = Service::start(signer, routine, |mailbox| {
            NodeHost::new(node.clone(), mailbox, hooks.tap, settings.keystores.is_some(), sending, running)
        })?;
        node.spawn("signer's news", pass_on_news(node.clone(), service.mailbox().clone()));
        let (holder, mailbox, slot) = (node.clone(), service.mailbox().clone(), chain.spec().slot_duration());
        node.spawn("credential", async move {
            credentials::supply(&holder, 0, Default::default(), &mailbox, slot).await
        });
        if let Some(chain) = node.beacon_chain().cloned() {
            node.spawn(
                "aggregator",
                NodeGateway { node: node.clone(), chain }.serve(service.mailbox().clone()),
            );
        }
        node.spawn(
            "signing API",
            signing_api.run(service.mailbox().clone(), move || senders.strong_count() > 1),
        );
        node.spawn("key manager", manager.run(service.mailbox().clone(), node.clone()));
        Ok(Signing { service, ended, _keystores: keystores })
    }

    /// A way to ask it for signatures.
    pub fn handle(&self) -> SignerHandle {
        SignerHandle(self.service.mailbox().clone())
    }

    /// Before an orderly stop, gives a beacon chain the votes that it may lack. Nobody else can take a batch apart.
    pub(crate) async fn hand_over_last_votes(&self, node: &Handle) {
        if let Some(chain) = node.beacon_chain().cloned() {
            NodeGateway { node: node.clone(), chain }.hand_over_last_votes(self.service.mailbox()).await;
        }
    }

    /// Resolves only if its record will not do, or with none if its thread has crashed.
    pub(crate) async fn failed(&mut self) -> Option<RecordError> {
        let _ = (&mut self.ended).await;
        self.service.why_it_ended()
    }
}

async fn pass_on_news(node: Handle, signer: Mailbox) {
    let (mut splits, mut shared_keys, mut values) = (node.splits(), node.shared_keys(), node.values());
    loop {
        tokio::select! {
            split = splits.recv() => match split {
                // If the signer is too busy, the core asks again.
                Ok(split) => drop(signer.split(split.value.data.slot, split.validators)),
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            },
            // What is missed here shows again in a later slot.
            Ok(validators) = shared_keys.recv() => drop(signer.note_shared(validators)),
            _ = values.recv() => signer.wake(),
        }
    }
}
