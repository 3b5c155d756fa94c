//! The folder of keystores that a command adds to.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use signer::keys::{Additions, Passwords, keystores_in, stretch_each};
use signer::keystore::{Keystore, Password};
use types::PublicKeyBytes;

use crate::commands::files::write_new;

#[derive(clap::Args)]
pub(super) struct Folder {
    /// The folder of keystores
    #[arg(long, value_name = "DIR", default_value = "keystores")]
    pub(super) keystores: PathBuf,
    /// A file with their password, or a folder with a file `0xPUBLIC_KEY` for each
    #[arg(long, value_name = "PATH")]
    pub(super) password_file: PathBuf,
    /// Whether there was no keystore to check the password against.
    #[arg(skip)]
    was_empty: OnceLock<bool>,
}

impl Folder {
    /// The passwords for new keystores.
    pub(super) fn passwords(&self) -> Result<Passwords> {
        Ok(match self.password_file.is_dir() {
            true => self.password_folder()?,
            false => Passwords::Shared(self.password()?),
        })
    }

    /// The folder in which a signer will look for each key's own password: the one that was given, or the one that
    /// holds the given file, if that is the own password of a key that is here or was deleted.
    pub(super) fn own_passwords(&self) -> Result<Option<Passwords>> {
        let given = &self.password_file;
        if given.is_dir() {
            return Ok(Some(Passwords::Folder(given.clone())));
        }
        let owner = given.file_stem().and_then(|stem| serde_json::from_value(stem.to_str()?.into()).ok());
        let Some::<PublicKeyBytes>(owner) = owner else { return Ok(None) };
        let is_ours = given.extension().is_some_and(|it| it.to_string_lossy().starts_with("deleted"))
            || self.held()?.iter().any(|(_, it)| it.public_key() == Some(owner));
        Ok(is_ours.then(|| Passwords::Folder(chain::disk::folder_of(given).into())))
    }

    /// It must be the folder of the keystores already there, or no start could open both those and the new ones.
    fn password_folder(&self) -> Result<Passwords> {
        let (passwords, held) = (Passwords::at(&self.password_file)?, self.held()?);
        let mut keys = held.iter().filter_map(|(_, it)| it.public_key());
        ensure!(
            held.is_empty() || keys.any(|key| passwords.has_had(&key)),
            "{} holds no password of the keystores in {}; give their signer's --password-file",
            self.password_file.display(),
            self.keystores.display()
        );
        Ok(passwords)
    }

    /// The one for all, which must be that of the keystores already there.
    fn password(&self) -> Result<Password> {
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
        self.was_empty.get_or_init(|| held.is_empty());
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

    /// Adds the keystore that `lock` makes of each item. Its password goes first, or a crash would stop the next start.
    pub(super) fn add<T: Sync>(
        &self,
        items: &[T],
        lock: impl Fn(&T) -> (Keystore, Password) + Sync,
    ) -> Result<()> {
        let made = chain::disk::make_private_folder(&self.keystores);
        made.with_context(|| format!("cannot make folder {}", self.keystores.display()))?;
        let (own_passwords, mut additions) = (self.own_passwords()?, Additions::default());
        for (nth, (keystore, password)) in stretch_each(items, lock).enumerate() {
            let public = keystore.public_key().expect("only keystores that state their key are kept");
            own_passwords.iter().try_for_each(|it| it.keep(&public, &password))?;
            let path = self.keystores.join(format!("{public}.json"));
            additions.undelete(&self.keystores, &keystore, || write_new(&path, &keystore))?;
            if nth == 0 && self.was_empty.get() == Some(&true) {
                self.yield_to_another_password(&path, &password)?;
            }
            println!("{public}");
        }
        Ok(())
    }

    /// Takes back our `first` keystore, if another command has begun the folder meanwhile. The later of two sees the other.
    fn yield_to_another_password(&self, first: &Path, password: &Password) -> Result<()> {
        if let Some((path, other)) = self.held()?.iter().find(|(path, _)| path != first)
            && let Err(error) = other.decrypt(password)
        {
            std::fs::remove_file(first).and_then(|()| chain::disk::sync_folder(&self.keystores))?;
            bail!(
                "another command has just added {}: {error}; a folder's keystores need one password",
                path.display()
            );
        }
        Ok(())
    }
}
