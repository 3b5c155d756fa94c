//! What an operator sets for a signer, whether it runs inside a node or apart.

mod folders;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::{FeedKind, Spec};

pub use self::folders::record_dir;
use crate::worker::Routine;
use crate::{ANNOUNCE_UP_TO, InteropKeys, Options, SharedRecord};

/// The `[signer]` table of a settings file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A folder of EIP-2335 keystores.
    pub keystores: Option<PathBuf>,
    /// A file with their password, or a folder with a file `0x<public key>` for each.
    pub password_file: Option<PathBuf>,
    /// Whether to keep a second, encrypted copy of the keys in the data folder, with which a start takes a second.
    pub key_cache: bool,
    /// For how many whole epochs a key must not be seen voting elsewhere before it signs here.
    // Off (0) by default. It keeps a key from signing while a copy of it votes elsewhere; how often that saves one
    // was not measured. It is off because every start and import then loses those epochs' votes. Turn it on when keys
    // come from a signer that may still run. See `journal/keys.md`, and `journal/bugs/01-did-not-vote.md` for what it
    // can miss.
    pub watch_epochs: u64,
    /// Where to serve the standard Keymanager API, on loopback.
    // Off by default. With it keys come and go without a restart: beside 20,000 keys, every slot had all its votes
    // meanwhile (measured). It is off because it needs a port and a token, whose holder can delete keys. Turn it on
    // if keys change while the signer runs. See `journal/keys.md`.
    pub keymanager_api: Option<SocketAddr>,
    /// A file with the bearer token that it needs.
    pub keymanager_token_file: Option<PathBuf>,
    /// Where to serve the Remote Signing API, for a validator client that proposes these keys' blocks.
    // Off by default. With it these keys propose blocks too, under one record: 75 of 75 slots had a block, where a
    // trial without it had 13 of 33 empty (measured). It is off because it has no token, so any program on the
    // machine could have a block signed. Turn it on beside a beacon chain, with a validator client. See
    // `journal/blocks.md`.
    pub signing_api: Option<SocketAddr>,
    /// Whether that API signs voluntary exits.
    // Off by default. It lets a validator client exit these keys, and gains nothing that could be measured. It is off
    // because an exit cannot be undone, and that API has no token. Turn it on only for as long as an exit takes. No
    // journal entry is about it; `journal/blocks.md` is about the API.
    pub sign_exits: bool,
    /// Development keys, whose secrets everyone knows.
    pub interop_keys: InteropKeys,
    /// Whether to seal and batch, or to send only singles. If unset it does, except beside a beacon chain. That takes
    /// no batches, so there a batched vote misses the next block unless one of its committee's aggregators is on
    /// Sealcast.
    // Off by default beside a beacon chain only. A batch stands for many singles; what that saves there was not
    // measured. It is off because a batched vote cannot be handed over: with 3% of validators on Sealcast and no
    // hand-over, 151 of 256 votes reached blocks (measured). Turn it on once most validators are on Sealcast. See
    // `journal/beside-a-chain.md`.
    pub batches: Option<bool>,
    /// The fewest votes that are sent as a batch.
    // At 5, nodes with a few keys in each committee take a fifth to two fifths less CPU (simulated). It is 2 because
    // singles are signed and checked when time is shortest: on a fifth of a core, a burst at one-third slot missed four
    // times as often. Raise it where nodes have a third of a core or more. See `journal/smallest-batch.md`.
    pub min_batch: usize,
    /// The largest batch whose membership is sent at the slot's start, so that mergers can check it before the
    /// votes come. If one member of such a batch does not vote, the others go as singles. With 0, none is sent.
    pub announce_up_to: usize,
    /// The etcd cluster that holds the signing record, for several signers of the same keys at once.
    // Off by default. With it, a signer that dies or is upgraded costs no vote (measured). It is off because it needs
    // three more servers, and adds a few milliseconds to a vote. Turn it on to run a second signer. See
    // `journal/shared-record.md`.
    #[serde(skip_serializing_if = "SharedRecord::is_unset")]
    pub shared_record: SharedRecord,
}

