//! Questions and answers by way of a third node, since one behind NAT hears only those that it calls.
//!
//! A relayed answer is signed, so a relay can drop it and cannot alter it.

use std::collections::VecDeque;
use std::time::Duration;

use libp2p_identity::{PeerId, ed25519};
use net::{Quota, Rate};
use protocol::Peer;
use types::Spec;

use super::wire::Route;
use crate::identity::{self, Identity};

/// Questions that are passed on, for all roster nodes together. That is half of the least that a peer takes from us.
const PASSED_ON: Rate = Rate { per_second: 64, burst: 128 };
/// The same for all guests, so that they take nothing from the roster.
const PASSED_ON_FOR_GUESTS: Rate = Rate { per_second: 16, burst: 32 };
/// As many as can be passed on in two seconds.
const AWAITED: usize = 320;
const SIGNATURE_BYTES: usize = 64;

/// What a node passes on for others.
#[derive(Default)]
pub(crate) struct Relay {
    spent: Quota,
    spent_on_guests: Quota,
    /// Newest first. Each lets one answer through, so nobody can have us send to a node that has not asked.
    awaited: VecDeque<(Route, Peer)>,
}

impl Relay {
    pub(crate) fn passes_question(&mut self, from: Peer, route: Route, now: Duration) -> bool {
        let has_room = match from {
            Peer::Node(node) => route.asker == node && self.spent.spend(PASSED_ON, 1, now),
            Peer::Guest(_) => {
                route.asker == Route::GUEST && self.spent_on_guests.spend(PASSED_ON_FOR_GUESTS, 1, now)
            }
        };
        if has_room {
            self.awaited.truncate(AWAITED - 1);
            self.awaited.push_front((route, from));
        }
        has_room
    }

    /// To whom an answer is to be passed, if anybody awaits it.
    pub(crate) fn asker_of(&mut self, route: Route) -> Option<Peer> {
        let at = self.awaited.iter().position(|(it, _)| *it == route)?;
        self.awaited.remove(at).map(|(_, asker)| asker)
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
