//! A signer whose node has no use for most of its keys.

use tokio::sync::mpsc;
use types::{Credential, Hash256};

use super::*;
use crate::credentials::{Holder, Need, Places, supply};

/// Tells of each key that it is offered.
struct Refuses(mpsc::UnboundedSender<PublicKeyBytes>);

impl Holder for Refuses {
    async fn need_of(&self, _: Option<ValidatorIndex>) -> Result<Need> {
        Ok(Need { identity: Hash256::ZERO, wanted: true, key_in_use: None, issued_ms: None, listed: false })
    }

    async fn validator(&self, key: PublicKeyBytes) -> Option<ValidatorIndex> {
        self.0.send(key).ok().map(|()| ValidatorIndex(0))
    }

    async fn take_with(&self, _: Credential, _: Option<Credential>) -> Result<()> {
        anyhow::bail!("it has exited")
    }
}

#[test]
fn exited_keys_are_tried_in_turn_and_not_one_a_slot() {
    let (machine, keys) = (Machine::new(), Vec::from_iter((0..20).map(SecretKey::interop).map(Key::from)));
    let life = machine.start("data").unwrap();
    let (signer, (offers, mut offered)) = (life.service.mailbox(), mpsc::unbounded_channel());
    signer.call(|signer| signer.keyring.watched = tokio::sync::watch::channel(keys).1).unwrap();
    let (node, mut tried) = (Refuses(offers), rustc_hash::FxHashSet::default());
    let all = async {
        while tried.len() < 20 {
            assert!(tried.insert(offered.recv().await), "a key is tried twice");
        }
    };
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
        tokio::select! {
            never = supply(&node, 0, Places::default(), signer, Duration::from_secs(4)) => match never {},
            done = tokio::time::timeout(Duration::from_secs(60), all) => done.unwrap(),
        }
    });
}
