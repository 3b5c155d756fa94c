//! Which files a newcomer lacks, and how each is checked. None that exists is ever replaced.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use chain::external::ExternalFeed;
use chain::{KeyTable, Manifest, Network};
use sha2::{Digest, Sha256};
use tracing::warn;
use types::{FeedKind, Hash256};

use super::address::BootFile;
use super::download::{Setback, Source};
use crate::Config;

const MANIFEST_LIMIT: u64 = 1 << 10;
/// Holds a million validators, of whom no two neighbours have the same operator or stake.
const NETWORK_LIMIT: u64 = 64 << 20;

/// Where the chain's changes belong, if the node is fed over HTTP and has none.
pub(super) fn missing_log(config: &Config, network: &Network) -> Option<PathBuf> {
    let is_fed = network.spec.feed == FeedKind::External && config.api.chain_token_file.is_some();
    Some(ExternalFeed::log_path(network, &config.chain_dir())).filter(|path| is_fed && !path.exists())
}

/// The files may be newer than the hash in a service's settings, so this is no reason not to start.
pub(crate) fn warn_of_other_files(config: &Config, network: &Network, feed: Option<&ExternalFeed>) {
    let is_known = |hash| feed.map_or_else(|| network.digest() == hash, |feed| feed.manifest(hash).is_some());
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
) -> Result<(), Setback> {
    let is_wanted = |manifest: &Manifest| manifest.hash() == source.boot_hash;
    let parse = |json: Vec<u8>| serde_json::from_slice(&json).ok().filter(is_wanted);
    let manifest = source.read(BootFile::Manifest, MANIFEST_LIMIT, parse).await?;
    let network = match own {
        Some(own) if own.digest() == manifest.network => own.clone(),
        Some(_) => return Err(in_the_way(&config.network)),
        None => fetch_network(source, manifest.network, &config.network).await?,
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
    if let Some((changes, path)) = manifest.changes.zip(missing_log(config, &network)) {
        let is_the_log = |path: &Path| File::open(path).is_ok_and(|file| has_hash(file, changes.sha256));
        source.save(BootFile::Changes, changes.bytes, &path, is_the_log).await?;
    }
    if own.is_none() {
        network.save(&config.network).context("cannot save what the boot node gave")?;
    }
    Ok(())
}

async fn fetch_network(source: &Source<'_>, digest: Hash256, path: &Path) -> Result<Network, Setback> {
    let checked = |text: Vec<u8>| String::from_utf8(text).ok().filter(|it| has_hash(it.as_bytes(), digest));
    let text = source.read(BootFile::Network, NETWORK_LIMIT, checked).await?;
    let unusable =
        |problem| anyhow!("the boot hash is of a network file that this release cannot use: {problem}");
    let mut network = Network::parse(&text).map_err(unusable)?;
    network.registry.keys = path.with_extension("keys");
    if network.registry.keys == path {
        return Err(anyhow!("{} is the key table's name; end --network in .toml", path.display()).into());
    }
    Ok(network)
}

fn has_hash(mut bytes: impl io::Read, sha256: Hash256) -> bool {
    let mut hash = Sha256::new();
    io::copy(&mut bytes, &mut hash).is_ok() && hash.finalize()[..] == sha256[..]
}

fn in_the_way(path: &Path) -> Setback {
    anyhow!(
        "{} is not the one that the boot hash stands for; move it away, or set another --network",
        path.display()
    )
    .into()
}
