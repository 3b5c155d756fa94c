//! `sealcast keys state-home`: a running signer's validators say where they vote from.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Error, Result};
use chain::stated::{Home, Unsigned};
use node::identity;
use signer::stating::Signed;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("home").required(true).multiple(true)))]
pub(super) struct Args {
    /// The data folder of the node or signer that has the keys. It must be running
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_dir: PathBuf,
    /// The identity file of their node. While that is on the roster, its row is their home
    #[arg(long, value_name = "FILE", group = "home")]
    identity: Option<PathBuf>,
    /// Otherwise it is a row of this one of the roster's regions; "" for any row
    #[arg(long, group = "home")]
    region: Option<String>,
    /// Take back what they have stated, so that their homes go by index again
    #[arg(long, group = "home", conflicts_with_all = ["identity", "region"])]
    withdraw: bool,
    /// The sequence number that it must exceed, if a statement was refused as no newer
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(..u64::MAX))]
    after: Option<u64>,
}

pub(super) fn run(args: Args) -> Result<()> {
    let identity = args.identity.as_deref().map(identity::load).transpose()?;
    let home = Home {
        node: identity.as_ref().map(|it| it.public().to_bytes().into()),
        region: args.region.filter(|it| !it.is_empty()),
    };
    // By the clock, so that no counter has to be kept, or moved with the keys.
    let seq = args.after.map_or(0, |last| last + 1).max(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
    let unsigned = Unsigned { seq, home: (!args.withdraw).then_some(home) };
    let Signed { statements, left_out } = signer::stating::ask(&args.data_dir, &unsigned)?;
    for statement in &statements {
        let signed = identity.as_ref().map_or(Ok(statement.clone()), |it| statement.with_consent(it));
        println!("{}", signed.map_err(Error::msg)?);
    }
    let count: u64 = statements.iter().map(|it| it.validators().len()).sum();
    eprintln!(
        "Signed by {count} validators. Give it to the network file's keeper, or to your chain. Once published, it shows \
         for good that they have one operator."
    );
    if left_out > 0 {
        eprintln!("{left_out} keys do not vote here, and are left out; run this again if they come to.");
    }
    Ok(())
}
