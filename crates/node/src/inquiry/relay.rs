//! Questions and answers by way of a third node, since one behind NAT hears only those that it calls.
//!
//! A relayed answer is signed, so a relay can drop it and cannot alter it.

use std::collections::VecDeque;
use std::time::Duration;

use libp2p_identity::{PeerId, ed25519};
use net::{Quota, Rate};
use types::Spec;

use super::wire::Route;
use crate::identity::{self, Identity};

/// Questions that are passed on, for all askers together. That is half of the least that a peer takes from us.
const PASSED_ON: Rate = Rate { per_second: 64, burst: 128 };
/// As many as can be passed on in two seconds.
const AWAITED: usize = 256;
const SIGNATURE_BYTES: usize = 64;

/// What a node passes on for others.
#[derive(Default)]
pub(crate) struct Relay {
    spent: Quota,
    /// Newest first. Each lets one answer through, so nobody can have us send to a node that has not asked.
    awaited: VecDeque<Route>,
}

impl Relay {
    pub(crate) fn passes_question(&mut self, route: Route, now: Duration) -> bool {
        let has_room = self.spent.spend(PASSED_ON, 1, now);
        if has_room {
            self.awaited.truncate(AWAITED - 1);
            self.awaited.push_front(route);
        }
        has_room
    }

    pub(crate) fn passes_answer(&mut self, route: Route) -> bool {
        self.awaited.iter().position(|it| *it == route).and_then(|at| self.awaited.remove(at)).is_some()
    }
}

fn signed_text(spec: &Spec, answer: &[u8]) -> Vec<u8> {
    let root = spec.genesis_validators_root.as_slice();
    [b"sealcast-answer-1", root, &spec.genesis_time.to_be_bytes(), answer].concat()
}

pub(crate) fn sign(identity: &Identity, spec: &Spec, answer: &[u8]) -> Vec<u8> {
    [&identity.sign(&signed_text(spec, answer)), answer].concat()
}

/// The answer in `signed`, if it is that node's.
pub(crate) fn verify<'a>(node: &PeerId, spec: &Spec, signed: &'a [u8]) -> Option<&'a [u8]> {
    let key = ed25519::PublicKey::try_from_bytes(&identity::public_key(node)?).ok()?;
    let (signature, answer) = signed.split_at_checked(SIGNATURE_BYTES)?;
    key.verify(&signed_text(spec, answer), signature).then_some(answer)
}
