//! How a command reaches the signer that runs on a data folder: by a file in the record's folder, and one for the answer.
//! That needs no port, and whoever can write there could change the record anyway.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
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
        let (request, draft) = (&self.request, self.request.with_extension("draft"));
        let asked = remove(&self.answer)
            .and_then(|_| write_anew(&draft, content))
            .and_then(|()| fs::rename(&draft, request));
        asked.with_context(|| format!("cannot write {}; give the signer's --data-dir", request.display()))?;
        let (began, mut is_taken) = (Instant::now(), false);
        while began.elapsed() < if is_taken { 2 * TIMEOUT + longer } else { TIMEOUT } {
            is_taken |= !request.exists();
            // It stays, for another command that may be waiting too.
            if let Some(answer) = fs::read(&self.answer).ok().and_then(|it| serde_json::from_slice(&it).ok())
            {
                return Ok(Some(answer));
            }
            std::thread::sleep(BEAT / 10);
        }
        if is_taken || !remove(request)? {
            return Ok(None);
        }
        bail!(
            "no signer answers on {}; start it first, let it open its keystores, and check that its disk works",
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
                std::io::Result::Ok((is_there && remove(&request)?).then(|| content.unwrap_or_default()))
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

/// Whatever had the name is not opened. The command may run as root, in a folder that the signer's user can write.
fn write_anew(file: &Path, content: &[u8]) -> std::io::Result<()> {
    remove(file)?;
    File::create_new(file)?.write_all(content)
}

/// Returns whether it was there.
fn remove(file: &Path) -> std::io::Result<bool> {
    match fs::remove_file(file) {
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
}
