//! The signer's part in the watch for its keys elsewhere: whose a key's sign of life is, and when a key that has passed
//! may first sign.

mod judging;

use std::collections::BTreeMap;

use chain::Monotonic;
use tokio::sync::watch;
use types::{Epoch, PublicKeyBytes};

use crate::record::KeySet;

/// What the signer remembers for the watch.
#[derive(Default)]
pub(crate) struct Watched {
    /// The keys that its manager keeps from it, if it has one.
    pub withheld: Option<watch::Receiver<Vec<PublicKeyBytes>>>,
    /// The keys that have passed and not voted, by the first epoch about which there is no answer. They sign in none after it.
    passed: BTreeMap<Epoch, KeySet>,
    /// Those that were refused for that, by epoch. They wait for no later answer, or slow ones could keep them silent for good.
    held_up: BTreeMap<Epoch, KeySet>,
    /// Those that have had an answer since they passed. If they wait for another and were never refused, they have had no duty.
    answered: KeySet,
    /// The contact with a shared record, and when it was first noticed. A restore may have taken votes from before.
    contact: Option<(u64, Monotonic)>,
}

/// Who has used the keys that a node has seen in an epoch.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum User {
    /// Signers of this record, if anybody.
    Ours,
    /// The record may have lost their votes, or have them only under an imported mark.
    Unknown,
    /// Another signer has used these.
    Another(Vec<PublicKeyBytes>),
}
