//! `sealcast keys`: keystores, deposits and signing history. No secret is ever a flag or printed.

use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use bls::SecretKey;
use chain::{Deposit, Network};
use serde::Serialize;
use serde::de::DeserializeOwned;
use signer::interchange::{Interchange, SealInterchange};
use signer::keys::{KeystoresLock, keystores_in, read_keystore, unlock};
use signer::keystore::{Keystore, Password, Stretch};
use signer::vouch::Vouched;
use signer::{InteropKeys, RECORD_FILE, Record, record_dir};
use types::{PublicKeyBytes, Spec};

use super::files::refuse_to_replace;

/// The flags that give `node` and `signer` their keys.
#[derive(clap::Args)]
pub(super) struct Source {
    /// A folder of EIP-2335 keystores to vote with, from `sealcast keys`
    #[arg(long, value_name = "DIR")]
    keystores: Option<PathBuf>,
    /// A file with the keystores' password, or a folder with a file `0xPUBLIC_KEY` for each
    #[arg(long, value_name = "PATH")]
    password_file: Option<PathBuf>,
    /// Keep no second, encrypted copy of the keys in the data folder. Each keystore then adds up to a second to a start
    // Off by default. It keeps the secrets in one place only, a gain that was not measured. It is off because 1,000
    // keystores then take 430 s to open, and not 0.9 to 1.5 s (measured). Turn it on if no second copy of a key may
    // exist, and the keys are few. See `journal/keys.md`.
    #[arg(long)]
    no_key_cache: bool,
    /// Sign with a key only once it has not been seen voting elsewhere for this many whole epochs [default: 0]
    // Off by default: `signer::Settings::watch_epochs` says why, and when to turn it on.
    #[arg(long, value_name = "N")]
    watch_epochs: Option<u64>,
    /// Serve the standard Keymanager API here, on loopback, to add and remove keys while running
    // Off by default: `signer::Settings::keymanager_api` says why, and when to turn it on.
    #[arg(long, value_name = "IP:PORT")]
    keymanager_api: Option<SocketAddr>,
    /// A file with the bearer token that the Keymanager API needs
    #[arg(long, value_name = "FILE")]
    keymanager_token_file: Option<PathBuf>,
    /// Serve the Remote Signing API here, on loopback, for a validator client that proposes these keys' blocks
    // Off by default: `signer::Settings::signing_api` says why, and when to turn it on.
    #[arg(long, value_name = "IP:PORT")]
    signing_api: Option<SocketAddr>,
    /// Let that API sign voluntary exits, which cannot be undone
    // Off by default: `signer::Settings::sign_exits` says why, and when to turn it on.
    #[arg(long)]
    sign_exits: bool,
    /// Send sealed batches beside a beacon chain too. A batched vote is lost unless one of its committee's aggregators is on Sealcast
    // Off by default: `signer::Settings::batches` says why, and when to turn it on.
    #[arg(long)]
    batches: bool,
    /// Development keys to vote with, whose secrets everyone knows, such as 0-99,250
    #[arg(long, value_name = "INDICES")]
    interop_keys: Option<InteropKeys>,
}

