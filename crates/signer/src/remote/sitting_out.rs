//! Telling a node whose duties the signer skips on purpose, so that it does not count them as missed.

use std::convert::Infallible;

use tokio::time::sleep;
use types::{PublicKeyBytes, Slot, Spec, ValidatorIndex};

use super::client::Client;
use super::host::Knowledge;
use crate::service::Mailbox;
use crate::{Clock, Key};

const LOOKS_PER_SLOT: u32 = 16;

/// Those are the keys that are being watched for, and the votes that are barred after a start. A failure is passed over.
pub(super) async fn tell(
    node: &Client,
    signer: &Mailbox,
    knowledge: &Knowledge,
    spec: &Spec,
    clock: &Clock,
) -> Infallible {
    let (mut watched, mut last_barred) = (Watched::default(), None);
    loop {
        if let Some((slot, validators)) = knowledge.barred_since(last_barred) {
            last_barred = Some(slot);
            let _ = node.sit_out(slot, &validators).await;
        }
        watched.tell(node, signer, spec.slot_at(clock())).await;
        sleep(spec.slot_duration() / LOOKS_PER_SLOT).await;
    }
}

#[derive(Default)]
struct Watched {
    /// The last slot of which the node was told, and of how many keys.
    told: Option<(Slot, usize)>,
    keys: Vec<PublicKeyBytes>,
    validators: Vec<ValidatorIndex>,
}

impl Watched {
    async fn tell(&mut self, node: &Client, signer: &Mailbox, slot: Option<Slot>) -> Option<()> {
        let (slot, watched) = (slot?, signer.ask(|signer| signer.keyring.watched.clone()).await.ok()?);
        let news = (slot, watched.borrow().len());
        if news.1 == 0 || self.told.replace(news) == Some(news) {
            return None;
        }
        let keys = Vec::from_iter(watched.borrow().iter().map(Key::name));
        if keys != self.keys || self.validators.len() < keys.len() {
            let found = node.indices(&keys).await.ok()??;
            (self.keys, self.validators) =
                (keys, found.into_iter().map(|(_, validator)| validator).collect());
        }
        node.sit_out(slot, &self.validators).await.ok()
    }
}
