//! This node's own credential, and why roster nodes have lately refused it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use net::Refusal;
use parking_lot::Mutex;
use serde::Serialize;
use types::{Credential, NodeId};

/// A node that goes on refusing says so at every hello.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);

/// How this node stands with the roster nodes that it calls.
#[derive(Default)]
pub(crate) struct Admission {
    credential: Mutex<Option<Credential>>,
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
    pub(crate) fn credential(&self) -> Option<Credential> {
        *self.credential.lock()
    }

    pub(crate) fn set_credential(&self, credential: Credential) {
        // A node may call before its signer has given it one. What it was told as a stranger no longer holds.
        if self.credential.lock().replace(credential).is_none() {
            self.refusals.lock().retain(|(why, _), _| *why != Refusal::NoRoom);
        }
    }

    pub(crate) fn refused(&self, by: NodeId, why: Refusal) {
        self.refusals.lock().insert((why, by), Instant::now());
    }

    pub(crate) fn is_refused_for(&self, reason: Refusal) -> bool {
        self.refusals.lock().iter().any(|((why, _), at)| *why == reason && at.elapsed() < REFUSAL_LASTS)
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
            admission.set_credential(credential);
            assert_eq!(Vec::from_iter(admission.refusals().iter().map(|it| it.reason)), expected);
        }
    }
}
