//! `sealcast keys export-history`, for a signer that has stopped.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bls::SecretKey;
use chain::Network;
use signer::keys::{DataFolder, KeptHistory, KeystoresLock, deleted_in};
use signer::{InteropKeys, LastVote, Record, RecordKind};
use types::{PublicKeyBytes, Spec};

use super::history::{History, latest_time, nothing_to_vouch_for, stated_keys};
use super::unfinished::{self, Export, Stopping, UnderWay};
use crate::commands::files::draft;

const MAY_HAVE_STOPPED: &str =
    "nothing is exported, but the keys may have stopped in every signer; export again";

#[derive(clap::Args)]
pub(super) struct Flags {
    /// The signer's keystores. They are covered even if the record does not know them
    #[arg(long, value_name = "DIR", default_value = "keystores")]
    keystores: PathBuf,
    /// Vouch that the disk is current, so that the keys can go on voting on a chain that is not justifying
    // Off by default. Keys that move then go on voting on a chain that is not justifying; that gain was not
    // measured. It is off because a vouch for an old disk risks slashing, and only the operator can know. Give it
    // on such a chain, if this disk was never restored or rolled back. See `journal/beside-a-beacon-node.md`.
    #[arg(long)]
    vouch: bool,
    /// Export though the record knows only other keys, since all these keystores came after it was last used, or its own are gone
    // Off by default. It lets keys leave an old record without a start; nothing was measured. It is off because the
    // keystores are more likely another signer's, and the export would retire the wrong keys. Give it if you are sure
    // that they are this signer's. See `journal/bugs/1043-an-export-with-other-keystores.md`.
    #[arg(long)]
    new_keystores: bool,
    /// The signer's development keys, such as 0-99,250, which no keystore shows to be its own
    #[arg(long, value_name = "INDICES")]
    interop_keys: Option<InteropKeys>,
}

/// Whether the record may be a restored one and the clock as old. A signer with no peer would wait then too.
pub(super) fn needs_the_time(data_dir: &Path) -> bool {
    let is_in_doubt = signer::known_time::LastBoot::of(data_dir).doubts(latest_time(data_dir));
    is_in_doubt && node::known_time::noted(data_dir).is_none()
}

