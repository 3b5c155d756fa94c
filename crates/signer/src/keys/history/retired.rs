//! Which of a folder's keys have left, and how they [come back](crate::keys::returning).

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::SystemTime;

use rustc_hash::{FxHashMap, FxHashSet};
use types::{Epoch, Hash256, PublicKeyBytes, Spec};

use super::{Entry, KeptHistory, digest};
use crate::interchange::{Ending, Interchange, SealInterchange};
use crate::keys::retirement::{DataFolder, Retirement, Standing};
use crate::keys::returning::{Returns, Shown, Stop};
use crate::record::Floors;

impl KeptHistory {
    /// Notes that these keys leave the signer on `folder`, with the history `exported`. [Stamp](DataFolder::stamp) it first.
    pub fn retire(
        &mut self,
        network: Hash256,
        keys: &[PublicKeyBytes],
        exported: &Floors,
        folder: &DataFolder,
    ) {
        let digest = digest(network, exported);
        for key in keys {
            self.exports.insert(digest);
            let retirement = &mut self.entry(network, *key).exported;
            *retirement = Some(Retirement::after(retirement.take(), folder, exported.of(key), digest));
        }
    }

    /// The keys that a signer on `folder` must not sign with.
    pub fn retired(&self, network: Hash256, folder: &DataFolder) -> Vec<PublicKeyBytes> {
        let is_barred = |entry: &&Entry| entry.exported.as_ref().is_some_and(|it| it.bars(folder));
        self.on(network).filter(is_barred).map(|it| it.pubkey).collect()
    }

    /// Why each key that no signer on these keystores has does not sign, unless it has since gone to one of the `sources`.
    pub fn stops(
        &self,
        set_aside: impl IntoIterator<Item = PublicKeyBytes>,
        sources: &[KeptHistory],
    ) -> FxHashMap<PublicKeyBytes, Stop> {
        let retired = self.entries.values().filter_map(|it| Some((it.pubkey, it.exported.as_ref()?.stop()?)));
        let stops = retired.chain(set_aside.into_iter().map(|key| (key, Stop::SetAside)));
        stops.filter(|(key, _)| !sources.iter().any(|source| self.has_passed_on(key, source))).collect()
    }

    /// Whether the `other` folder got the key's history after it left here. A copy of this folder has the same imports,
    /// or else ends sooner.
    pub(in crate::keys) fn has_passed_on(&self, key: &PublicKeyBytes, other: &KeptHistory) -> bool {
        let end = |it: &Entry| {
            (it.imported.target(), it.imported.block)
                .max(it.exported.as_ref().map(Retirement::end).unwrap_or_default())
        };
        let after =
            |network: &[u8; 32]| other.entries.range((Excluded((*network, [u8::MAX; 48])), Unbounded)).next();
        let networks = successors(other.entries.first_key_value(), |((network, _), _)| after(network));
        networks.filter_map(|((network, _), _)| other.entries.get_key_value(&(*network, key.0))).any(
            |(at, theirs)| {
                let (imported, our_end) =
                    self.entries.get(at).map(|it| (it.imported, end(it))).unwrap_or_default();
                theirs.imported != imported && end(theirs) >= our_end
            },
        )
    }

    /// Those of its folder's `keys` that went their own way: they have left, and others have stayed or left later.
    pub(in crate::keys) fn gone_apart(
        &self,
        keys: &[PublicKeyBytes],
        folder: Option<&DataFolder>,
    ) -> FxHashMap<PublicKeyBytes, Stop> {
        let mut standings = FxHashMap::from_iter(keys.iter().map(|key| (*key, Standing::InUse)));
        let retired = self.entries.values().filter_map(|entry| Some((entry, entry.exported.as_ref()?)));
        let retired = Vec::from_iter(retired.filter(|(entry, _)| standings.contains_key(&entry.pubkey)));
        for (entry, it) in &retired {
            // A target that was imported may be far ahead, and says nothing of when the export was.
            let is_dated = it.standing(folder) != Standing::LeftAt(entry.imported.target());
            standings
                .insert(entry.pubkey, if is_dated { it.standing(folder) } else { Standing::LeftAt(None) });
        }
        let highest = standings.into_values().fold(Standing::LeftAt(None), Ord::max);
        let apart = retired.into_iter().filter(|(_, it)| it.standing(folder) < highest);
        apart.map(|(entry, it)| (entry.pubkey, it.stop().unwrap_or(Stop::ExportUntil(None)))).collect()
    }

    /// Call it before these `keys` are retired, so that those that have left already do not count as leaving with the rest.
    pub fn set_apart(&mut self, keys: &[PublicKeyBytes], folder: &DataFolder) {
        let apart = self.gone_apart(keys, Some(folder));
        let entries = self.entries.values_mut().filter(|it| apart.contains_key(&it.pubkey));
        entries.filter_map(|it| it.exported.as_mut()).for_each(Retirement::note_left_earlier);
    }

