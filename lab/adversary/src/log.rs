//! The count of what an attacker sent, so that an attack which did nothing shows in the report.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use check::record::Entry;
use scenario::AttackKind;

#[derive(Debug, Default)]
struct Counts {
    sent: BTreeMap<(AttackKind, &'static str), u64>,
    undecodable: u64,
}

/// One node's counts. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Log(Arc<Mutex<Counts>>);

impl Log {
    /// What was sent since the last call, for the node's record.
    pub fn drain(&self) -> Vec<Entry> {
        let entry = |((kind, what), count): ((AttackKind, &'static str), u64)| Entry::Attacked {
            kind: kind.to_string().into(),
            what: what.into(),
            count,
        };
        let Counts { sent, undecodable } = std::mem::take(&mut *self.counts());
        let lost = (undecodable > 0).then_some(Entry::Lost { count: undecodable });
        sent.into_iter().map(entry).chain(lost).collect()
    }

    pub(super) fn count(&self, kind: AttackKind, what: &'static str) {
        *self.counts().sent.entry((kind, what)).or_default() += 1;
    }

    /// Fails the run: an attacker that cannot read honest frames withholds and censors nothing.
    pub(super) fn could_not_decode(&self) {
        self.counts().undecodable += 1;
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
