//! This node's own credentials, which of them it shows, and why roster nodes have lately refused it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use net::Refusal;
use parking_lot::Mutex;
use serde::Serialize;
use signer::credentials::OUT_OF_TOUCH;
use types::{Credential, NodeId, ValidatorIndex};

/// A node that goes on refusing says so at every hello.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);
/// One for each signer that is in touch.
const MOST_HELD: usize = 1024;

/// A credential that a signer has given.
#[derive(Clone, Copy)]
struct Held {
    credential: Credential,
    /// Is shown in its place while the signer is out of touch. One that gives none need not keep in touch.
    idle: Option<Credential>,
    heard_at: Instant,
    /// Whether its validator is not about to exit.
    stays: bool,
}

impl Held {
    fn is_idle(&self) -> bool {
        self.idle.is_some() && self.heard_at.elapsed() >= OUT_OF_TOUCH
    }

    fn shown(&self) -> Credential {
        self.idle.filter(|_| self.is_idle()).unwrap_or(self.credential)
    }

    /// Which is likeliest to keep a place. One that is dated back yields to other nodes.
    fn worth(&self, now: Duration) -> impl Ord + use<> {
        let holds = |time| self.shown().is_current(time);
        (holds(now), !self.is_idle(), holds(now + Credential::LIFETIME / 2), self.stays)
    }
}

#[derive(Default)]
struct Wallet {
    /// The last is shown, unless another is worth more.
    held: Vec<Held>,
    /// When a refusal last made it turn to another.
    turned_at: Option<Instant>,
}

/// How this node stands with the roster nodes that it calls.
#[derive(Default)]
pub(crate) struct Admission {
    wallet: Mutex<Wallet>,
    refusals: Mutex<BTreeMap<(Refusal, NodeId), Instant>>,
}

/// One reason, and how many roster nodes give it.
#[derive(Serialize)]
pub(crate) struct Refused {
    pub(crate) reason: &'static str,
    pub(crate) message: String,
    pub(crate) nodes: usize,
}

impl Admission {
    /// The one to show at this Unix time.
    pub(crate) fn credential(&self, now: Duration) -> Option<Credential> {
        let held = &mut self.wallet.lock().held;
        let best = (0..held.len()).max_by_key(|at| held[*at].worth(now))?;
        held[best..].rotate_left(1);
        held.last().map(Held::shown)
    }

    /// A renewal keeps its turn, and any other is shown next. Of those with no `idle` one, only the last is kept.
    pub(crate) fn take(&self, credential: Credential, idle: Option<Credential>, stays: bool) {
        let new = Held { credential, idle, heard_at: Instant::now(), stays };
        let held = &mut self.wallet.lock().held;
        // A node may call before its signer has given it one. What it was told as a stranger no longer holds.
        let outdated = if held.is_empty() { Refusal::NoRoom } else { Refusal::KeyInUse };
        self.refusals.lock().retain(|(why, _), _| *why != outdated);
        held.retain(|it| !it.is_idle() && it.idle.or(idle).is_some());
        match held.iter_mut().find(|it| it.credential.validator_index == credential.validator_index) {
            Some(renewed) => *renewed = new,
            None => held.push(new),
        }
        held.drain(..held.len().saturating_sub(MOST_HELD));
    }

    /// Notes that this validator's signer is in touch, and returns its credential.
    pub(crate) fn hear_from(&self, validator: ValidatorIndex) -> Option<Credential> {
        let mut wallet = self.wallet.lock();
        let held = wallet.held.iter_mut().find(|it| it.credential.validator() == Some(validator))?;
        held.heard_at = Instant::now();
        Some(held.credential)
    }

    /// Is told whether each validator stays. Forgets those that have exited, for which that is none, if another is left.
    pub(crate) fn review(&self, stays: impl Fn(ValidatorIndex) -> Option<bool>) {
        let stays = |it: &Held| it.credential.validator().and_then(&stays);
        let held = &mut self.wallet.lock().held;
        if held.len() > 1 && held.iter().any(|it| stays(it).is_some()) {
            held.retain_mut(|it| stays(it).map(|stays| it.stays = stays).is_some());
        }
    }

    pub(crate) fn refused(&self, by: NodeId, why: Refusal) {
        self.refusals.lock().insert((why, by), Instant::now());
        let mut wallet = self.wallet.lock();
        // A refusal does not name its credential, and those of the last may still be on their way.
        if matches!(why, Refusal::KeyInUse | Refusal::NotActive)
            && wallet.held.len() > 1
            && wallet.turned_at.is_none_or(|at| at.elapsed() >= REFUSAL_LASTS)
        {
            wallet.held.rotate_right(1);
            wallet.turned_at = Some(Instant::now());
        }
    }

    pub(crate) fn is_refused_for(&self, reason: Refusal) -> bool {
        self.refusals.lock().iter().any(|((why, _), at)| *why == reason && at.elapsed() < REFUSAL_LASTS)
    }

    pub(crate) fn refused_since(&self, since: Instant) -> Vec<NodeId> {
        self.refusals.lock().iter().filter(|(_, at)| since <= **at).map(|((_, by), _)| *by).collect()
    }

    pub(crate) fn refusals(&self) -> Vec<Refused> {
        let mut refusals = self.refusals.lock();
        refusals.retain(|_, at| at.elapsed() < REFUSAL_LASTS);
        let reasons = Vec::from_iter(refusals.keys().map(|(why, _)| *why));
        let count = |same: &[Refusal]| Refused {
            reason: same[0].into(),
            message: same[0].to_string(),
            nodes: same.len(),
        };
        reasons.chunk_by(Refusal::eq).map(count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_member_forgets_that_there_was_no_room_for_it_as_a_stranger() {
        let signature = bls::SecretKey::interop(0).sign(&bls::Message::hash([0; 32])).into();
        let (admission, credential) =
            (Admission::default(), Credential { validator_index: 0, issued_ms: 0, signature });
        admission.refused(NodeId(1), Refusal::Banned);
        for expected in [&["banned"][..], &["no_room", "banned"]] {
            admission.refused(NodeId(0), Refusal::NoRoom);
            admission.take(credential, None, true);
            assert_eq!(Vec::from_iter(admission.refusals().iter().map(|it| it.reason)), expected);
        }
    }
}
