//! A newcomer's start: it learns the boot hash, and tries its boot nodes in turn until it has all files.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use chain::Network;
use reqwest::redirect::Policy;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{info, warn};
use types::Hash256;

use super::download::{Setback, Source};
use super::files;
use crate::{Config, api};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Asked of a boot node in the first round, and half as much in each later one. So one that dawdles cannot hold a
/// newcomer, and a slow line still gets there.
const LEAST_BYTES_PER_SECOND: u64 = 128 << 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(15);
const WAITING: &str =
    "waiting for the boot hash: have the chain POST it to /sealcast/v1/chain/boot, or give --boot-hash";

/// Returns once the node has the files that it starts from. One that has them already does not wait for a boot node.
pub(crate) async fn join(config: &Config) -> Result<()> {
    if config.boot.is_empty() {
        return Ok(());
    }
    let own = config.network.exists().then(|| Network::load(&config.network)).transpose()?;
    let boot_hash = config.boot_hash.or_else(|| own.as_ref().map(Network::digest));
    let complete = own.as_ref().filter(|own| own.registry.keys.exists());
    if complete
        .is_some_and(|own| files::missing_log(config, own).is_none() || boot_hash == Some(own.digest()))
    {
        return Ok(());
    }
    ensure!(
        boot_hash.is_some() || config.api.chain_token_file.is_some(),
        "nothing vouches for what a boot node sends: give --boot-hash, as the network's keepers publish it, or \
         --chain-token-file, so that your chain's client can post it"
    );
    let (boot_hash, progress) = (watch::Sender::new(boot_hash), watch::Sender::new(WAITING.into()));
    let api = api::Server::bind_without_feed(&config.api, config.uplink_mbit_s).await?;
    let newcomer = Newcomer { config, own: own.as_ref(), can_start: complete.is_some(), progress };
    let outcome = tokio::select! {
        biased;
        outcome = newcomer.fetch(boot_hash.subscribe()) => outcome,
        () = api.serve_while_booting(boot_hash.clone(), newcomer.progress.subscribe()) => bail!("the API has stopped"),
    };
    match outcome {
        Err(error) if newcomer.can_start => {
            warn!(
                error = format!("{error:#}"),
                "starting without the chain's changes; the chain must send them all"
            );
            Ok(())
        }
        outcome => outcome,
    }
}

struct Newcomer<'a> {
    config: &'a Config,
    /// Its network file, if it has one.
    own: Option<&'a Network>,
    /// Whether it lacks only what the chain can send too.
    can_start: bool,
    progress: watch::Sender<String>,
}

impl Newcomer<'_> {
    async fn fetch(&self, mut told: watch::Receiver<Option<Hash256>>) -> Result<()> {
        let client =
            https::plain_client().redirect(Policy::none()).connect_timeout(CONNECT_TIMEOUT).build()?;
        let (mut liars, mut round) = (Vec::new(), 0);
        let mut drafts = vec![files::Drafts::default(); self.config.boot.len()];
        loop {
            let Some(boot_hash) = self.config.boot_hash.or(*told.borrow_and_update()) else {
                info!("{WAITING}");
                told.changed().await?;
                continue;
            };
            let (mut problems, mut is_hopeless) = (Vec::new(), true);
            for (address, drafts) in self.config.boot.iter().zip(&mut drafts) {
                if liars.contains(&address) {
                    problems.push(format!("{address}: it has lied"));
                    continue;
                }
                self.progress.send_replace(format!("asking {address}"));
                let least_bytes_per_second = LEAST_BYTES_PER_SECOND.unbounded_shr(round);
                let source = Source {
                    client: &client,
                    address,
                    boot_hash,
                    least_bytes_per_second,
                    progress: &self.progress,
                };
                let Err(setback) = files::fetch(&source, self.config, self.own, drafts).await else {
                    info!(from = %address, %boot_hash, "the network's files are here, and match the boot hash");
                    return Ok(());
                };
                match setback {
                    Setback::Ours(error) => return Err(error),
                    Setback::Lied(_) => liars.push(address),
                    // A chain's latest hash may be ahead of the boot node.
                    Setback::Mistaken(_) => {
                        is_hopeless &= self.config.boot_hash.is_some() || self.own.is_some()
                    }
                    Setback::Unavailable(_) => is_hopeless = false,
                }
                warn!(boot_node = %address, problem = %setback, "a boot node failed");
                problems.push(format!("{address}: {setback}"));
            }
            let failure =
                format!("no boot node gave the files of boot hash {boot_hash}. {}", problems.join(". "));
            ensure!(!is_hopeless && !self.can_start, "{failure}. Check the hash, or give another --boot");
            self.progress.send_replace(failure);
            round += 1;
            sleep(LONGEST_PAUSE.min(Duration::from_secs(round.into()))).await;
        }
    }
}
