//! How a command reaches the signer that runs on a data folder: by a file in the record's folder, and one for the answer.
//! That needs no port, and whoever can write there could change the record anyway.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::fs::{AtFlags, Mode, OFlags, openat, renameat, statat, unlinkat};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::beat::{BEAT, next_beat};
use crate::record_dir;

/// For the signer to take a request, and again for its answer.
const TIMEOUT: Duration = Duration::from_secs(5);

/// The two files of one kind of request.
pub(crate) struct DropBox {
    data_dir: PathBuf,
    request: PathBuf,
    answer: PathBuf,
}

impl DropBox {
    pub(crate) fn at(data_dir: &Path, name: &str) -> Self {
        let [request, answer] = [name, &format!("{name}-answer")].map(|it| record_dir(data_dir).join(it));
        Self { data_dir: data_dir.into(), request, answer }
    }

    /// For the signer, with the folder locked. A request that is there already was meant for another life.
    pub(crate) fn emptied(self) -> Result<Self> {
        if self.request.exists() {
            remove(&self.request)
                .with_context(|| format!("cannot remove {}; do so by hand", self.request.display()))?;
        }
        Ok(self)
    }

    /// Waits for an answer, which may take `longer` than usual. None if the signer took the request and gave none.
    pub(crate) fn ask<T: DeserializeOwned>(&self, content: &[u8], longer: Duration) -> Result<Option<T>> {
        let cannot = || format!("cannot write {}; give the signer's --data-dir", self.request.display());
        let folder = Folder::open(&record_dir(&self.data_dir)).with_context(cannot)?;
        let [request, answer] =
            [&self.request, &self.answer].map(|it| Path::new(it.file_name().unwrap_or_default()));
        folder.remove(answer).and_then(|_| folder.write(request, content)).with_context(cannot)?;
        let (began, mut is_taken) = (Instant::now(), false);
        while began.elapsed() < if is_taken { 2 * TIMEOUT + longer } else { TIMEOUT } {
            is_taken |= !folder.has(request);
            // It stays, for another command that may be waiting too.
            if let Some(answer) = folder.read(answer).ok().and_then(|it| serde_json::from_slice(&it).ok()) {
                return Ok(Some(answer));
            }
            std::thread::sleep(BEAT / 10);
        }
        if is_taken || !folder.remove(request)? {
            return Ok(None);
        }
        bail!(
            "no signer answers on {}; start it first, let it open its keystores, and check that its disk works, \
             and that it runs this release",
            self.data_dir.display()
        )
    }

    /// Waits for a request, and removes it.
    pub(crate) async fn next(&self) -> Vec<u8> {
        loop {
            next_beat(BEAT).await;
            let request = self.request.clone();
            let take = move || {
                let content = fs::read(&request);
                let is_there =
                    !content.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotFound) && request.exists();
                io::Result::Ok((is_there && remove(&request)?).then(|| content.unwrap_or_default()))
            };
            match spawn_blocking(take).await {
                Ok(Ok(Some(content))) => return content,
                Ok(Err(error)) => warn!(%error, file = %self.request.display(), "cannot take a request"),
                _ => {}
            }
        }
    }

    pub(crate) async fn answer(&self, answer: &impl Serialize) -> Result<()> {
        let (file, json) = (self.answer.clone(), serde_json::to_vec(answer)?);
        Ok(spawn_blocking(move || fs::write(file, json)).await??)
    }
}

/// The signer's folder, for a command. That may run as root, while the signer's user can put links anywhere in its data folder.
struct Folder(File);

impl Folder {
    /// Follows no link to another user's folder, unless we or root have made it.
    fn open(path: &Path) -> io::Result<Self> {
        let step = |from: &File, name: &Path, flags| {
            io::Result::Ok(File::from(openat(
                from,
                name,
                OFlags::PATH | OFlags::CLOEXEC | flags,
                Mode::empty(),
            )?))
        };
        let (mut folder, mut linkers) = (File::open("/")?, Vec::new());
        for name in std::path::absolute(path)?.iter().map(Path::new) {
            let mut next = step(&folder, name, OFlags::NOFOLLOW)?;
            if let Some(link) = Some(next.metadata()?).filter(Metadata::is_symlink) {
                linkers.push(link.uid());
                next = step(&folder, name, OFlags::empty())?;
            }
            folder = next;
        }
        let trusted = [0, rustix::process::geteuid().as_raw(), folder.metadata()?.uid()];
        match linkers.iter().all(|it| trusted.contains(it)) {
            true => Ok(Folder(folder)),
            false => Err(io::Error::other("one user's link leads from there to another's folder")),
        }
    }

    /// Whatever had the name is not opened. The signer can read it, whatever our umask.
    fn write(&self, name: &Path, content: &[u8]) -> io::Result<()> {
        let (draft, flags) = (name.with_extension("draft"), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL);
        self.remove(&draft)?;
        let mut file =
            File::from(openat(&self.0, &draft, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o644))?);
        // Some file systems have no permissions.
        let _ = file.set_permissions(Permissions::from_mode(0o644));
        file.write_all(content)?;
        Ok(renameat(&self.0, draft, &self.0, name)?)
    }

    fn read(&self, name: &Path) -> io::Result<Vec<u8>> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        io::read_to_string(File::from(openat(&self.0, name, flags, Mode::empty())?)).map(Into::into)
    }

    fn has(&self, name: &Path) -> bool {
        statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW).is_ok()
    }

    fn remove(&self, name: &Path) -> io::Result<bool> {
        was_there(unlinkat(&self.0, name, AtFlags::empty()).map_err(Into::into))
    }
}

fn remove(file: &Path) -> io::Result<bool> {
    was_there(fs::remove_file(file))
}

fn was_there(removal: io::Result<()>) -> io::Result<bool> {
    match removal {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_not_written_through_a_link() {
        let folder = tempfile::tempdir().unwrap();
        let (drop_box, other) = (DropBox::at(folder.path(), "request"), folder.path().join("other"));
        fs::create_dir_all(record_dir(folder.path())).unwrap();
        fs::write(&other, "kept").unwrap();
        std::os::unix::fs::symlink(&other, drop_box.request.with_extension("draft")).unwrap();
        let error = drop_box.ask::<()>(b"lost", Duration::ZERO).unwrap_err();
        assert_eq!(fs::read_to_string(other).unwrap(), "kept");
        assert!(error.to_string().contains("no signer answers"), "{error:#}");
    }

    #[test]
    fn another_users_link_in_place_of_the_folder_is_not_followed() {
        let folder = tempfile::tempdir().unwrap();
        let (link, ours) = (record_dir(folder.path()), folder.path().join("request-answer"));
        fs::write(&ours, "kept").unwrap();
        std::os::unix::fs::symlink(".", &link).unwrap();
        assert!(Folder::open(&link).unwrap().has(Path::new("request-answer")));
        if std::os::unix::fs::lchown(&link, Some(54321), None).is_err() {
            return println!("SKIPPED: only root can give a link away");
        }
        let error = DropBox::at(folder.path(), "request").ask::<()>(b"", Duration::ZERO).unwrap_err();
        assert!(ours.exists() && format!("{error:#}").contains("link"), "{error:#}");
    }
}
