//! Keeping a node supplied with a [`Credential`], by which it shows roster nodes that it runs a validator.
//!
//! The signer makes the signing root itself, in a domain of its own, from only the node's identity and the time. So
//! whatever a node sends, the signature is no vote, seal or block, and needs no record.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use bls::Message;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tracing::info;
use types::{Credential, Hash256, ValidatorIndex};

use crate::Signer;
use crate::service::Mailbox;

/// Keys are known to be validators only once the first duties have come, which is shortly before the first vote.
const LOOK_FOR_KEYS_EVERY: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// What a node says of its credential.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Need {
    /// Its Ed25519 public key.
    pub identity: Hash256,
    /// Whether it has none, or one that is old or of a validator that has exited.
    pub wanted: bool,
}

/// A node that a signer votes through.
pub trait Holder: Sync {
    /// Asks whether it needs a credential.
    fn need(&self) -> impl Future<Output = Result<Need>> + Send;

    /// Fails if the node finds it of no use.
    fn take(&self, credential: Credential) -> impl Future<Output = Result<()>> + Send;
}

/// Serves the node that has this `rank` among the signer's `nodes`. Each gets another validator's, if there are enough.
pub async fn supply(
    node: &impl Holder,
    (rank, nodes): (usize, usize),
    signer: &Mailbox,
    slot: Duration,
) -> Infallible {
    let (mut given, mut failures) = (None, 0);
    loop {
        let mut pause = slot.min(LONGEST_PAUSE);
        if let Ok(Need { identity, wanted }) = node.need().await {
            let issue = move |signer: &mut Signer| {
                // A key that has moved makes its new node a member, and this one needs another.
                let has_left = given.is_some_and(|validator| signer.keyring.id(validator).is_none());
                let turn = usize::from(u16::from_le_bytes([identity[0], identity[1]])) + failures;
                let validator = (wanted || has_left).then(|| signer.sponsor(rank, nodes, turn))??;
                Some(signer.credential(validator, &identity))
            };
            match signer.ask(issue).await {
                Ok(Some(credential)) => match node.take(credential).await {
                    Ok(()) => (given, failures) = (credential.validator(), 0),
                    Err(error) => {
                        if failures == 0 {
                            info!(%error, "a node has not taken its credential yet; will keep trying");
                        }
                        failures += 1;
                    }
                },
                _ if wanted => pause = LOOK_FOR_KEYS_EVERY,
                _ => {}
            }
        }
        sleep(pause).await;
    }
}

impl Signer {
    /// One of the validators that fall to this node. Those with duties come first, as they are known to be active.
    fn sponsor(&self, rank: usize, nodes: usize, turn: usize) -> Option<ValidatorIndex> {
        let mut all = self.validators();
        if all.len() >= nodes {
            all = all.into_iter().skip(rank).step_by(nodes).collect();
        }
        let has_duty = |validator: &ValidatorIndex| {
            let key = self.keyring.id(*validator);
            key.is_some_and(|key| self.plans.values().any(|plan| plan.on_duty.contains(key)))
        };
        if all.iter().any(has_duty) {
            all.retain(has_duty);
        }
        all.get(turn.checked_rem(all.len())?).copied()
    }

    fn credential(&self, validator: ValidatorIndex, identity: &Hash256) -> Credential {
        let issued_ms = (self.clock)().as_millis() as u64;
        let message = Message::hash(self.spec.credential_root(identity, issued_ms));
        let signature = self.keyring.sign(validator, &message).into();
        Credential { validator_index: validator.into(), issued_ms, signature }
    }
}
