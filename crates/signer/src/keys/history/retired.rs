//! Which of a folder's keys have left, and how they [come back](crate::keys::returning).

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::SystemTime;

use rustc_hash::{FxHashMap, FxHashSet};
use types::{Epoch, Hash256, PublicKeyBytes, Slot, Spec};

use super::{Entry, KeptHistory, digest};
use crate::interchange::{Ending, Interchange, SealInterchange};
use crate::keys::KeyError;
use crate::keys::retirement::{DataFolder, Retirement, Standing};
use crate::keys::returning::{Returns, Shown, Stop};
use crate::record::Floors;

impl Entry {
    fn bars(&self, folder: &DataFolder) -> bool {
        self.exported.as_ref().is_some_and(|it| it.bars(folder))
    }

    fn had_keystore(&self) -> bool {
        self.exported.as_ref().is_some_and(Retirement::had_keystore)
    }
}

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

    /// Notes that these keys had left a shared record, each in its slot, so that no export from here counts as stopping them.
    pub fn note_left(&mut self, spec: &Spec, keys: &[(PublicKeyBytes, Option<Slot>)], folder: &DataFolder) {
        for (key, slot) in keys {
            let retirement = &mut self.entry(spec.genesis_validators_root, *key).exported;
            *retirement = Some(Retirement::elsewhere(
                retirement.take(),
                folder,
                slot.map(|it| (it, spec.epoch_of(it))),
            ));
        }
    }

    /// Gives back to `folder` those of the `keys` whose last word is the export that left this `stamp` there.
    pub fn undo(&mut self, network: Hash256, keys: &[PublicKeyBytes], stamp: &str, folder: &DataFolder) {
        for key in keys {
            if let Some(Entry { exported, .. }) = self.entries.get_mut(&(network.0, key.0))
                && let Some(retirement) = exported.take_if(|it| it.ends_with(stamp))
            {
                (*exported, self.is_changed) = (retirement.arrive(folder), true);
            }
        }
    }

    /// The keys that a signer on `folder` must not sign with.
    pub fn retired(&self, network: Hash256, folder: &DataFolder) -> Vec<PublicKeyBytes> {
        let barred = self.on(network).filter(|it| it.bars(folder)).map(|it| it.pubkey.0);
        BTreeSet::from_iter(barred.chain(self.left_folder.keys().copied()))
            .into_iter()
            .map(PublicKeyBytes)
            .collect()
    }

    /// Why each key that no signer on these keystores has does not sign, unless its export took it to one of the `sources`.
    /// Nothing tells where a key went that was set aside.
    pub fn stops(
        &self,
        set_aside: impl IntoIterator<Item = PublicKeyBytes>,
        sources: &[KeptHistory],
    ) -> FxHashMap<PublicKeyBytes, Stop> {
        let retired = self.entries.values().filter_map(|it| Some((it.pubkey, it.exported.as_ref()?.stop()?)));
        let retired =
            retired.filter(|(key, _)| !sources.iter().any(|source| self.has_passed_on(key, source)));
        retired.chain(set_aside.into_iter().map(|key| (key, Stop::SetAside))).collect()
    }

    /// Whether the `other` folder had the key after it left here. A copy of this folder, or the one that the key came
    /// from, has the same imports or ends no later.
    pub(in crate::keys) fn has_passed_on(&self, key: &PublicKeyBytes, other: &KeptHistory) -> bool {
        let left_at = |it: &Entry| it.exported.as_ref().filter(|it| it.stop().is_some()).map(Retirement::end);
        let follows = |ours: &Entry, theirs: &Entry| match left_at(theirs) {
            _ if theirs.imported == ours.imported => false,
            None => Some((theirs.imported.target(), theirs.imported.block)) >= left_at(ours),
            end => end > left_at(ours),
        };
        other
            .entries_of(key)
            .any(|(at, theirs)| self.entries.get(at).is_some_and(|ours| follows(ours, theirs)))
    }

    /// One for each network.
    fn entries_of(&self, key: &PublicKeyBytes) -> impl Iterator<Item = (&([u8; 32], [u8; 48]), &Entry)> {
        let after =
            |network: &[u8; 32]| self.entries.range((Excluded((*network, [u8::MAX; 48])), Unbounded)).next();
        let networks = successors(self.entries.first_key_value(), move |((network, _), _)| after(network));
        networks.filter_map(|((network, _), _)| self.entries.get_key_value(&(*network, key.0)))
    }

    /// Whether it was given history for the key that the `other` folder lacks, as when the key has moved here from there.
    pub(in crate::keys) fn has_more_of(&self, key: &PublicKeyBytes, other: &KeptHistory) -> bool {
        self.entries_of(key).any(|(at, ours)| {
            let theirs = other.entries.get(at).map(|it| it.imported).unwrap_or_default();
            theirs.max_each(ours.imported) != theirs
        })
    }

    /// The exported keys that have had a keystore in its folder.
    pub fn once_stored(&self) -> Vec<PublicKeyBytes> {
        let stored = self.entries.values().filter(|it| it.had_keystore());
        stored.map(|it| it.pubkey).collect()
    }

    /// Adds to those.
    pub fn note_stored(&mut self, keys: &[PublicKeyBytes]) {
        let keys = FxHashSet::from_iter(keys);
        let entries = self.entries.values_mut().filter(|it| keys.contains(&it.pubkey));
        entries.filter_map(|it| it.exported.as_mut()).for_each(Retirement::note_keystore);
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
    /// One that was `once_stored` and has lost its keystore is meant to stay away, if the file is for any that has not.
    pub fn take_back(
        &mut self,
        (history, seals): (&Interchange, Option<&SealInterchange>),
        (spec, now): (&Spec, Epoch),
        folder: &DataFolder,
        (stored, once_stored): (&[PublicKeyBytes], &[PublicKeyBytes]),
    ) -> Returns {
        let network = spec.genesis_validators_root;
        let own_export = self.exports.get(&digest(network, &history.floors(None))).copied();
        let endings = history.endings(seals, spec, now);
        let retirement = |key: &PublicKeyBytes| self.entries.get(&(network.0, key.0))?.exported.as_ref();
        let is_repeated = |key, floor| retirement(key).is_some_and(|it| it.gave(floor));
        // Another client repeats the entries of keys that it never had, but beside its own votes.
        let is_part_of_own =
            endings.iter().all(|(key, floor, it)| *it == Ending::Raised || is_repeated(key, *floor));
        let [held, once_held] = [stored, once_stored].map(FxHashSet::from_iter);
        let held = if endings.iter().any(|(key, ..)| held.contains(key)) { &held } else { &once_held };
        let (mut stored, mut others, mut arriving, mut removed) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (key, floor, ending) in &endings {
            let in_use = if *ending == Ending::Former { Shown::InUseAndLeft } else { Shown::InUse };
            let ending = match ending {
                _ if own_export.is_some() => *ending,
                // No export can tell a development key from one that has left.
                _ if !held.contains(key) && !once_held.contains(key) => Ending::Stopped,
                Ending::Raised | Ending::Voted if is_part_of_own && is_repeated(key, *floor) => {
                    Ending::Stopped
                }
                _ => *ending,
            };
            let shown = retirement(key)
                .filter(|it| it.bars(folder))
                .map(|it| it.shown_by((*floor, ending), own_export, folder));
            match shown {
                _ if held.contains(key) => stored.push((*key, shown.unwrap_or(in_use))),
                Some(Shown::Stopped) if once_held.contains(key) => removed.push(*key),
                Some(Shown::Stopped) => arriving.push(*key),
                _ => others.push((*key, shown.unwrap_or(in_use))),
            }
        }
        let mut returns = match Returns::of(&others) {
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
        returns.retired.extend(removed);
        returns
    }

    /// Lets any signer have the keys whose keystores are imported again. Returns those that had been retired.
    pub fn reinstate(&mut self, is_back: impl Fn(&PublicKeyBytes) -> bool) -> Vec<PublicKeyBytes> {
        let back = self.entries.values_mut().filter(|entry| is_back(&entry.pubkey));
        let mut back = Vec::from_iter(back.filter_map(|entry| entry.exported.take().map(|_| entry.pubkey)));
        self.is_changed |= !back.is_empty();
        for (key, time) in
            Vec::from_iter(self.left_folder.extract_if(.., |key, _| is_back(&PublicKeyBytes(*key))))
        {
            self.hear(&[PublicKeyBytes(key)], time);
            back.push(PublicKeyBytes(key));
        }
        back
    }

    /// A time to [hear](Self::hear) of: the present, and later than all that it has heard of.
    pub fn next_time(&self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.heard
            .values()
            .copied()
            .chain(self.added.arrivals.iter().map(|it| it.time))
            .map(|time| time.saturating_add(1))
            .fold(now, Ord::max)
    }

    /// Notes that it accounts for every export of these keys up to that time, so no data folder knows better.
    pub fn hear(&mut self, keys: &[PublicKeyBytes], time: u64) {
        for key in keys {
            let heard = self.heard.entry(key.0).or_default();
            self.is_changed |= time > *heard;
            *heard = time.max(*heard);
        }
    }

    /// Takes over from the history `beside` a record the retirements that it has missed, since it was restored or their export
    /// was given other keystores. That one forgets those of the `stored` keys that have ended here.
    pub fn reconcile(&mut self, beside: &mut KeptHistory, stored: &[PublicKeyBytes], folder: &DataFolder) {
        self.note_partial_return(beside, folder);
        self.take_over(self.missed(beside, folder), beside, stored, folder);
    }

    /// If it was restored to before some keys came back to `folder`, sets apart those that have stayed away.
    fn note_partial_return(&mut self, beside: &KeptHistory, folder: &DataFolder) {
        let is_away = |key: &_| beside.entries.get(key).is_some_and(|it| it.bars(folder));
        let has_returned = |(key, ours): (&([u8; 32], [u8; 48]), &Entry)| {
            let left_at = self.heard.get(&key.1);
            let is_same_export = left_at.is_some() && left_at == beside.heard.get(&key.1);
            ours.had_keystore() && ours.bars(folder) && is_same_export && !is_away(key)
        };
        if self.entries.iter().any(has_returned) {
            let away = self.entries.iter_mut().filter(|(key, it)| is_away(key) && it.bars(folder));
            away.filter_map(|(_, it)| it.exported.as_mut()).for_each(Retirement::note_left_earlier);
        }
    }

    /// The same for a signer that starts on `folder`. An export that had the keystores bars these only from that folder,
    /// since they have lost word of where the keys went next.
    pub(crate) fn reconcile_for_a_start(
        &mut self,
        beside: &mut KeptHistory,
        stored: &[PublicKeyBytes],
        folder: &DataFolder,
    ) {
        let mut missed = self.missed(beside, folder);
        let left = missed.extract_if(.., |it| it.had_keystore());
        self.left_folder = left.filter_map(|it| Some((it.pubkey.0, beside.left_at(&it.pubkey)?))).collect();
        // What they heard elsewhere would count here, once they have taken over an export for other keys.
        self.heard.retain(|key, _| !self.left_folder.contains_key(key));
        self.take_over(missed, beside, stored, folder);
    }

    /// Copies `beside` the record the exports that bar the `stored` keys, or former ones, from its `folder`, since a restore of those would undo
    /// any that only they know of. An earlier release can still read its own there, and take them back. They have no time by
    /// which a return could be told from a restore, so they are copied only to the folder that the keys left.
    pub fn share_exports(
        &self,
        beside: &mut KeptHistory,
        stored: &[PublicKeyBytes],
        folder: &DataFolder,
    ) -> Result<(), KeyError> {
        let stored = FxHashSet::from_iter(stored);
        let unshared = Vec::from_iter(self.entries.iter().filter(|(key, it)| {
            let is_shared = beside.left_at(&it.pubkey).is_some()
                && beside.entries.get(key).is_some_and(|it| it.bars(folder));
            let has_left = it.exported.as_ref().is_some_and(|it| it.has_left(folder));
            (has_left || self.heard.contains_key(&it.pubkey.0))
                && it.bars(folder)
                && (stored.contains(&it.pubkey) || it.had_keystore())
                && !is_shared
        }));
        let undated = unshared.iter().map(|(_, it)| it.pubkey).filter(|key| !self.heard.contains_key(&key.0));
        let time = self.next_time().max(beside.next_time());
        beside.added.note(&Vec::from_iter(undated), time, false)?;
        for (_, ours) in unshared {
            beside.entry(ours.genesis_validators_root, ours.pubkey).exported.clone_from(&ours.exported);
            beside.exports.extend(ours.exported.as_ref().and_then(Retirement::export));
            self.heard.get(&ours.pubkey.0).inspect(|time| beside.hear(&[ours.pubkey], **time));
        }
        Ok(())
    }

    /// In the history beside a record, the time of a key's last export from that folder.
    fn left_at(&self, key: &PublicKeyBytes) -> Option<u64> {
        self.heard.get(&key.0).copied().max(self.added.of(key).map(|(time, _)| time))
    }

    /// It accounts for an export that it still tells of, and for keys that have since been added to this very folder: by a
    /// command that was only for keys which left together, or from one that was told. What their next signer's folder has heard shows nothing.
    fn missed(&self, beside: &KeptHistory, folder: &DataFolder) -> Vec<Entry> {
        let left = || beside.entries.values().filter(|it| it.bars(folder));
        let stops =
            FxHashMap::from_iter(left().filter_map(|it| Some((it.pubkey, it.exported.as_ref()?.stop()))));
        let is_mixed = |keys: &[PublicKeyBytes]| {
            keys.iter().any(|key| !stops.contains_key(key) || stops.get(key) != stops.get(&keys[0]))
        };
        let mixed = self.added.arrivals.iter().filter(|it| it.is_by_history || is_mixed(&it.keys));
        let mixed = FxHashSet::from_iter(mixed.map(|it| it.time));
        let knows_all = beside.exports.is_subset(&self.exports);
        let is_missed = |it: &&Entry| {
            let Some((left_at, theirs)) = beside.left_at(&it.pubkey).zip(it.exported.as_ref()) else {
                return false;
            };
            let ours = self.entries.get(&(it.genesis_validators_root.0, it.pubkey.0));
            let has_heard = self.heard.get(&it.pubkey.0) >= Some(&left_at);
            let knows_it = theirs.export().map_or(knows_all, |it| self.exports.contains(&it));
            match self.added.of(&it.pubkey).filter(|(time, _)| *time > left_at) {
                _ if theirs.is_of_version_1() && ours.is_some_and(|it| it.bars(folder)) => false,
                Some((time, is_here)) => !is_here || mixed.contains(&time) && !has_heard,
                None => !has_heard || !knows_it || ours.is_none_or(|it| it.exported.is_none()),
            }
        };
        left().filter(is_missed).cloned().collect()
    }

    fn take_over(
        &mut self,
        missed: Vec<Entry>,
        beside: &mut KeptHistory,
        stored: &[PublicKeyBytes],
        folder: &DataFolder,
    ) {
        if !missed.is_empty() {
            self.set_apart(stored, folder);
            self.exports.extend(&beside.exports);
        }
        for theirs in missed {
            self.hear(&[theirs.pubkey], beside.left_at(&theirs.pubkey).unwrap_or_default());
            let ours = &mut self.entry(theirs.genesis_validators_root, theirs.pubkey).exported;
            *ours = ours.take().into_iter().chain(theirs.exported).reduce(Retirement::followed_by);
        }
        self.note_stored(stored);
        let stored = FxHashSet::from_iter(stored);
        for (key, theirs) in beside.entries.iter_mut().filter(|(_, it)| stored.contains(&it.pubkey)) {
            let is_barred = self.left_folder.contains_key(&key.1)
                || self.entries.get(key).is_some_and(|it| it.bars(folder));
            beside.is_changed |= theirs.exported.take_if(|_| !is_barred).is_some();
        }
    }

    /// Notes the path of a `folder` that was moved after keys had come to it.
    pub fn note_path(&mut self, folder: &DataFolder) {
        for retirement in self.entries.values_mut().filter_map(|it| it.exported.as_mut()) {
            self.is_changed |= retirement.follow(folder);
        }
    }

    /// The same for a signer that starts on it. If it has taken the place of a lost one, it gets that one's keys.
    pub(crate) fn follow(&mut self, folder: &mut DataFolder) {
        self.note_path(folder);
        let (mut stamps, mut barred) = (BTreeSet::new(), BTreeSet::new());
        for it in self.entries.values().filter_map(|it| it.exported.as_ref()) {
            let kind = if it.bars(folder) { &mut barred } else { &mut stamps };
            kind.extend(it.stamp_missing_in(folder).cloned());
        }
        stamps.retain(|it| !barred.contains(it));
        if !stamps.is_empty() {
            let _ = folder.add_stamps(stamps);
        }
    }
}