impl Source {
    pub(super) fn apply_to(self, settings: &mut signer::Settings) {
        settings.keystores = self.keystores.or(settings.keystores.take());
        settings.password_file = self.password_file.or(settings.password_file.take());
        settings.key_cache &= !self.no_key_cache;
        settings.watch_epochs = self.watch_epochs.unwrap_or(settings.watch_epochs);
        settings.keymanager_api = self.keymanager_api.or(settings.keymanager_api);
        settings.keymanager_token_file = self.keymanager_token_file.or(settings.keymanager_token_file.take());
        settings.signing_api = self.signing_api.or(settings.signing_api);
        settings.sign_exits |= self.sign_exits;
        settings.batches = self.batches.then_some(true).or(settings.batches);
        if let Some(keys) = self.interop_keys {
            settings.interop_keys = keys;
        }
    }
}

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make new random keys. Their keystores are the only copy, so back them up
    New {
        #[command(flatten)]
        folder: Folder,
        /// How many
        #[arg(long, default_value_t = 1)]
        count: u32,
        /// How the password is stretched: scrypt, or pbkdf2, which is quicker to open and to attack
        #[arg(long, default_value_t)]
        kdf: Stretch,
    },
    /// Check EIP-2335 keystores made elsewhere, and copy them in
    Import {
        /// Keystores, or folders of them
        #[arg(required = true)]
        from: Vec<PathBuf>,
        #[command(flatten)]
        folder: Folder,
        /// Their present password, if it is another. They are then encrypted again under ours
        #[arg(long, value_name = "PATH")]
        old_password_file: Option<PathBuf>,
    },
    /// List the public keys in a folder. It needs no password
    List {
        /// The folder of keystores
        #[arg(long, value_name = "DIR", default_value = "keystores")]
        keystores: PathBuf,
        /// Also show each key's validator index in this network file
        #[arg(long, value_name = "FILE")]
        network: Option<PathBuf>,
    },
    /// Write the public keys with their proofs of possession, which a chain needs to register them
    Deposits {
        /// Where to write them, such as deposits.json
        file: PathBuf,
        #[command(flatten)]
        folder: Folder,
    },
    /// Write a stopped signer's history as EIP-3076, and its seals beside that as NAME.seals.json. The disk may be an
    /// old one, so the history covers all that the keys could have signed until now, by this machine's clock
    ExportHistory {
        #[command(flatten)]
        history: History,
        /// The signer's keystores. They are covered even if the record does not know them
        #[arg(long, value_name = "DIR", default_value = "keystores")]
        keystores: PathBuf,
        /// Vouch that the disk is current, so that the keys can go on voting on a chain that is not justifying
        // Off by default. Keys that move then go on voting on a chain that is not justifying; that gain was not
        // measured. It is off because a vouch for an old disk risks slashing, and only the operator can know. Give it
        // on such a chain, if this disk was never restored or rolled back. See `journal/beside-a-beacon-node.md`.
        #[arg(long)]
        vouch: bool,
    },
    /// Add an EIP-3076 file to a stopped signer's record, with NAME.seals.json if that is beside it
    ImportHistory(History),
    /// Tell a running signer that its disk is current, so that it votes on a chain that is not justifying. This lasts
    /// until it stops. If the disk was restored, or the keys have since signed elsewhere, THEY CAN BE SLASHED
    Vouch {
        /// The data folder of the node or signer
        #[arg(long, value_name = "DIR", default_value = "data")]
        data_dir: PathBuf,
    },
}

#[derive(clap::Args)]
struct Folder {
    /// The folder of keystores
    #[arg(long, value_name = "DIR", default_value = "keystores")]
    keystores: PathBuf,
    /// A file with their password
    #[arg(long, value_name = "FILE")]
    password_file: PathBuf,
}

#[derive(clap::Args)]
struct History {
    /// The EIP-3076 file, such as history.json
    file: PathBuf,
    /// The network file
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    network: PathBuf,
    /// The data folder of the node or signer [default: data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::New { folder, count, kdf } => {
            let password = folder.password()?;
            for _ in 0..count {
                let secret = SecretKey::random();
                folder.add(secret.public_key().into(), &Keystore::encrypt(&secret, &password, kdf))?;
            }
        }
        Action::Import { from, folder, old_password_file } => {
            import(&from, &folder, old_password_file.as_deref())?
        }
        Action::List { keystores, network } => list(&keystores, network.as_deref())?,
        Action::Deposits { file, folder } => {
            let keys = unlock(&keystores_in(&folder.keystores)?, &folder.password_file)?;
            write_new(&file, &keys.iter().map(|key| Deposit::new(key.secret())).collect::<Vec<_>>())?;
            println!("wrote {} deposits to {}", keys.len(), file.display());
        }
        Action::ExportHistory { history, keystores, vouch } => history.export(&keystores, vouch)?,
        Action::Vouch { data_dir } => vouch(&data_dir)?,
        Action::ImportHistory(history) => history.import()?,
    }
    Ok(ExitCode::SUCCESS)
}

