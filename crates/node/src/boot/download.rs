//! Takes one file from one boot node, which may be dead, slow or lying.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use chain::disk::{folder_of, make_folder, sync_given_file};
use reqwest::StatusCode;
use tokio::sync::watch;
use tokio::time::timeout;
use tracing::info;
use types::Hash256;

use super::address::{BootAddress, BootFile};

/// A boot node is left after this long without a byte, or below the least rate.
const PATIENCE: Duration = Duration::from_secs(10);
const REPORT_EVERY: Duration = Duration::from_secs(2);

/// Why a boot node did not bring us to the end. None of them quotes it.
#[derive(Debug, thiserror::Error)]
pub(super) enum Setback {
    /// It may do better later.
    #[error("{0}")]
    Unavailable(String),
    /// It is not the node, or has not the network, that was named.
    #[error("{0}")]
    Mistaken(&'static str),
    #[error("what it sent as `{0}` does not match the boot hash")]
    Lied(BootFile),
    /// No other boot node would help.
    #[error(transparent)]
    Ours(#[from] anyhow::Error),
}

/// One try at one boot node.
pub(super) struct Source<'a> {
    pub(super) client: &'a reqwest::Client,
    pub(super) address: &'a BootAddress,
    pub(super) boot_hash: Hash256,
    pub(super) least_bytes_per_second: u64,
    pub(super) progress: &'a watch::Sender<String>,
}

impl Source<'_> {
    /// Reads a file of at most `limit` bytes, and has `checked` make something of it.
    ///
    /// It goes on from what earlier tries at this boot node have left in `draft`, since a crowded one ends each try early.
    pub(super) async fn read<T>(
        &self,
        file: BootFile,
        limit: u64,
        draft: &mut Vec<u8>,
        checked: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<T, Setback> {
        loop {
            if let Some(whole) = checked(draft) {
                return Ok(whole);
            }
            let from = draft.len() as u64;
            match self
                .copy(file, from, limit, |piece| Ok(draft.write_all(piece)?))
                .await
                .map(|_| checked(draft))
            {
                Ok(Some(whole)) => return Ok(whole),
                Ok(None) | Err(Setback::Lied(_)) => *draft = Vec::new(),
                Err(setback) => return Err(setback),
            }
            // What was there already may be for another boot hash.
            if from == 0 {
                return Err(Setback::Lied(file));
            }
        }
    }

    /// Saves a file of `length` bytes, which gets its name only if it `is_right`. It goes on where an earlier try ended.
    ///
    /// Each boot node has a draft of its own, so that none can spoil another's work, or be blamed for it.
    pub(super) async fn save(
        &self,
        file: BootFile,
        length: u64,
        path: &Path,
        is_right: impl Fn(&Path) -> bool,
    ) -> Result<(), Setback> {
        let cannot_write = || format!("cannot write {}", path.display());
        let drafts = path.with_added_extension("drafts");
        let draft_path = drafts.join(self.address.peer_id().to_string());
        let open = || File::options().append(true).create(true).open(&draft_path);
        let mut draft = make_folder(&drafts).and_then(|()| open()).with_context(cannot_write)?;
        loop {
            let from = draft.metadata().with_context(cannot_write)?.len().min(length);
            draft.set_len(from).with_context(cannot_write)?;
            if from < length
                && self
                    .copy(file, from, length, |piece| draft.write_all(piece).with_context(cannot_write))
                    .await?
                    < length
            {
                return Err(Setback::Unavailable(format!("it sent only a part of `{file}`")));
            }
            if is_right(&draft_path) {
                return Ok(publish(&draft, draft_path, path).with_context(cannot_write)?);
            }
            draft.set_len(0).with_context(cannot_write)?;
            // What was there already may be from before a power cut, or for another boot hash.
            if from == 0 {
                return Err(Setback::Lied(file));
            }
        }
    }

    /// Hands a file's bytes to `keep`, beginning at `from`. Gives the place at which they ended.
    async fn copy(
        &self,
        file: BootFile,
        from: u64,
        limit: u64,
        mut keep: impl FnMut(&[u8]) -> anyhow::Result<()>,
    ) -> Result<u64, Setback> {
        let mut reply =
            patiently(self.client.get(self.address.url(self.boot_hash, file, from)).send()).await?;
        match reply.status() {
            StatusCode::OK => {}
            StatusCode::NOT_FOUND => return Err(Setback::Mistaken("it does not know the boot hash")),
            StatusCode::MISDIRECTED_REQUEST => {
                return Err(Setback::Mistaken("the node at that address has another peer id"));
            }
            status => return Err(Setback::Unavailable(format!("it answered {status}"))),
        }
        let total = reply.content_length().map_or(limit, |rest| from.saturating_add(rest).min(limit));
        let (mut at, mut reported, mut judged) = (from, Instant::now(), (Instant::now(), from));
        if from > 0 {
            info!(%file, from, "going on with an earlier download");
        }
        while let Some(piece) = patiently(reply.chunk()).await? {
            at += piece.len() as u64;
            if at > limit {
                return Err(Setback::Lied(file));
            }
            keep(&piece)?;
            if reported.elapsed() >= REPORT_EVERY {
                reported = Instant::now();
                let [done, of] = [at, total].map(|bytes| bytes as f64 / 1e6);
                let progress =
                    format!("downloading `{file}`: {:.0}%, {done:.1} of {of:.1} MB", 100.0 * done / of);
                info!(from = %self.address, "{progress}");
                self.progress.send_replace(progress);
            }
            if judged.0.elapsed() >= PATIENCE && at < total {
                let rate = (at - judged.1) / judged.0.elapsed().as_secs();
                if rate < self.least_bytes_per_second {
                    return Err(Setback::Unavailable(format!("it sends only {rate} bytes a second")));
                }
                judged = (Instant::now(), at);
            }
        }
        Ok(at)
    }
}

async fn patiently<T>(step: impl Future<Output = reqwest::Result<T>>) -> Result<T, Setback> {
    let outcome = timeout(PATIENCE, step).await;
    let outcome =
        outcome.map_err(|_| Setback::Unavailable(format!("it has sent nothing for {PATIENCE:?}")))?;
    outcome.map_err(|error| {
        let what = if error.is_connect() { "it cannot be reached over TCP" } else { "its reply broke off" };
        Setback::Unavailable(format!("{what}: {}", anyhow::Error::from(error).root_cause()))
    })
}

fn publish(draft: &File, draft_path: PathBuf, path: &Path) -> io::Result<()> {
    draft.sync_all()?;
    fs::rename(&draft_path, path)?;
    fs::remove_dir_all(folder_of(&draft_path))?;
    sync_given_file(path)
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::extract::RawQuery;
    use futures::{StreamExt, stream};
    use tokio::net::TcpListener;

    use super::*;

    const TEXT: &[u8] = b"0123456789";

    /// Sends four bytes, and breaks off if there are more.
    async fn crowded(RawQuery(query): RawQuery) -> Body {
        let rest = &TEXT[query.unwrap()["from=".len()..].parse().unwrap()..];
        let end = stream::iter((rest.len() > 4).then_some(())).then(async |()| {
            tokio::time::sleep(Duration::from_millis(50)).await;
            Err(io::Error::other("turned out"))
        });
        Body::from_stream(stream::iter([Ok(&rest[..rest.len().min(4)])]).chain(end))
    }

    #[tokio::test]
    async fn a_file_that_is_read_into_memory_goes_on_where_a_try_ended() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        let server = https::Server { listener, tls: None, places: 8 };
        tokio::spawn(server.serve(|_| false, axum::Router::new().fallback(crowded)));
        let address =
            format!("/ip4/127.0.0.1/udp/{port}/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA");
        let source = Source {
            client: &https::plain_client().build().unwrap(),
            address: &address.parse().unwrap(),
            boot_hash: Hash256::ZERO,
            least_bytes_per_second: 0,
            progress: &watch::Sender::default(),
        };
        for earlier in ["", "of another"] {
            let (mut draft, mut tries) = (earlier.as_bytes().to_vec(), 0..10);
            let is_whole = |bytes: &[u8]| (bytes == TEXT).then_some(());
            while let Err(setback) = source.read(BootFile::Network, 10, &mut draft, is_whole).await {
                assert!(matches!(setback, Setback::Unavailable(_)) && tries.next().is_some(), "{setback}");
            }
        }
    }
}
