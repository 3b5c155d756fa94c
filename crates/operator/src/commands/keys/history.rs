//! `sealcast keys export-history` and `import-history`, for a signer that has stopped.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use chain::Network;
use serde::de::DeserializeOwned;
use signer::interchange::{Interchange, SealInterchange};
use signer::keys::{DataFolder, KeptHistory, KeystoresLock, Returns, deleted_in, keystores_in};
use signer::{LastVote, RECORD_FILE, Record, RecordKind, record_dir};
use types::{PublicKeyBytes, Spec};

use super::shared_record::SharedFlags;
use super::unfinished::{self, Export, UnderWay};
use crate::commands::files::draft;

const A_HISTORY: &str = "an EIP-3076 interchange file, which each client's own command exports from its slashing-protection database";
const MAY_HAVE_STOPPED: &str =
    "nothing is exported, but the keys may have stopped in every signer; export again";

#[derive(clap::Args)]
pub(super) struct History {
    /// The EIP-3076 file, such as history.json
    file: PathBuf,
    /// The network file
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    network: PathBuf,
    /// The data folder of the node or signer [default: data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    shared: SharedFlags,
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

/// The same, unless the two are far apart. An export binds for good, and either may be the wrong one.
fn time_of_export(data_dir: &Path) -> Result<Duration> {
    let latest = latest_time(data_dir);
    let ahead = latest.saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?).as_secs();
    ensure!(
        ahead <= 60,
        "this machine's clock is {ahead} s behind the time that its peers, or `sealcast keys confirm-time`, last gave; set \
         the clock. Only if it is surely right, remove the files named known-time under {}, and try again",
        data_dir.display()
    );
    Ok(latest)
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

/// With another signer's keystores, an export would retire those, and leave the record's own free to sign on another disk.
fn ensure_belong_together(
    record: &Record,
    held: &[PublicKeyBytes],
    keystores: &Path,
    data_dir: &Path,
) -> Result<()> {
    let known = HashSet::<_>::from_iter(record.export().data.iter().map(|it| it.pubkey));
    let is_any_known = held.iter().chain(&deleted_in(keystores)).any(|key| known.contains(key));
    ensure!(
        known.is_empty() || held.is_empty() || is_any_known,
        "{} has none of the keys that the record in {} knows; give one signer's --keystores and --data-dir. If the record \
         is from before all these keys came, add --new-keystores",
        keystores.display(),
        data_dir.display()
    );
    Ok(())
}

impl History {
    fn data_dir(&self) -> &Path {
        self.data_dir.as_deref().unwrap_or(Path::new("data"))
    }

    fn has_record(&self) -> bool {
        record_dir(self.data_dir()).join(RECORD_FILE).exists()
    }

    fn seals_file(&self) -> PathBuf {
        self.file.with_extension("seals.json")
    }

    /// The record that takes an import. A local one that is there goes into a shared one first.
    fn record_to_import_into(&self, keystores: Option<&Path>) -> Result<(Record, Spec)> {
        let spec = Network::load(&self.network)?.spec;
        if !(self.shared.is_given() && self.has_record()) {
            return Ok((self.shared.open(self.data_dir(), keystores, &spec)?, spec));
        }
        let local = Record::open(&record_dir(self.data_dir()), spec.genesis_validators_root)?.export();
        let mut record = self.shared.open_either(self.data_dir(), &spec)?;
        record.import(&local, None)?;
        Ok((record, spec))
    }

    /// Which keys have left the data folder, whatever their keystores say. The record's lock covers it.
    fn beside_record(&self) -> Result<KeptHistory> {
        Ok(KeptHistory::read(&record_dir(self.data_dir()))?)
    }

