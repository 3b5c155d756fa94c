//! The count of what an attacker sent, so that an attack which did nothing shows in the report.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use check::record::Entry;

use scenario::AttackKind;

type Counts = BTreeMap<(AttackKind, &'static str), u64>;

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
        std::mem::take(&mut *self.counts()).into_iter().map(entry).collect()
    }

    pub(super) fn count(&self, kind: AttackKind, what: &'static str) {
        *self.counts().entry((kind, what)).or_default() += 1;
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