impl Default for Settings {
    fn default() -> Self {
        Settings {
            keystores: None,
            password_file: None,
            key_cache: true,
            watch_epochs: 0,
            keymanager_api: None,
            keymanager_token_file: None,
            signing_api: None,
            sign_exits: false,
            interop_keys: InteropKeys::default(),
            batches: None,
            min_batch: 2,
            announce_up_to: ANNOUNCE_UP_TO,
            shared_record: SharedRecord::default(),
        }
    }
}

/// Reads a node's or a signer's settings file. Those of its `paths` that are relative start at the file's folder.
pub fn read_settings<T: DeserializeOwned>(
    file: &Path,
    paths: fn(&mut T) -> Vec<&mut PathBuf>,
) -> anyhow::Result<T> {
    let what = || format!("settings file {}", file.display());
    let text = text::read(file).with_context(what)?;
    let mut settings = chain::from_toml(&text).map_err(anyhow::Error::msg).with_context(what)?;
    let folder = file.parent().unwrap_or(Path::new(""));
    paths(&mut settings).into_iter().for_each(|path| *path = folder.join(&path));
    Ok(settings)
}

/// Reads a file that holds a bearer token.
pub fn read_token(path: &Path) -> anyhow::Result<String> {
    let text = text::read(path).with_context(|| format!("API token file {}", path.display()))?;
    let token = text.trim();
    ensure!(
        !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "API token file {} must hold one word of ASCII; `openssl rand -hex 32` makes a good one",
        path.display()
    );
    Ok(token.into())
}

/// Takes the port that `flag` names. Needs a Tokio runtime.
pub(crate) fn listen_on(address: SocketAddr, flag: &str) -> anyhow::Result<tokio::net::TcpListener> {
    let bind = || {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        tokio::net::TcpListener::from_std(listener)
    };
    bind().with_context(|| format!("cannot listen on {address}; set another with {flag}"))
}

impl Settings {
    /// Whether it names any keys, or a way to get some.
    pub fn has_keys(&self) -> bool {
        self.keystores.is_some() || self.keymanager_api.is_some() || !self.interop_keys.is_empty()
    }

    /// Fails if no signer can start with them, whatever its files hold.
    pub fn check(&self) -> anyhow::Result<()> {
        self.shared_record.check()?;
        if let Some(address) = self.keymanager_api {
            ensure!(
                self.keystores.is_some(),
                "--keymanager-api needs --keystores, a folder to keep the keys in"
            );
            ensure!(self.keymanager_token_file.is_some(), "--keymanager-api needs --keymanager-token-file");
            ensure!(
                address.ip().to_canonical().is_loopback(),
                "--keymanager-api {address} would take keys and their passwords from other machines in plain HTTP; \
                 give 127.0.0.1:{}, and reach it through a tunnel or a proxy with TLS",
                address.port()
            );
        } else {
            ensure!(self.keymanager_token_file.is_none(), "--keymanager-token-file needs --keymanager-api");
        }
        if let Some(address) = self.signing_api {
            ensure!(
                address.ip().is_loopback(),
                "--signing-api {address} would let other machines sign blocks with no password; \
                 give 127.0.0.1:{}, and reach it through a tunnel",
                address.port()
            );
        } else {
            ensure!(!self.sign_exits, "--sign-exits needs --signing-api");
        }
        Ok(())
    }

    /// The settings that are paths.
    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let own =
            self.keystores.iter_mut().chain(&mut self.password_file).chain(&mut self.keymanager_token_file);
        own.chain(self.shared_record.paths())
    }

    /// The options for a signer on the machine's clocks.
    pub fn options(&self) -> Options {
        Options { min_batch: self.min_batch, announce_up_to: self.announce_up_to, ..Options::default() }
    }

    /// The steps of a signer that votes for the head.
    pub fn routine(&self, spec: &Spec) -> Routine {
        let is_beside_chain = spec.feed == FeedKind::Beacon;
        let batches = self.batches.unwrap_or(!is_beside_chain);
        if batches && is_beside_chain {
            tracing::warn!(
                "batching is on: a batched vote reaches the next block only through an aggregator on Sealcast; \
                 switch it off unless most of the chain's validators are"
            );
        }
        Routine { batches, script: None }
    }
}
