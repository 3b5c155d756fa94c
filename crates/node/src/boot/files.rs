//! Which files a newcomer lacks, and how each is checked. Nothing that it has is ever lost.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use chain::external::ExternalFeed;
use chain::{KeyTable, LogPrefix, Manifest, Network};
use sha2::{Digest, Sha256};
use tracing::warn;
use types::{FeedKind, Hash256};

use super::address::BootFile;
use super::download::{Setback, Source};
use crate::Config;

const MANIFEST_LIMIT: u64 = 1 << 10;
/// Holds a million validators, of whom no two neighbours have the same operator or stake.
const NETWORK_LIMIT: u64 = 64 << 20;

/// What one boot node has sent of the files that are read into memory.
#[derive(Clone, Default)]
pub(super) struct Drafts {
    manifest: Vec<u8>,
    network: Vec<u8>,
}

/// Where the chain's changes belong, if the node is fed over HTTP.
fn log_path(config: &Config, network: &Network) -> Option<PathBuf> {
    let is_fed = network.spec.feed == FeedKind::External && config.api.chain_token_file.is_some();
    Some(ExternalFeed::log_path(network, &config.chain_dir())).filter(|_| is_fed)
}

/// The same, if it has none.
pub(super) fn missing_log(config: &Config, network: &Network) -> Option<PathBuf> {
    log_path(config, network).filter(|path| !path.exists())
}

/// The files may be newer than the hash in a service's settings, so this is no reason not to start.
pub(crate) fn warn_of_other_files(config: &Config, network: &Network, feed: Option<&ExternalFeed>) {
    let is_known =
        |hash| feed.map_or_else(|| network.digest() == hash, |feed| !matches!(feed.manifest(hash), Ok(None)));
    if let Some(boot_hash) = config.boot_hash.filter(|hash| !is_known(*hash)) {
        warn!(
            %boot_hash,
            network = %config.network.display(),
            "the node runs on the files that it had, which are not those of the boot hash; to boot anew, move the network file away"
        );
    }
}

/// Fetches what is missing. The network file comes last, so a node that has one has all the rest.
pub(super) async fn fetch(
    source: &Source<'_>,
    config: &Config,
    own: Option<&Network>,
    drafts: &mut Drafts,
) -> Result<(), Setback> {
    let is_wanted = |manifest: &Manifest| manifest.hash() == source.boot_hash;
    let parse = |json: &[u8]| serde_json::from_slice(json).ok().filter(is_wanted);
    let manifest = source.read(BootFile::Manifest, MANIFEST_LIMIT, &mut drafts.manifest, parse).await?;
    let network = match own {
        Some(own) if own.digest() == manifest.network => own.clone(),
        Some(_) => return Err(in_the_way(&config.network)),
        None => fetch_network(source, manifest.network, &config.network, &mut drafts.network).await?,
    };
    let is_its_table = |path: &Path| {
        let mut network = network.clone();
        network.registry.keys = path.into();
        network.open_registry().is_ok()
    };
    let (table, length) = (&network.registry.keys, KeyTable::file_length(network.registry.validators));
    if !table.exists() {
        source.save(BootFile::Keys, length, table, is_its_table).await?;
    } else if !is_its_table(table) {
        return Err(in_the_way(table));
    }
    if let Some((changes, path)) = manifest.changes.zip(log_path(config, &network)) {
        fetch_log(source, changes, &path).await?;
    }
    if own.is_none() {
        network.save(&config.network).context("cannot save what the boot node gave")?;
    }
    Ok(())
}

/// A log that is here may be longer than the one wanted. If it is only the start of that, it is completed.
async fn fetch_log(source: &Source<'_>, wanted: LogPrefix, path: &Path) -> Result<(), Setback> {
    let is_the_log = |path: &Path| begins_with(path, wanted);
    if !path.exists() {
        return source.save(BootFile::Changes, wanted.bytes, path, is_the_log).await;
    }
    let failed = || format!("cannot check or complete {}", path.display());
    let (own, folder) = (prefix_of(path, wanted.bytes).with_context(failed)?, path.with_file_name(""));
    if own == wanted {
        return Ok(());
    }
    if own.bytes < wanted.bytes {
        let whole = path.with_extension("whole");
        if !is_the_log(&whole) {
            source.save(BootFile::Changes, wanted.bytes, &whole, is_the_log).await?;
        }
        if begins_with(&whole, own) {
            fs::rename(&whole, path).and_then(|()| File::open(&folder)?.sync_all()).with_context(failed)?;
            return Ok(());
        }
        fs::remove_file(&whole).with_context(failed)?;
    }
    let folder = folder.display();
    Err(anyhow!("{folder} has other changes of the chain than the boot hash stands for; move it away").into())
}

/// A file's first bytes, up to `most`.
fn prefix_of(path: &Path, most: u64) -> io::Result<LogPrefix> {
    let mut hash = Sha256::new();
    let bytes = io::copy(&mut File::open(path)?.take(most), &mut hash)?;
    Ok(LogPrefix { bytes, sha256: Hash256::new(hash.finalize().into()) })
}

fn begins_with(path: &Path, prefix: LogPrefix) -> bool {
    prefix_of(path, prefix.bytes).is_ok_and(|it| it == prefix)
}

async fn fetch_network(
    source: &Source<'_>,
    digest: Hash256,
    path: &Path,
    draft: &mut Vec<u8>,
) -> Result<Network, Setback> {
    let checked = |text: &[u8]| {
        str::from_utf8(text).ok().filter(|it| Sha256::digest(it)[..] == digest[..]).map(String::from)
    };
    let text = source.read(BootFile::Network, NETWORK_LIMIT, draft, checked).await?;
    let unusable =
        |problem| anyhow!("the boot hash is of a network file that this release cannot use: {problem}");
    let mut network = Network::parse(&text).map_err(unusable)?;
    network.registry.keys = path.with_extension("keys");
    if network.registry.keys == path {
        return Err(anyhow!("{} is the key table's name; end --network in .toml", path.display()).into());
    }
    Ok(network)
}

fn in_the_way(path: &Path) -> Setback {
    anyhow!(
        "{} is not the one that the boot hash stands for; move it away, or set another --network",
        path.display()
    )
    .into()
}
