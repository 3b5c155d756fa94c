//! The folder of keystores that a command adds to.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use signer::keys::{keystores_in, stretch_each};
use signer::keystore::{Keystore, Password};

use crate::commands::files::write_new;

#[derive(clap::Args)]
pub(super) struct Folder {
    /// The folder of keystores
    #[arg(long, value_name = "DIR", default_value = "keystores")]
    pub(super) keystores: PathBuf,
    /// A file with their password
    #[arg(long, value_name = "FILE")]
    pub(super) password_file: PathBuf,
}

impl Folder {
    /// The password for new keystores, which must be that of the ones already there.
    pub(super) fn password(&self) -> Result<Password> {
        let file = self.password_file.display();
        let password = Password::read(&self.password_file)
            .with_context(|| format!("cannot read password file {file}"))?;
        ensure!(!password.is_empty(), "password file {file} is empty; write a password in it");
        if password.has_outer_spaces() {
            eprintln!(
                "The password in {file} begins or ends with a space, and the keystores open only with that space."
            );
        }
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

    pub(super) fn held(&self) -> Result<Vec<(PathBuf, Keystore)>> {
        Ok(if self.keystores.exists() { keystores_in(&self.keystores)? } else { Vec::new() })
    }

    /// Adds the keystore that `lock` makes of each item.
    pub(super) fn add<T: Sync>(&self, items: &[T], lock: impl Fn(&T) -> Keystore + Sync) -> Result<()> {
        let made = chain::disk::make_private_folder(&self.keystores);
        made.with_context(|| format!("cannot make folder {}", self.keystores.display()))?;
        for keystore in stretch_each(items, lock) {
            let public = keystore.public_key().expect("only keystores that state their key are kept");
            write_new(&self.keystores.join(format!("{public}.json")), &keystore)?;
            println!("{public}");
        }
        Ok(())
    }
}
