//! Results that many readers want at the same moment, made once and shared.

use std::collections::VecDeque;

use parking_lot::Mutex;

/// The `N` results that were used last. A key holds all that its result depends on, so none goes stale.
pub(super) struct Memo<K, V, const N: usize>(Mutex<VecDeque<(K, V)>>);

impl<K, V, const N: usize> Default for Memo<K, V, N> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: PartialEq, V: Clone, const N: usize> Memo<K, V, N> {
    pub(super) fn get(&self, key: &K) -> Option<V> {
        self.0.lock().iter().find(|(it, _)| it == key).map(|(_, value)| value.clone())
    }

    /// No lock is held while `make` runs, so that no line waits for another. Within a line, only the first makes it.
    pub(super) fn get_or_make(&self, key: K, make: impl FnOnce() -> V) -> V {
        let value = self.get(&key).unwrap_or_else(make);
        let mut all = self.0.lock();
        all.retain(|(it, _)| *it != key);
        all.push_front((key, value.clone()));
        all.truncate(N);
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_is_made_again_only_after_others_have_taken_its_place() {
        let (memo, mut made) = (Memo::<char, char, 2>::default(), String::new());
        for key in "aabacab".chars() {
            let make = || {
                made.push(key);
                key
            };
            assert_eq!(memo.get_or_make(key, make), key);
        }
        assert_eq!(made, "abcb");
    }
}
