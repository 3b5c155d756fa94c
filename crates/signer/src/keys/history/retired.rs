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
        let after =
            |network: &[u8; 32]| other.entries.range((Excluded((*network, [u8::MAX; 48])), Unbounded)).next();
        let networks = successors(other.entries.first_key_value(), |((network, _), _)| after(network));
        let mut theirs =
            networks.filter_map(|((network, _), _)| other.entries.get_key_value(&(*network, key.0)));
        theirs.any(|(at, theirs)| self.entries.get(at).is_some_and(|ours| follows(ours, theirs)))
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

    /// Lets any signer have the keys whose keystores are imported again. Returns how many had been retired.
    pub fn reinstate(&mut self, is_back: impl Fn(&PublicKeyBytes) -> bool) -> usize {
        let back = self.entries.values_mut().filter(|entry| is_back(&entry.pubkey));
        let count = back.filter_map(|entry| entry.exported.take()).count();
        self.is_changed |= count > 0;
        for (key, time) in
            Vec::from_iter(self.left_folder.extract_if(.., |key, _| is_back(&PublicKeyBytes(*key))))
        {
            self.hear(&[PublicKeyBytes(key)], time);
        }
        count
    }

    /// A time to [hear](Self::hear) of: the present, and later than all that it has heard of.
    pub fn next_time(&self) -> u64 {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.heard.values().chain(self.added.values()).map(|time| time.saturating_add(1)).fold(now, Ord::max)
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
        self.take_over(self.missed(beside, folder), beside, stored, folder);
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
        self.left_folder = left.map(|it| (it.pubkey.0, beside.heard[&it.pubkey.0])).collect();
        self.take_over(missed, beside, stored, folder);
    }

    /// It has not missed the export of keys that have since been added by a command that was for no others.
    fn missed(&self, beside: &KeptHistory, folder: &DataFolder) -> Vec<Entry> {
        let left = || beside.entries.values().filter(|it| it.bars(folder));
        let names = FxHashSet::from_iter(left().map(|it| it.pubkey));
        let mixed = FxHashSet::from_iter(self.added.iter().filter(|it| !names.contains(it.0)).map(|it| it.1));
        let is_missed = |it: &&Entry| {
            let added = self.added.get(&it.pubkey).filter(|time| !mixed.contains(time));
            beside.heard.get(&it.pubkey.0) > self.heard.get(&it.pubkey.0).max(added)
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
            self.hear(&[theirs.pubkey], beside.heard[&theirs.pubkey.0]);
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