    /// Lets a signer on `folder`, and no other, have the retired keys that this history brings back in the epoch `now`.
    /// [Stamp](DataFolder::stamp) it first. It tells of the keys that have a keystore, or else of the development keys.
    pub fn take_back(
        &mut self,
        (history, seals): (&Interchange, Option<&SealInterchange>),
        (spec, now): (&Spec, Epoch),
        folder: &DataFolder,
        has_keystore: impl Fn(&PublicKeyBytes) -> bool,
    ) -> Returns {
        let network = spec.genesis_validators_root;
        let own_export = self.exports.get(&digest(network, &history.floors(None))).copied();
        let (mut stored, mut others, mut arriving) = (Vec::new(), Vec::new(), Vec::new());
        for (key, floor, ending) in history.endings(seals, spec, now) {
            let retirement = self.entries.get(&(network.0, key.0)).and_then(|it| it.exported.as_ref());
            let in_use = if ending == Ending::Former { Shown::InUseAndLeft } else { Shown::InUse };
            // No export can tell a development key from one that has left.
            let ending = if has_keystore(&key) || own_export.is_some() { ending } else { Ending::Stopped };
            let shown = retirement
                .filter(|it| it.bars(folder))
                .map(|it| it.shown_by((floor, ending), own_export, folder));
            match shown {
                _ if has_keystore(&key) => stored.push((key, shown.unwrap_or(in_use))),
                Some(Shown::Stopped) => arriving.push(key),
                _ => others.push((key, shown.unwrap_or(in_use))),
            }
        }
        let returns = match Returns::of(&others) {
            _ if !stored.is_empty() => Returns::of(&stored),
            rest => Returns {
                back: arriving.clone(),
                is_in_doubt: rest.is_in_doubt && arriving.is_empty(),
                ..rest
            },
        };
        for key in FxHashSet::from_iter(arriving.iter().chain(&returns.back)) {
            let retirement = &mut self.entry(network, *key).exported;
            *retirement = retirement.take().and_then(|it| it.arrive(folder));
        }
        returns
    }

    /// Lets any signer have the keys whose keystores are imported again. Returns how many had been retired.
    pub fn reinstate(&mut self, is_back: impl Fn(&PublicKeyBytes) -> bool) -> usize {
        let back = self.entries.values_mut().filter(|entry| is_back(&entry.pubkey));
        let count = back.filter_map(|entry| entry.exported.take()).count();
        self.is_changed |= count > 0;
        count
    }

    /// A time to [hear](Self::hear) of: the present, and later than all that it has heard of.
    pub fn next_time(&self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.heard.values().map(|time| time.saturating_add(1)).fold(now, Ord::max)
    }

    /// Notes that it accounts for every export of these keys up to that time, so no data folder knows better.
    pub fn hear(&mut self, keys: &[PublicKeyBytes], time: u64) {
        for key in keys {
            let heard = self.heard.entry(key.0).or_default();
            self.is_changed |= time > *heard;
            *heard = time.max(*heard);
        }
    }

    /// Takes over from the history `beside` a record the retirements that it has missed, since their export was given other
    /// keystores. That one forgets those of the `stored` keys that have ended here.
    pub fn reconcile(&mut self, beside: &mut KeptHistory, stored: &[PublicKeyBytes], folder: &DataFolder) {
        let bars = |entry: &Entry| entry.exported.as_ref().is_some_and(|it| it.bars(folder));
        let is_missed =
            |it: &&Entry| bars(it) && beside.heard.get(&it.pubkey.0) > self.heard.get(&it.pubkey.0);
        let missed = Vec::from_iter(beside.entries.values().filter(is_missed));
        if !missed.is_empty() {
            self.set_apart(stored, folder);
            self.exports.extend(&beside.exports);
        }
        for theirs in missed {
            self.hear(&[theirs.pubkey], beside.heard[&theirs.pubkey.0]);
            let ours = &mut self.entry(theirs.genesis_validators_root, theirs.pubkey).exported;
            *ours = ours.take().into_iter().chain(theirs.exported.clone()).reduce(Retirement::followed_by);
        }
        let stored = FxHashSet::from_iter(stored);
        for (key, theirs) in beside.entries.iter_mut().filter(|(_, it)| stored.contains(&it.pubkey)) {
            beside.is_changed |=
                theirs.exported.take_if(|_| !self.entries.get(key).is_some_and(bars)).is_some();
        }
    }

    /// For a signer that starts on `folder`. If that was moved, it notes the new path. If it has taken the place of a
    /// lost one, it gives it that one's keys.
    pub(crate) fn follow(&mut self, folder: &mut DataFolder) {
        folder.note_path();
        for retirement in self.entries.values_mut().filter_map(|it| it.exported.as_mut()) {
            self.is_changed |= retirement.follow(folder);
        }
        let (mut stamps, mut unsure, mut barred) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for it in self.entries.values().filter_map(|it| it.exported.as_ref()) {
            let kind = match it.bars(folder) {
                false => &mut stamps,
                true if it.may_have_left(folder) => &mut barred,
                true => &mut unsure,
            };
            kind.extend(it.stamp_missing_in(folder).cloned());
        }
        // Keystores that a signer cannot write have never learnt where its folder was moved to.
        self.is_changed |= !unsure.is_empty();
        if !unsure.is_empty() && self.save().is_err() {
            stamps.append(&mut unsure);
        }
        stamps.retain(|it| !barred.contains(it) && !unsure.contains(it));
        if !stamps.is_empty() {
            let _ = folder.add_stamps(stamps);
        }
    }
}