/// The [`latest_time`], unless the two are far apart. An export binds for good, and either may be the wrong one.
fn time_of_export(data_dir: &Path) -> Result<Duration> {
    ensure!(
        !needs_the_time(data_dir),
        "this machine has rebooted since these keys last signed, or its clock was put back, and nobody has told it the \
         time since, so the history could end too early; check the clock, run `sealcast keys confirm-time --data-dir {}`, \
         and try again",
        data_dir.display()
    );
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
    pub(super) fn export(
        &self,
        Flags { keystores, vouch, new_keystores, interop_keys }: &Flags,
    ) -> Result<()> {
        let network = Network::load(&self.network)?;
        let (is_vouched, spec) = (*vouch, network.spec.clone());
        let kind = RecordKind::of(self.data_dir(), Some(keystores)).on(&spec);
        // As when a data folder from before the move in has been restored.
        let has_both = self.shared.is_given() && self.has_record() && kind.marker().is_some();
        if !has_both {
            kind.check(self.shared.is_given())?;
        }
        if !self.has_record() && !self.shared.is_given() {
            bail!("{} holds no signing record; give the signer's --data-dir", self.data_dir().display());
        }
        let mut record = self.record_to_import_into(Some(keystores), &spec)?;
        ensure!(
            keystores.exists(),
            "there is no folder {}, and a record that is old knows no key that came since; give the signer's \
             --keystores, or an empty folder if it had only --interop-keys",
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
        if !new_keystores {
            // Another network's record is an empty one, in which no key would stop.
            ensure!(
                !record.is_shared() || kind.names_network() || held.is_empty() || record.knows_any(&held),
                "the shared record of this network knows none of the keys in {}; check --network and --shared-record. \
                 Only if its store has been emptied, add --new-keystores",
                keystores.display()
            );
            ensure_belong_together(&record, &held, keystores, self.data_dir())?;
        }
        // One that has come to another signer of a shared record is that one's.
        let deleted = &deleted_in(keystores) - &held.iter().copied().collect();
        let deleted = Vec::from_iter(deleted.into_iter().filter(|key| !record.has_come(key)));
        let development = match interop_keys {
            Some(named) => Vec::from_iter(named.keys(None).iter().map(|key| key.public().into())),
            None if !held.is_empty() || !deleted.is_empty() => Vec::new(),
            None if *new_keystores && !record.is_shared() => Vec::new(),
            None => self.keys_without_keystores(&record, &network, keystores)?,
        };
        let own = [&held[..], &development].concat();
        if has_both {
            kind.move_in()?;
        }
        unfinished::clear(keystores, |killed| self.undo_export(killed, &spec, keystores))?;
        let (mut kept, network) = (KeptHistory::read(keystores)?, spec.genesis_validators_root);
        record.hold_to(kept.floors(network));
        let known = HashSet::<_>::from_iter(record.export().data.iter().map(|it| it.pubkey));
        let knows_some = held.iter().any(|key| known.contains(key));
        // A record that is old or empty may lack even a key that has since been deleted.
        record.include(&[&own[..], &deleted].concat());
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
        let mut retired = HashSet::<PublicKeyBytes>::from_iter(kept.retired(network, &data_folder));
        let signs_here = |key: &PublicKeyBytes| held.contains(key) && !retired.contains(key);
        ensure!(
            !is_vouched || !noted.iter().any(|it| it.belies(&record, &spec, signs_here)),
            "the record in {} lacks the last vote of these keystores; give their signer's --data-dir, or export without --vouch",
            self.data_dir().display()
        );
        let (mut leaving, mut stopping) =
            (Vec::from_iter(record.export().data.iter().map(|it| it.pubkey)), None);
        if record.is_shared() {
            // Only an import brings the keys back, so whatever cannot be written must fail first.
            [&self.file, &self.seals_file()].into_iter().try_for_each(|file| draft(file, &()).map(drop))?;
            let time = record.next_move_at(&own, now);
            let ours = &stopping.insert(Stopping::at(keystores, time)?).times;
            // It may hold other signers' keys, which stay.
            record.stop(&own, time).context(MAY_HAVE_STOPPED)?;
            leaving = [&own[..], &deleted].concat();
            let had_left =
                leaving.iter().filter(|key| record.left_at(key).is_none_or(|at| !ours.contains(&at)));
            let had_left = Vec::from_iter(had_left.map(|key| (*key, record.left_in(key, &spec).flatten())));
            for kept in [&mut kept, &mut beside_record] {
                kept.note_left(&spec, &had_left, &data_folder);
                kept.note_stored(&deleted);
            }
            retired.extend(had_left.iter().map(|(key, _)| *key));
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
        let own = HashSet::<_>::from_iter(own);
        sealed.note_stopped(&floors, |key| own.contains(key) && !retired.contains(key));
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
        stopping.into_iter().for_each(Stopping::end);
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
                "{retired} keys had left before this export, and this file does not bring them back to this data folder."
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

    /// The record's keys, if all are development keys. Others have keystores somewhere, which would not be retired, and in a
    /// shared record they may be any signer's.
    fn keys_without_keystores(
        &self,
        record: &Record,
        network: &Network,
        keystores: &Path,
    ) -> Result<Vec<PublicKeyBytes>> {
        let keys = Vec::from_iter(record.export().data.iter().map(|it| it.pubkey));
        let registry = network.open_registry().ok();
        let index = |key: &PublicKeyBytes| registry.as_ref()?.index_of(&key.decode().ok()?);
        let interop = |index: u32| PublicKeyBytes::from(SecretKey::interop(index).public_key());
        // For those that the network file does not list.
        let first = LazyCell::new(|| HashSet::<_>::from_iter((0..keys.len() as u32).map(interop)));
        let is_development = |key| index(key).map_or_else(|| first.contains(key), |it| *key == interop(it.0));
        let otherwise = match record.is_shared() {
            true => {
                format!("there is nothing to export: remove that folder and {}", self.data_dir().display())
            }
            false => "add --new-keystores, and see to it yourself that no copy of them signs".into(),
        };
        ensure!(
            keys.iter().all(is_development),
            "{} holds no keystore, so an export could not tell which keys to retire; give the signer's --keystores, or name \
             its --interop-keys. If its keystores are gone, {otherwise}",
            keystores.display()
        );
        Ok(keys)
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
}
