//! `sealcast keys import-history`, for a signer that has stopped, and what it shares with `export-history`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use chain::Network;
use serde::de::DeserializeOwned;
use signer::interchange::{Interchange, SealInterchange};
use signer::keys::{DataFolder, KeptHistory, KeystoresLock, Returns, keystores_in};
use signer::{RECORD_FILE, Record, RecordKind, record_dir};
use types::{PublicKeyBytes, Spec};

use super::shared_record::SharedFlags;

const A_HISTORY: &str = "an EIP-3076 interchange file, which each client's own command exports from its slashing-protection database";

#[derive(clap::Args)]
pub(super) struct History {
    /// The EIP-3076 file, such as history.json
    pub(super) file: PathBuf,
    /// The network file
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    pub(super) network: PathBuf,
    /// The data folder of the node or signer [default: data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    pub(super) shared: SharedFlags,
}

pub(super) fn nothing_to_vouch_for(data_dir: &Path) -> String {
    if let Some(damaged) = signer::damaged_records(&record_dir(data_dir)).next() {
        return format!(
            "{} shows that the record may have lost votes, so it cannot be vouched for; wait for the chain to \
             justify. Only if every key has voted here since that file was made, move the file away and try again",
            damaged.display()
        );
    }
    format!(
        "the record in {} holds no vote of these keys, and an empty disk cannot be vouched for; \
         wait for the chain to justify, or bring their current history with `sealcast keys import-history`. \
         For keys that are not active yet, there is `sealcast keys begin-record`",
        data_dir.display()
    )
}

/// The Unix time by the clock, or by what the signer on `data_dir` was told in this boot, whichever is later.
pub(super) fn latest_time(data_dir: &Path) -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().ok().max(node::known_time::noted(data_dir)).unwrap_or_default()
}

/// The public keys that a folder's keystores state. It needs no password.
pub(super) fn stated_keys(keystores: &Path) -> Result<Vec<PublicKeyBytes>> {
    let mut held = Vec::new();
    for (path, keystore) in keystores_in(keystores)? {
        held.push(keystore.public_key().with_context(|| {
            format!(
                "{} states no public key, so its history could be left out; copy the keystores to a new folder \
                 with `sealcast keys import`, which adds that, and give that folder as --keystores",
                path.display()
            )
        })?);
    }
    Ok(held)
}

impl History {
    pub(super) fn data_dir(&self) -> &Path {
        self.data_dir.as_deref().unwrap_or(Path::new("data"))
    }

    pub(super) fn has_record(&self) -> bool {
        record_dir(self.data_dir()).join(RECORD_FILE).exists()
    }

    pub(super) fn seals_file(&self) -> PathBuf {
        self.file.with_extension("seals.json")
    }

    /// The record that takes an import. A local one that is there goes into a shared one first.
    pub(super) fn record_to_import_into(&self, keystores: Option<&Path>, spec: &Spec) -> Result<Record> {
        if !(self.shared.is_given() && self.has_record()) {
            return self.shared.open(self.data_dir(), keystores, spec);
        }
        let local = Record::open(&record_dir(self.data_dir()), spec.genesis_validators_root)?.export();
        let mut record = self.shared.open_either(self.data_dir(), keystores, spec)?;
        record.import(&local, None)?;
        Ok(record)
    }

    /// Which keys have left the data folder, whatever their keystores say. The record's lock covers it.
    pub(super) fn beside_record(&self) -> Result<KeptHistory> {
        Ok(KeptHistory::read(&record_dir(self.data_dir()))?)
    }

