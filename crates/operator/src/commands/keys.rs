//! `sealcast keys`: keystores, deposits and signing history. No secret is ever a flag or printed.

mod begin_record;
mod export;
mod folder;
mod history;
mod import;
mod shared_record;
mod state_home;
mod unfinished;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use bls::SecretKey;
use chain::{Deposit, Network};
use signer::InteropKeys;
use signer::keys::{keystores_in, unlock};
use signer::keystore::{Keystore, Stretch};
use signer::vouch::{Unchecked, Vouched};

use self::folder::Folder;
use self::history::{History, nothing_to_vouch_for};
use self::import::import;
use self::shared_record::SharedFlags;
use super::files::write_new;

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
    /// Send sealed batches beside a beacon chain too. A batched vote misses the next block unless one of its committee's aggregators is on Sealcast
    // Off by default: `signer::Settings::batches` says why, and when to turn it on.
    #[arg(long)]
    batches: bool,
    /// Development keys to vote with, whose secrets everyone knows, such as 0-99,250
    #[arg(long, value_name = "INDICES")]
    interop_keys: Option<InteropKeys>,
    #[command(flatten)]
    shared: SharedFlags,
}

impl Source {
    pub(super) fn apply_to(self, settings: &mut signer::Settings) -> Result<()> {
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
        settings.shared_record = self.shared.over(std::mem::take(&mut settings.shared_record));
        // Before the settings are printed, since an address may hold a password.
        settings.shared_record.check().map(drop)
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
        /// Keystores, folders with keystores at any depth, Lighthouse's validator_definitions.yml, or Prysm's wallet
        #[arg(required = true)]
        from: Vec<PathBuf>,
        #[command(flatten)]
        folder: Folder,
        /// A file with their present password, or a folder of their passwords, unless those lie where their client keeps them. They are then encrypted again under ours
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
    /// Write a stopped signer's history as EIP-3076, and its seals beside that as NAME.seals.json
    ///
    /// The disk may be an old one, so the history covers all that the keys could have signed until now, by this
    /// machine's clock. The keys then sign no more here until they are imported again
    ExportHistory {
        #[command(flatten)]
        history: History,
        #[command(flatten)]
        flags: export::Flags,
    },
    /// Add an EIP-3076 file to a stopped signer's record, with NAME.seals.json if that is beside it, and keep it with the keys
    ImportHistory {
        #[command(flatten)]
        history: History,
        /// The signer's keystores [default: keystores, if that exists]
        #[arg(long, value_name = "DIR")]
        keystores: Option<PathBuf>,
    },
    /// Begin a stopped signer's record before genesis, or before its keys are activated, so that it can be vouched for
    /// even if they have yet to vote
    BeginRecord(begin_record::Args),
    /// Have a running signer's validators state their home, which makes their votes faster. It shows who runs them
    StateHome(state_home::Args),
    /// Tell a node that reaches no roster peer that this machine's clock is right, so that its signers vote. This lasts
    /// until the machine reboots. If the clock is behind, as after a restore, THE KEYS CAN BE SLASHED
    ConfirmTime {
        /// The node's data folder
        #[arg(long, value_name = "DIR", default_value = "data")]
        data_dir: PathBuf,
    },
    /// Tell a running signer that its disk is current, so that it votes on a chain that is not justifying. This lasts
    /// until it stops. If the disk was restored, or the keys have since signed elsewhere, THEY CAN BE SLASHED
    Vouch {
        /// The data folder of the node or signer
        #[arg(long, value_name = "DIR", default_value = "data")]
        data_dir: PathBuf,
        /// Vouch even if no node can check some epochs for lost votes, as beside a beacon node that has pruned them
        // Off by default. It keeps a slow or pruned beacon node from silencing a true vouch for good; that was not
        // measured. It is off because a restored disk's lost vote may be in just those epochs. Give it if the disk was
        // surely never restored. See `journal/bugs/901-a-vouch-read-no-old-block.md`.
        #[arg(long)]
        allow_unchecked: bool,
    },
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::New { folder, count, kdf } => {
            let passwords = folder.passwords()?;
            let lock = |_: &u32| {
                let password = passwords.for_a_new_key();
                (Keystore::encrypt(&SecretKey::random(), &password, kdf), password)
            };
            folder.add(&Vec::from_iter(0..count), lock)?;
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
        Action::ExportHistory { history, flags } => history.export(&flags)?,
        Action::BeginRecord(args) => begin_record::run(args)?,
        Action::StateHome(args) => state_home::run(args)?,
        Action::ConfirmTime { data_dir } => confirm_time(&data_dir)?,
        Action::Vouch { data_dir, allow_unchecked } => {
            vouch(&data_dir, if allow_unchecked { Unchecked::Allow } else { Unchecked::Refuse })?
        }
        Action::ImportHistory { history, keystores } => history.import(keystores.as_deref())?,
    }
    Ok(ExitCode::SUCCESS)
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

fn confirm_time(data_dir: &Path) -> Result<()> {
    let taker = match super::data_dir::ensure_is_a_nodes(data_dir) {
        Ok(()) => "the node on",
        // A remote signer takes only its nodes' word, and those may be gone for good.
        Err(_) if export::needs_the_time(data_dir) => "only an export from",
        Err(error) => return Err(error),
    };
    node::known_time::confirm(data_dir, node::Clock::default().unix_time())?;
    println!(
        "{taker} {} takes this machine's clock to be right now",
        std::path::absolute(data_dir)?.display()
    );
    Ok(())
}

fn vouch(data_dir: &Path, unchecked: Unchecked) -> Result<()> {
    let Vouched { covered, without_votes } = signer::vouch::give(data_dir, unchecked)?;
    ensure!(covered > 0, nothing_to_vouch_for(data_dir));
    println!("vouched for {covered} keys, until this signer stops");
    if without_votes > 0 {
        println!("the record holds no vote of {without_votes} more, which wait for the chain to justify");
    }
    Ok(())
}