    pub(super) fn export(&self, keystores: &Path, is_vouched: bool, are_new: bool) -> Result<()> {
        let kind = RecordKind::of(self.data_dir(), Some(keystores));
        kind.check(self.shared.is_given())?;
        if !self.has_record() && !self.shared.is_given() {
            bail!("{} holds no signing record; give the signer's --data-dir", self.data_dir().display());
        }
        let spec = Network::load(&self.network)?.spec;
        let mut record = self.shared.open_either(self.data_dir(), &spec)?;
        ensure!(
            keystores.exists(),
            "there is no folder {}, and a record that is old knows no key that came since; give the signer's \
             --keystores, or an empty folder if it had none",
            keystores.display()
        );
        // The record's lock does not show that the keys have stopped: it may be an old copy.
        let _lock = KeystoresLock::take(keystores, self.data_dir()).with_context(|| {
            format!(
                "these keys still sign, and {} is not their signer's --data-dir",
                self.data_dir().display()
            )
        })?;
        let held = stated_keys(keystores)?;
        if !are_new {
            ensure_belong_together(&record, &held, keystores, self.data_dir())?;
        }
        unfinished::clear(keystores, |killed| self.undo_export(killed, &spec, keystores))?;
        let (mut kept, network) = (KeptHistory::read(keystores)?, spec.genesis_validators_root);
        record.hold_to(kept.floors(network));
        let known = HashSet::<_>::from_iter(record.export().data.iter().map(|it| it.pubkey));
        let knows_some = held.iter().any(|key| known.contains(key));
        // A record that is old or empty may lack even a key that has since been deleted.
        let deleted = deleted_in(keystores).into_iter().filter(|key| !known.contains(key));
        record.include(&Vec::from_iter(held.iter().copied().chain(deleted)));
        ensure!(
            !is_vouched || !record.has_only_imports(),
            "the record in {} holds no vote but imported ones, so it cannot show that they are the last; give the \
             next signer the file that was imported, or export without --vouch",
            self.data_dir().display()
        );
        ensure!(!is_vouched || record.can_be_vouched_for(), nothing_to_vouch_for(self.data_dir()));
        let noted = [LastVote::read(keystores, &spec), LastVote::left_behind(keystores, &spec, held.clone())];
        let (now, noted) = (time_of_export(self.data_dir())?, noted.concat());
        let (mut data_folder, mut beside_record) = (DataFolder::at(self.data_dir())?, self.beside_record()?);
        kept.reconcile(&mut beside_record, &held, &data_folder);
        let retired = HashSet::<PublicKeyBytes>::from_iter(kept.retired(network, &data_folder));
        let signs_here = |key: &PublicKeyBytes| held.contains(key) && !retired.contains(key);
        ensure!(
            !is_vouched || !noted.iter().any(|it| it.belies(&record, &spec, signs_here)),
            "the record in {} lacks the last vote of these keystores; give their signer's --data-dir, or export without --vouch",
            self.data_dir().display()
        );
        // A shared record may hold other signers' keys, which stay.
        let mut leaving = Vec::from_iter(held.iter().copied().chain(deleted_in(keystores)));
        if leaving.is_empty() || !record.is_shared() {
            leaving = record.export().data.iter().map(|it| it.pubkey).collect();
        }
        if record.is_shared() {
            // Only an import brings the keys back, so a name that cannot be written must fail first.
            [&self.file, &self.seals_file()].into_iter().try_for_each(|file| draft(file, &()).map(drop))?;
            record.set_left(&leaving, true).context(MAY_HAVE_STOPPED)?;
        }
        let undone =
            if record.is_shared() { MAY_HAVE_STOPPED } else { "nothing is exported, and no key is retired" };
        // Other signers have gone on until now.
        let now = now.max(time_of_export(self.data_dir()).context(undone)?);
        let mut history = record.export_at(&spec, now, is_vouched);
        let lost = noted.iter().filter_map(|note| Some((note, note.lost_in(&record, &spec)?)));
        let mut ahead = Vec::from_iter(lost.filter(|(_, slots)| spec.slot_start(slots.start) > now));
        ahead.sort_by_key(|(_, slots)| slots.end);
        for (note, slots) in ahead {
            let later = record.export_at(&spec, spec.slot_start(slots.end - 1), is_vouched).data;
            let raised = history.data.iter_mut().zip(later).filter(|(it, _)| note.is_about(&it.pubkey));
            raised.for_each(|(entry, later)| *entry = later);
        }
        let leaving = HashSet::<_>::from_iter(leaving);
        history.data.retain(|it| leaving.contains(&it.pubkey));
        ensure!(!history.data.is_empty(), "the record knows no key; give the signer's --keystores");
        let (file, seals) = (self.file.display(), self.seals_file());
        let (mut sealed, stored) = (record.export_seals(), HashSet::<&PublicKeyBytes>::from_iter(&held));
        sealed.retain(|key| leaving.contains(key));
        let floors = history.floors(None);
        sealed.note_stopped(&floors, |key| stored.contains(key) && !retired.contains(key));
        let ((drafted, publish), (_, publish_seals)) =
            (draft(&self.file, &history).context(undone)?, draft(&seals, &sealed).context(undone)?);
        let all = Vec::from_iter(history.data.iter().map(|it| it.pubkey));
        let others = Vec::from_iter(all.iter().copied().filter(|key| !stored.contains(key)));
        // Keys must be able to leave a full disk. The folder is then known by its path.
        let stamp = data_folder.stamp().ok().and_then(|()| data_folder.last_stamp().cloned());
        let gone = &retired | &beside_record.retired(network, &data_folder).into_iter().collect();
        let (draft, stopped) =
            (std::path::absolute(drafted)?, all.iter().copied().filter(|it| !gone.contains(it)).collect());
        let _under_way = stamp.map(|stamp| UnderWay::note(keystores, &Export { draft, stamp, stopped }));
        kept.set_apart(if held.is_empty() { &all } else { &held }, &data_folder);
        [&held, &others].into_iter().for_each(|keys| beside_record.set_apart(keys, &data_folder));
        let time = kept.next_time().max(beside_record.next_time());
        let once_stored = [kept.once_stored(), held.clone()].concat();
        for kept in [&mut kept, &mut beside_record] {
            kept.retire(network, &all, &floors, &data_folder);
            kept.hear(&all, time);
            kept.note_stored(&once_stored);
        }
        let before = [KeptHistory::read(keystores)?, self.beside_record()?];
        let noted = kept.save().and_then(|()| match beside_record.save() {
            // Keystores of which the record knows some are its signer's, so their word is enough.
            Err(error) if knows_some => {
                eprintln!(
                    "Cannot write {error}, so only the keystores say that these keys have left. Do not restore those \
                     until a signer has started on both, with room on that disk."
                );
                Ok(())
            }
            saved => saved,
        });
        let done = noted
            .context("cannot note that the keys have left")
            .and_then(|()| publish())
            .and_then(|()| publish_seals());
        done.with_context(|| {
            // A file that is there may be in use by now.
            match !self.file.is_file() && before.into_iter().all(|it| it.put_back().is_ok()) {
                true => undone,
                false => {
                    "the keys are retired, but their export is not whole; export again under another name"
                }
            }
        })?;
        println!("wrote the history of {} keys to {file} and {}", history.data.len(), seals.display());
        if record.is_shared() {
            eprintln!(
                "These keys have stopped in every signer of the shared record. Stop those too, or delete the keys there."
            );
            kind.move_out()?;
        }
        if !held.is_empty() {
            eprintln!(
                "The keys in {} sign no more until this history, or a later one, is imported.",
                keystores.display()
            );
        }
        if let retired @ 1.. = retired.len() {
            eprintln!(
                "{retired} keys had left with an earlier export, and this file does not bring them back to this data folder."
            );
        }
        let others = others.len();
        if others > 0 {
            eprintln!(
                "{others} of them have no keystore in {}, and are covered until now too. They sign \
                 no more on this data folder. If they run elsewhere by now, \
                 an import of this file there bars them for this epoch, and on a chain that is not justifying until it \
                 does. Take a key's entry out only if it has signed nothing here since its history last went there.",
                keystores.display()
            );
        }
        Ok(())
    }