    pub(super) fn import(&self, keystores: Option<&Path>) -> Result<()> {
        let history: Interchange = read(&self.file, A_HISTORY)?;
        let read_seals = || read::<SealInterchange>(&self.seals_file(), "a file of seals");
        let seals = self.seals_file().exists().then(read_seals).transpose()?;
        let usual = Some(Path::new("keystores")).filter(|dir| dir.is_dir());
        // A record that no signer reads protects nothing.
        let is_new = !self.has_record() && !self.shared.is_given();
        ensure!(
            !is_new || self.data_dir.is_some() || keystores.is_none() && usual.is_some(),
            "there is no signing record in ./data, and no ./keystores for a new one; give the signer's --data-dir"
        );
        if let Some(dir) = keystores {
            ensure!(dir.is_dir(), "there is no folder {}; give the signer's --keystores", dir.display());
        }
        let keystores = keystores.or(usual);
        let spec = Network::load(&self.network)?.spec;
        let mut record = self.record_to_import_into(keystores, &spec)?;
        let open = |dir| {
            let lock = KeystoresLock::take(dir, self.data_dir());
            let lock = lock.context("give the --keystores of the signer that this history is for")?;
            anyhow::Ok((KeptHistory::read(dir)?, dir, lock))
        };
        let (mut folder, network) = (keystores.map(open).transpose()?, spec.genesis_validators_root);
        folder.iter().for_each(|(kept, ..)| record.hold_to(kept.floors(network)));
        // The record goes first, since it lets nobody vouch for votes that the folder has already.
        record
            .import(&history, seals.as_ref())
            .with_context(|| format!("cannot import {}", self.file.display()))?;
        if record.is_shared() {
            RecordKind::of(self.data_dir(), keystores).on(&spec).move_in()?;
        }
        let (floors, mut beside_record) = (history.floors(seals.as_ref()), self.beside_record()?);
        let mut data_folder = DataFolder::at(self.data_dir())?;
        data_folder.stamp()?;
        let now = spec.epoch_of(spec.slot_at(latest_time(self.data_dir())).unwrap_or_default());
        let stored = keystores.map_or(Ok(Vec::new()), stated_keys);
        // A keystore that is broken, or states no key, may be of any.
        let stored = stored.unwrap_or_else(|_| history.data.iter().map(|it| it.pubkey).collect());
        let once_stored = Vec::from_iter(folder.iter().flat_map(|(kept, ..)| kept.once_stored()));
        let take_back = |kept: &mut KeptHistory, history: &Interchange| {
            kept.take_back((history, seals.as_ref()), (&spec, now), &data_folder, (&stored, &once_stored))
        };
        let mut reach =
            "it protects only a signer with that --data-dir, until that has started and copied it \
                         beside its keystores"
                .into();
        let mut returns = Returns::default();
        if let Some((kept, dir, _)) = &mut folder {
            kept.reconcile(&mut beside_record, &stored, &data_folder);
            kept.note_path(&data_folder);
            kept.raise(network, &floors);
            returns = take_back(kept, &history);
            kept.save().context(
                "cannot keep the history with the keys; make their folder writable, and try again",
            )?;
            // Its loss lets no key sign.
            let _ = kept.note_taken_back(&returns.back);
            reach = format!("it is also kept with the keys in {}", std::path::absolute(dir)?.display());
        }
        // Keys that had keystores come back only together with those.
        let staying =
            HashSet::<_>::from_iter(beside_record.once_stored().into_iter().filter(|_| folder.is_none()));
        let mut rest = history.clone();
        rest.data.retain(|it| !staying.contains(&it.pubkey));
        let mut without_keystores = take_back(&mut beside_record, &rest);
        let back = &HashSet::<_>::from_iter(&returns.back) & &stored.iter().collect();
        beside_record.reinstate(|key| back.contains(key));
        if let Some((kept, ..)) = &folder {
            kept.share_exports(&mut beside_record, &stored, &data_folder)?;
        }
        let barred = HashSet::<_>::from_iter(beside_record.retired(network, &data_folder));
        let named = history.data.iter().map(|it| it.pubkey);
        without_keystores.retired.extend(named.filter(|key| staying.contains(key) && barred.contains(key)));
        beside_record.save()?;
        let taken_without = without_keystores.back.clone();
        let mut returns = if folder.is_some() { returns } else { without_keystores };
        let mut place = format!(
            "{} record in {}",
            if is_new { "a new" } else { "the" },
            std::path::absolute(self.data_dir())?.display()
        );
        if record.is_shared() {
            let retired = folder.iter().flat_map(|(kept, ..)| kept.retired(network, &data_folder));
            let (retired, stored) = (retired.chain(barred).collect(), HashSet::<_>::from_iter(stored));
            let is_ours = |key: &PublicKeyBytes| stored.is_empty() || stored.contains(key);
            returns.back.extend(taken_without.into_iter().filter(|_| stored.is_empty()));
            returns =
                record.take_back((&history, seals.as_ref()), (&spec, now), is_ours, (returns, &retired))?;
            if let Some((kept, ..)) = &mut folder {
                // The store has their history, so they sign on any data folder, as at the signers that get a copy.
                let named = HashSet::<_>::from_iter(history.data.iter().map(|it| it.pubkey));
                let signs = |key: &_| stored.contains(key) && !retired.contains(key) && !record.has_left(key);
                kept.reinstate(|key| named.contains(key) && signs(key));
                kept.save()?;
            }
            place = "the shared record".into();
            if folder.is_none() {
                reach = "a restore of the store can lose it".into();
            }
        }
        let with_seals = if seals.is_some() { "with" } else { "without" };
        println!(
            "imported the history of {} keys, {with_seals} seals, into {place}; {reach}",
            history.data.len()
        );
        tell_of(returns)
    }
}

fn tell_of(Returns { back, retired, is_in_doubt }: Returns) -> Result<()> {
    for key in back {
        eprintln!("{key} had left with an export, and may sign here again. No other signer may have it.");
    }
    if !retired.is_empty() {
        let why = format!(
            "these keys have left with an export, and do not sign here:{}\n\
             A history brings keys back only if it shows that its signer had them all to the end, and is for no other key \
             here. Once no other signer has them, give their keystores alone to `sealcast keys import`, or import the \
             file that they left with. If they are to stay away, remove their keystores.",
            String::from_iter(retired.iter().map(|key| format!("\n  {key}")))
        );
        ensure!(!is_in_doubt, "the history is imported, but {why}");
        eprintln!("Note that {why}");
    }
    Ok(())
}

fn read<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let is_not = || format!("{} is not {what}", path.display());
    ensure!(!path.is_dir(), is_not());
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(&text::decode(&bytes).with_context(is_not)?).with_context(is_not)
}