impl Folder {
    /// The password for new keystores, which must be that of the ones already there.
    fn password(&self) -> Result<Password> {
        let file = self.password_file.display();
        let password = Password::read(&self.password_file)
            .with_context(|| format!("cannot read password file {file}"))?;
        ensure!(!password.is_empty(), "password file {file} is empty; write a password in it");
        // One of them may be damaged, and each try takes a second.
        let held = self.held()?;
        if let Some((path, first)) = held.first()
            && let Err(error) = first.decrypt(&password)
            && !held.iter().skip(1).take(2).any(|(_, other)| other.decrypt(&password).is_ok())
        {
            bail!(
                "{file} does not open {}: {error}; if that keystore is damaged, move it away",
                path.display()
            );
        }
        // It may have been written a moment ago, and keystores that outlast it are lost.
        chain::disk::sync_given_file(&self.password_file)
            .with_context(|| format!("cannot sync password file {file}"))?;
        Ok(password)
    }

    fn held(&self) -> Result<Vec<(PathBuf, Keystore)>> {
        Ok(if self.keystores.exists() { keystores_in(&self.keystores)? } else { Vec::new() })
    }

    fn add(&self, public: PublicKeyBytes, keystore: &Keystore) -> Result<()> {
        let made = chain::disk::make_private_folder(&self.keystores);
        made.with_context(|| format!("cannot make folder {}", self.keystores.display()))?;
        write_new(&self.keystores.join(format!("{public}.json")), keystore)?;
        println!("{public}");
        Ok(())
    }
}

fn import(from: &[PathBuf], folder: &Folder, old_passwords: Option<&Path>) -> Result<()> {
    let password = folder.password()?;
    let mut keystores = Vec::new();
    for path in from {
        if path.is_dir() {
            keystores.extend(keystores_in(path)?);
        } else {
            keystores.push((path.clone(), read_keystore(path)?));
        }
    }
    ensure!(!keystores.is_empty(), "found no .json keystore to import");
    // All are opened before any is copied, so that a bad one changes nothing.
    let keys = unlock(&keystores, old_passwords.unwrap_or(&folder.password_file))?;
    let (held, mut imported) = (folder.held()?, Vec::new());
    for (key, (_, keystore)) in keys.iter().zip(keystores) {
        let public = key.public().into();
        let mut is_there = imported.contains(&public);
        for (path, old) in held.iter().filter(|(_, old)| old.public_key() == Some(public)) {
            if imported.contains(&public) || old.decrypt(&password).is_ok() {
                is_there = true;
            } else {
                set_aside(path)?;
            }
        }
        if is_there {
            println!("{public} is there already");
        } else if old_passwords.is_some() || keystore.public_key().is_none() {
            folder.add(public, &Keystore::encrypt(key.secret(), &password, Stretch::default()))?;
        } else {
            folder.add(public, &keystore)?;
        }
        imported.push(public);
    }
    eprintln!(
        "If these keys have signed before, stop that signer and run `sealcast keys import-history` with the new one's --data-dir."
    );
    Ok(())
}

/// Keeps a keystore that does not open under a name that no signer reads. It may only have another password.
fn set_aside(path: &Path) -> Result<()> {
    let kept = path.with_added_extension("unopened");
    refuse_to_replace(&kept)?;
    let moved =
        fs::rename(path, &kept).and_then(|()| fs::File::open(chain::disk::folder_of(path))?.sync_all());
    moved.with_context(|| format!("cannot move {} away", path.display()))?;
    eprintln!("{} does not open with this password, and is now {}.", path.display(), kept.display());
    Ok(())
}

fn list(dir: &Path, network: Option<&Path>) -> Result<()> {
    let registry = network.map(|path| Network::load(path)?.open_registry()).transpose()?;
    for (path, keystore) in keystores_in(dir)? {
        let Some(public) = keystore.public_key() else {
            println!("{} states no public key", path.display());
            continue;
        };
        match registry.as_ref().map(|registry| registry.index_of(&public.decode().ok()?)) {
            None => println!("{public}"),
            Some(Some(validator)) => println!("{public} validator {validator}"),
            Some(None) => println!("{public} not in the network file"),
        }
    }
    Ok(())
}