    /// Takes back the keys that a `killed` export has stopped, unless another has been made from the data folder since.
    fn undo_export(&self, killed: &Export, spec: &Spec, keystores: &Path) -> Result<()> {
        let mut data_folder = DataFolder::at(self.data_dir())?;
        ensure!(data_folder.last_stamp() == Some(&killed.stamp), "it was not the folder's last");
        data_folder.stamp()?;
        for mut kept in [KeptHistory::read(keystores)?, self.beside_record()?] {
            kept.undo(spec.genesis_validators_root, &killed.stopped, &killed.stamp, &data_folder);
            kept.save()?;
        }
        Ok(())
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
        let (mut record, spec) = self.record_to_import_into(keystores)?;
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
            RecordKind::of(self.data_dir(), keystores).move_in()?;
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
        let mut place = format!(
            "{} record in {}",
            if is_new { "a new" } else { "the" },
            std::path::absolute(self.data_dir())?.display()
        );
        if record.is_shared() {
            // Those that may sign here now may do so in every signer.
            let retired = folder.iter().flat_map(|(kept, ..)| kept.retired(network, &data_folder));
            let (retired, stored) = (&barred | &retired.collect(), HashSet::<_>::from_iter(stored));
            let may_sign =
                |key: &PublicKeyBytes| !retired.contains(key) && (stored.is_empty() || stored.contains(key));
            record
                .set_left(&Vec::from_iter(history.data.iter().map(|it| it.pubkey).filter(may_sign)), false)?;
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
        tell_of(if folder.is_some() { returns } else { without_keystores })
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
