//! What supplying a node with its credential costs the signer's thread.

use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use types::{Credential, Hash256, PublicKeyBytes};

use super::*;
use crate::credentials::{Holder, Need, Places, supply};
use crate::service::Service;
use crate::worker::{Host, Routine};

/// A host in slot 5, in which nobody votes. It counts how often it is consulted, which is thrice for each wakeup.
struct Quiet(Arc<AtomicU64>);

impl Host for Quiet {
    fn progress(&mut self) -> Option<Progress> {
        self.0.fetch_add(1, Relaxed);
        None
    }

    fn duties(&mut self, _: Slot, _: &mut Signer) -> Option<Vec<Duty>> {
        Some(Vec::new())
    }

    fn head(&mut self, _: Slot) -> Option<AttestationData> {
        None
    }

    fn announce(&mut self, _: Slot, _: Vec<Arc<Membership>>) {}
    fn submit(&mut self, _: &AttestationData, _: Vec<Ballot>, _: Duration) {}
    fn voted(&mut self, _: Slot, _: Duration, _: &[(Refusal, Vec<ValidatorIndex>)]) {}
    fn missed(&mut self, _: Slot, _: u64) {}
    fn synced(&mut self, _: Duration) {}
}

/// Takes any credential, and tells whose it is asked about.
struct Content(UnboundedSender<ValidatorIndex>);

impl Holder for Content {
    async fn need_of(&self, held: Option<ValidatorIndex>) -> anyhow::Result<Need> {
        held.inspect(|validator| self.0.send(*validator).unwrap());
        Ok(Need { identity: Hash256::ZERO, wanted: false, key_in_use: None, issued_ms: None, listed: false })
    }

    async fn validator(&self, _: PublicKeyBytes) -> Option<ValidatorIndex> {
        None
    }

    async fn take_with(&self, _: Credential, _: Option<Credential>) -> anyhow::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn a_good_credential_leaves_the_signer_asleep_until_its_key_is_removed() {
    let (rig, consulted, (asks, mut asked)) = (Rig::new(), Arc::<AtomicU64>::default(), unbounded_channel());
    let routine = Routine { batches: false, script: Some(Arc::new(|_| None)) };
    let service = Service::start(rig.sealed_for(Slot(5)), routine, |_| Quiet(consulted.clone())).unwrap();
    let (node, signer) = (Content(asks), service.mailbox());
    let story = async {
        let first = asked.recv().await.unwrap();
        consulted.store(0, Relaxed);
        for _ in 0..12 {
            assert_eq!(asked.recv().await, Some(first));
        }
        assert!(consulted.load(Relaxed) < 2 * 12);

        let key = SecretKey::interop(first.0).public_key().into();
        assert_eq!(signer.ask(move |signer| signer.drop_keys(&[key])).await.unwrap(), [key]);
        let later = [asked.recv().await, asked.recv().await];
        assert_ne!(later[1], Some(first));
    };
    tokio::select! {
        biased;
        () = story => {}
        never = supply(&node, 0, Places::default(), signer, Duration::from_secs(4)) => match never {},
    }
}