fn vouch(data_dir: &Path) -> Result<()> {
    let Vouched { covered, without_votes } = signer::vouch::give(data_dir)?;
    ensure!(covered > 0, nothing_to_vouch_for(data_dir));
    println!("vouched for {covered} keys, until this signer stops");
    if without_votes > 0 {
        println!("the record holds no vote of {without_votes} more, which wait for the chain to justify");
    }
    Ok(())
}

fn nothing_to_vouch_for(data_dir: &Path) -> String {
    if let Some(damaged) = signer::damaged_records(&record_dir(data_dir)).next() {
        return format!(
            "{} shows that the record may have lost votes, so it cannot be vouched for; wait for the chain to \
             justify. Only if every key has voted here since that file was made, move the file away and try again",
            damaged.display()
        );
    }
    format!(
        "the record in {} holds no vote of these keys, and an empty disk cannot be vouched for; \
         wait for the chain to justify, or bring their current history with `sealcast keys import-history`",
        data_dir.display()
    )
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

    fn record(&self) -> Result<(Record, Spec)> {
        let spec = Network::load(&self.network)?.spec;
        Ok((Record::open(&record_dir(self.data_dir()), spec.genesis_validators_root)?, spec))
    }

    fn export(&self, keystores: &Path, is_vouched: bool) -> Result<()> {
        if !self.has_record() {
            bail!("{} holds no signing record; give the signer's --data-dir", self.data_dir().display());
        }
        let (mut record, spec) = self.record()?;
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
        record.include(&held);
        ensure!(!is_vouched || record.can_be_vouched_for(), nothing_to_vouch_for(self.data_dir()));
        let history = record.export_at(&spec, SystemTime::UNIX_EPOCH.elapsed()?, is_vouched);
        ensure!(!history.data.is_empty(), "the record knows no key; give the signer's --keystores");
        write_new(&self.file, &history)?;
        write_new(&self.seals_file(), &record.export_seals())?;
        let (file, seals) = (self.file.display(), self.seals_file());
        println!("wrote the history of {} keys to {file} and {}", history.data.len(), seals.display());
        let others = history.data.len() - HashSet::<&PublicKeyBytes>::from_iter(&held).len();
        if others > 0 {
            eprintln!(
                "{others} of them have no keystore in {}, and are covered until now too. If they run elsewhere by now, \
                 an import of this file there bars them for this epoch, and on a chain that is not justifying until it \
                 does. Take a key's entry out only if it has signed nothing here since its history last went there.",
                keystores.display()
            );
        }
        Ok(())
    }

    fn import(&self) -> Result<()> {
        let history: Interchange = read(&self.file, "an EIP-3076 interchange file")?;
        let read_seals = || read::<SealInterchange>(&self.seals_file(), "a file of seals");
        let seals = self.seals_file().exists().then(read_seals).transpose()?;
        // A record that no signer reads protects nothing.
        let is_new = !self.has_record();
        ensure!(
            !is_new || self.data_dir.is_some() || Path::new("keystores").is_dir(),
            "there is no signing record in ./data, and no ./keystores for a new one; give the signer's --data-dir"
        );
        let imported = self.record()?.0.import(&history, seals.as_ref());
        imported.with_context(|| format!("cannot import {}", self.file.display()))?;
        println!(
            "imported the history of {} keys, {} seals, into {} record in {}; it protects only a signer with that --data-dir",
            history.data.len(),
            if seals.is_some() { "with" } else { "without" },
            if is_new { "a new" } else { "the" },
            std::path::absolute(self.data_dir())?.display()
        );
        Ok(())
    }
}

fn read<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let json = text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_str(&json).with_context(|| format!("{} is not {what}", path.display()))
}

/// Writes a file that only its owner can read: whole, durably, and never over another.
fn write_new(path: &Path, content: &impl Serialize) -> Result<()> {
    refuse_to_replace(path)?;
    let dir = path.parent().filter(|dir| *dir != Path::new("")).unwrap_or(Path::new("."));
    let write = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(&serde_json::to_vec_pretty(content)?)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        Ok(fs::File::open(dir)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
