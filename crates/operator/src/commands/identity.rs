//! `sealcast identity`: a node's key, and the name that the roster knows it by.

use std::path::PathBuf;
use std::process::ExitCode;

use node::identity::{self, Identity};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make an identity file, and print its peer id for the roster
    New {
        /// Where to write it; an existing file is never replaced
        file: PathBuf,
    },
    /// Print an identity file's peer id
    Show {
        /// The identity file
        file: PathBuf,
    },
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let identity = match args.action {
        Action::New { file } => {
            let identity = Identity::generate();
            identity::save(&identity, &file)?;
            identity
        }
        Action::Show { file } => identity::load(&file)?,
    };
    println!("{}", identity::peer_id(&identity));
    Ok(ExitCode::SUCCESS)
}
