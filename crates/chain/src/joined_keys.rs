//! The keys of the validators that joined after genesis, at about 130 bytes each however many copies there are.

use std::collections::BTreeSet;
use std::sync::{Arc, PoisonError, RwLock};

use bls::PublicKey;
use bytemuck::Zeroable;

use crate::paged::Paged;

/// A list of keys that can be searched.
#[derive(Clone, Debug)]
pub(crate) struct JoinedKeys {
    count: usize,
    keys: Paged<PublicKey>,
    /// The fingerprint and place of each key that any copy has had. All copies share it, so an entry is only a hint.
    hints: Arc<RwLock<BTreeSet<(u32, u32)>>>,
}

impl Default for JoinedKeys {
    fn default() -> Self {
        Self { count: 0, keys: Paged::new(PublicKey::zeroed()), hints: Arc::default() }
    }
}

impl JoinedKeys {
    #[inline]
    pub(crate) fn get(&self, place: usize) -> Option<&PublicKey> {
        (place < self.count).then(|| self.keys.get(place))
    }

    pub(crate) fn place_of(&self, key: &PublicKey) -> Option<u32> {
        let (hints, print) = (self.hints.read().unwrap_or_else(PoisonError::into_inner), fingerprint(key));
        let mut places = hints.range((print, 0)..=(print, u32::MAX)).map(|(_, place)| *place);
        places.find(|place| self.get(*place as usize) == Some(key))
    }

    pub(crate) fn push(&mut self, key: PublicKey) {
        let hint = (fingerprint(&key), self.count as u32);
        self.hints.write().unwrap_or_else(PoisonError::into_inner).insert(hint);
        self.keys.set(self.count, key);
        self.count += 1;
    }

    pub(crate) fn truncate(&mut self, count: usize) {
        self.count = self.count.min(count);
        self.keys.reset_from(count);
    }
}

/// The low bits of a coordinate, which its owner can choose only by trying billions of keys.
fn fingerprint(key: &PublicKey) -> u32 {
    bytemuck::pod_read_unaligned(&bytemuck::bytes_of(key)[..4])
}

#[cfg(test)]
mod tests {
    use bls::SecretKey;

    use super::*;

    #[test]
    fn a_copy_finds_only_its_own_keys_at_its_own_places() {
        let [a, b, c] = [0, 1, 2].map(|index| SecretKey::interop(index).public_key());
        let mut before = JoinedKeys::default();
        before.push(a);
        let (mut one, mut other) = (before.clone(), before.clone());
        [b, c].into_iter().for_each(|key| one.push(key));
        other.push(c);
        let mut shortened = one.clone();
        shortened.truncate(2);
        let places = |keys: &JoinedKeys| [a, b, c].map(|key| keys.place_of(&key));
        assert_eq!(places(&before), [Some(0), None, None]);
        assert_eq!(places(&one), [Some(0), Some(1), Some(2)]);
        assert_eq!(places(&other), [Some(0), None, Some(1)]);
        assert_eq!((places(&shortened), shortened.get(2)), ([Some(0), Some(1), None], None));
    }
}
