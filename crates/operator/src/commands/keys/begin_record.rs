//! `sealcast keys begin-record`: notes in a signing record that keys have not voted yet, so that it can be vouched for.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use chain::Network;
use signer::{CLOCK_MARGIN, InteropKeys};
use types::PublicKeyBytes;

use super::history::{latest_time, stated_keys};
use super::shared_record::SharedFlags;

#[derive(clap::Args)]
pub(super) struct Args {
    /// The folder of keystores [default: keystores, unless there are --interop-keys]
    #[arg(long, value_name = "DIR")]
    keystores: Option<PathBuf>,
    /// Development keys, such as 0-99,250
    #[arg(long, value_name = "INDICES")]
    interop_keys: Option<InteropKeys>,
    /// The network file
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    network: PathBuf,
    /// The data folder of the node or signer that will have these keys
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_dir: PathBuf,
    /// After genesis, a node that follows the chain and can say which keys are not active yet
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:5052")]
    node: String,
    /// A file with the bearer token that the node wants for writes, which it needs beside a beacon chain
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The certificates to trust for an https node, in place of the machine's
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    #[command(flatten)]
    shared: SharedFlags,
}

pub(super) fn run(args: Args) -> Result<()> {
    let (spec, keys) = (Network::load(&args.network)?.spec, args.keys()?);
    let clock = || latest_time(&args.data_dir);
    let new = if spec.slot_at(clock() + CLOCK_MARGIN).is_none() {
        keys.clone()
    } else {
        let token = args.token_file.as_deref().map(signer::read_token).transpose()?;
        let asking =
            signer::remote::not_yet_active(&args.node, token, args.ca_file.as_deref(), &spec, &keys, clock);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // Not its address, which may hold a password.
        runtime.block_on(asking).context(
            "genesis has passed, so a record is begun only for keys that a node shows not to be active yet, \
             and the --node cannot tell",
        )?
    };
    ensure!(
        !new.is_empty(),
        "these keys have been activated, so they may have voted and it is too late to begin their record; \
         bring their history with `sealcast keys import-history`, or wait for the chain to justify"
    );
    args.shared.open(&args.data_dir, args.folder().as_deref(), &spec)?.begin(&new)?;
    let place = match args.shared.is_given() {
        true => "the shared record; sign with them only with that --shared-record".into(),
        false => format!(
            "{}; sign with them only from that --data-dir",
            std::path::absolute(&args.data_dir)?.display()
        ),
    };
    println!("began the record of {} keys in {place}", new.len());
    if new.len() < keys.len() {
        println!("left out {} keys that have been activated", keys.len() - new.len());
    }
    Ok(())
}

impl Args {
    fn folder(&self) -> Option<PathBuf> {
        self.keystores.clone().or(self.interop_keys.is_none().then(|| "keystores".into()))
    }

    fn keys(&self) -> Result<Vec<PublicKeyBytes>> {
        let interop = self.interop_keys.iter().flat_map(|keys| keys.keys(None));
        let mut keys = Vec::from_iter(interop.map(|key| PublicKeyBytes::from(key.public())));
        if let Some(folder) = self.folder() {
            keys.extend(stated_keys(&folder)?);
        }
        ensure!(!keys.is_empty(), "found no keystore; give the signer's --keystores");
        Ok(keys)
    }
}
