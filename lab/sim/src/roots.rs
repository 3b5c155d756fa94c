//! One slot's signing roots, each hashed once for all nodes. Every node is still charged for hashing them.

use std::hash::Hash;
use std::sync::Mutex;

use adversary::Signable;
use protocol::{SlotView, Value};
use rustc_hash::FxHashMap;
use types::{Hash256, Seats, Spec, ValidatorIndex};

#[derive(Debug)]
pub(super) struct Roots {
    /// Each known value's own root, and what a vote for it signs.
    votes: Vec<(Hash256, Hash256)>,
    /// By committee.
    seals: Vec<Known<ValidatorIndex>>,
    memberships: Vec<Known<Seats>>,
}

type Known<K> = Mutex<FxHashMap<K, Hash256>>;

impl Roots {
    pub(super) fn new<'a>(spec: &Spec, view: &SlotView, values: impl Iterator<Item = &'a Value>) -> Self {
        Roots {
            votes: values.map(|value| (value.root, Signable::Vote(value).root(spec))).collect(),
            seals: view.committees.iter().map(|_| Known::default()).collect(),
            memberships: view.committees.iter().map(|_| Known::default()).collect(),
        }
    }

    /// What a vote signs, if the chain knows the value that has this root.
    pub(super) fn of_vote(&self, value: Hash256) -> Option<Hash256> {
        self.votes.iter().find(|(known, _)| *known == value).map(|(_, root)| *root)
    }

    /// The same as [`Signable::root`], for something of this slot.
    pub(super) fn of(&self, what: Signable<'_>, spec: &Spec) -> Hash256 {
        let hash = || what.root(spec);
        match what {
            Signable::Vote(value) => self.of_vote(value.root).unwrap_or_else(hash),
            Signable::Seal { committee, batcher, .. } => {
                recall(&self.seals[usize::from(committee)], &batcher, hash)
            }
            Signable::Membership { committee, seats, .. } => {
                recall(&self.memberships[usize::from(committee)], seats, hash)
            }
            Signable::Selection(_) | Signable::Aggregate(_) => hash(),
        }
    }
}

fn recall<K: Clone + Eq + Hash>(known: &Known<K>, key: &K, hash: impl FnOnce() -> Hash256) -> Hash256 {
    let lock = || known.lock().expect("nothing that holds the roots can panic");
    let found = lock().get(key).copied();
    found.unwrap_or_else(|| {
        let root = hash();
        lock().insert(key.clone(), root);
        root
    })
}
