//! Keeping a node supplied with a [`Credential`], by which it shows roster nodes that it runs a validator.
//!
//! The signer makes the signing root itself, in a domain of its own, from only the node's identity and the time. So
//! whatever a node sends, the signature is no vote, seal or block, and needs no record.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use bls::Message;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_utils::quoted_u32::Quoted;
use tokio::time::{Instant, sleep};
use tracing::info;
use types::{Credential, Hash256, PublicKeyBytes, ValidatorIndex};

use crate::service::Mailbox;
use crate::{Key, Signer};

/// Keys are known to be validators only once the first duties have come, which is shortly before the first vote.
const LOOK_FOR_KEYS_EVERY: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A key that is being watched for may be in use elsewhere, so its credential must not unseat that node's, which is renewed
/// at half its lifetime. It is dated back by this much, to a whole hour, so that it seldom needs a new check.
const WATCHED_AGE: Duration = Duration::from_secs(Credential::LIFETIME.as_secs() * 3 / 4);
const HOUR_MS: u64 = 3_600_000;

/// What a node says of its credential.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Need {
    /// Its Ed25519 public key.
    pub identity: Hash256,
    /// Whether it has none, or one that is old or of a validator that is exiting.
    pub wanted: bool,
    /// Its credential's validator, if roster nodes say that another node has taken that place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_in_use: Option<Quoted<ValidatorIndex>>,
}

/// A node that a signer votes through.
pub trait Holder: Sync {
    /// Asks whether it needs a credential.
    fn need(&self) -> impl Future<Output = Result<Need>> + Send;

    /// Asks which validator has this key.
    fn validator(&self, key: PublicKeyBytes) -> impl Future<Output = Option<ValidatorIndex>> + Send;

    /// Fails if the node finds it of no use.
    fn take(&self, credential: Credential) -> impl Future<Output = Result<()>> + Send;
}

/// Serves the node that has this `rank` among the signer's `nodes`. Each gets another validator's, if there are enough.
///
/// It begins with a new one, since the node may hold that of a key which has left while the signer was stopped.
pub async fn supply(
    node: &impl Holder,
    (rank, nodes): (usize, usize),
    signer: &Mailbox,
    slot: Duration,
) -> Infallible {
    let pause = slot.min(LONGEST_PAUSE);
    let mut supply = Supply {
        share: Share { rank, nodes },
        given: None,
        turn: 0,
        refused: FxHashMap::default(),
        has_told: false,
    };
    loop {
        supply.refused.retain(|_, at| at.elapsed() < pause);
        let is_lacking = match node.need().await {
            Ok(need) => supply.meet(need, node, signer).await.is_none(),
            Err(_) => false,
        };
        sleep(if is_lacking { LOOK_FOR_KEYS_EVERY } else { pause }).await;
    }
}

struct Supply {
    share: Share,
    /// Whose credential the node last took from us.
    given: Option<ValidatorIndex>,
    /// Moves on to another key.
    turn: usize,
    /// Those whose credentials it has just refused.
    refused: FxHashMap<ValidatorIndex, Instant>,
    has_told: bool,
}

impl Supply {
    /// None if the node still lacks what it needs.
    async fn meet(&mut self, need: Need, node: &impl Holder, signer: &Mailbox) -> Option<()> {
        let (Need { identity, wanted, key_in_use }, share, given) = (need, self.share, self.given);
        // A new one of our own key would only take the place back, from a node that needs it as much.
        let wanted = wanted || key_in_use.is_some_and(|shown| Some(shown.value) != given);
        let turn = usize::from(u16::from_le_bytes([identity[0], identity[1]])) + self.turn;
        let choose = move |signer: &mut Signer| {
            let ours = share.of(signer.validators());
            let is_due = wanted || given.is_none_or(|given| !ours.contains(&given));
            is_due.then(|| signer.offer(ours, share, turn, &identity))
        };
        let Some(offer) = signer.ask(choose).await.ok()? else { return Some(()) };
        let outcome = self.give(offer?, node).await;
        self.turn += usize::from(outcome.is_none() || key_in_use.is_some());
        outcome
    }

    async fn give(&mut self, (sponsor, signed): (Sponsor, Credential), node: &impl Holder) -> Option<()> {
        let validator = match sponsor {
            Sponsor::Signing(validator) => validator,
            Sponsor::Watched(key) => node.validator(key).await?,
        };
        if self.refused.contains_key(&validator) {
            return None;
        }
        if let Err(error) = node.take(Credential { validator_index: validator.into(), ..signed }).await {
            if !std::mem::replace(&mut self.has_told, true) {
                info!(%error, "a node has not taken its credential yet; will keep trying");
            }
            self.refused.insert(validator, Instant::now());
            return None;
        }
        (self.given, self.has_told) = (Some(validator), false);
        Some(())
    }
}

/// Which of the keys fall to one of the signer's nodes.
#[derive(Clone, Copy)]
struct Share {
    rank: usize,
    nodes: usize,
}

impl Share {
    fn of<T>(self, all: Vec<T>) -> Vec<T> {
        if all.len() < self.nodes {
            all
        } else {
            all.into_iter().skip(self.rank).step_by(self.nodes).collect()
        }
    }
}

enum Sponsor {
    Signing(ValidatorIndex),
    /// The watch needs the network, so such a key must make its node a member too.
    Watched(PublicKeyBytes),
}

impl Signer {
    /// A credential that lacks only its validator's index. Those of `ours` with the latest duties come first, as they are
    /// the likeliest to stay active.
    fn offer(
        &self,
        ours: Vec<ValidatorIndex>,
        share: Share,
        turn: usize,
        identity: &Hash256,
    ) -> Option<(Sponsor, Credential)> {
        let on_duty = self.plans.values().rev().find_map(|plan| {
            let has_duty =
                |it: &ValidatorIndex| self.keyring.id(*it).is_some_and(|key| plan.on_duty.contains(key));
            Some(Vec::from_iter(ours.iter().copied().filter(has_duty))).filter(|it| !it.is_empty())
        });
        let watched = self.keyring.watched.borrow();
        let watched: Vec<&Key> =
            if on_duty.is_some() { Vec::new() } else { share.of(watched.iter().collect()) };
        let (signing, now) = (on_duty.unwrap_or(ours), (self.clock)());
        let nth = turn.checked_rem(signing.len() + watched.len())?;
        let (sponsor, secret, issued_ms) = match signing.get(nth) {
            Some(&validator) => {
                (Sponsor::Signing(validator), self.keyring.secret(validator), now.as_millis() as u64)
            }
            None => {
                let (key, then) = (watched[nth - signing.len()], now.saturating_sub(WATCHED_AGE));
                (Sponsor::Watched(key.name()), key.secret(), then.as_millis() as u64 / HOUR_MS * HOUR_MS)
            }
        };
        let signature = secret.sign(&Message::hash(self.spec.credential_root(identity, issued_ms))).into();
        Some((sponsor, Credential { validator_index: 0, issued_ms, signature }))
    }
}
