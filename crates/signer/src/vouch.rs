//! An operator's word that a running signer's record is current.
//!
//! After a start, a signer votes only from a source that no forgotten vote can exceed (see `horizon.rs`). A chain that
//! is not justifying never offers one, and needs its validators most. The operator may then vouch for the record, which
//! alone decides what would surround.
//!
//! A vouch is given to the running signer, and lives only in its memory. A flag could be left in a unit file, and
//! would then vouch for a restored backup too. It travels as a file in the record's folder, so it needs no port, and
//! whoever can give it could change the record anyway.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::service::Mailbox;
use crate::{RecordError, Scheme, Signer, record_dir};

const REQUEST_FILE: &str = "vouch";
const ANSWER_FILE: &str = "vouch-answer";
const LOOK_EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(5);

/// How many of a signer's keys a vouch covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouched {
    /// Keys of which the record holds a vote, or for which it was begun before they could have voted.
    pub covered: u64,
    /// The others. For them the disk is empty, and nobody can vouch for that.
    pub without_votes: u64,
}

impl<S: Scheme> Signer<S> {
    /// Takes the operator's word that the record holds the latest vote of each key that it now has.
    pub fn vouch(&mut self) -> Result<Vouched, RecordError> {
        self.load()?;
        let held = self.keyring.ids();
        self.vouched = &held & self.record.vouchable();
        Ok(Vouched { covered: self.vouched.len(), without_votes: held.len() - self.vouched.len() })
    }
}

/// Vouches to the signer that runs on `data_dir`, and waits for its answer.
pub fn give(data_dir: &Path) -> Result<Vouched> {
    let [request, answer] = [REQUEST_FILE, ANSWER_FILE].map(|name| record_dir(data_dir).join(name));
    let asked = remove(&answer).and_then(|_| fs::write(&request, ""));
    asked.with_context(|| format!("cannot write {}; give the signer's --data-dir", request.display()))?;
    let began = Instant::now();
    while began.elapsed() < TIMEOUT {
        if let Some(vouched) = fs::read(&answer).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()) {
            remove(&answer)?;
            return Ok(vouched);
        }
        std::thread::sleep(LOOK_EVERY / 10);
    }
    if !remove(&request)? {
        bail!(
            "the signer on {} has taken the vouch and not answered, so it may be in force until that signer stops; \
             see its log, and check that its disk works",
            data_dir.display()
        );
    }
    bail!(
        "no signer answers on {}; start it first, let it open its keystores, and check that its disk works",
        data_dir.display()
    )
}

/// Where a running signer looks for a vouch.
pub(crate) struct Inbox(PathBuf);

impl Inbox {
    /// Call it with the folder locked. A vouch that is there already was meant for another life.
    pub(crate) fn open(data_dir: &Path) -> Result<Self> {
        let request = record_dir(data_dir).join(REQUEST_FILE);
        if request.exists() {
            remove(&request)
                .with_context(|| format!("cannot remove {}; do so by hand", request.display()))?;
        }
        Ok(Inbox(request))
    }

    /// Never returns.
    pub(crate) async fn serve(self, signer: Mailbox) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let (request, signer) = (self.0.clone(), signer.clone());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || take(&request, &signer)).await {
                warn!(error = format!("{error:#}"), "cannot take a vouch");
            }
        }
    }
}

fn take(request: &Path, signer: &Mailbox) -> Result<()> {
    if request.exists() && remove(request)? {
        let vouched = signer.call(Signer::vouch)??;
        let Vouched { covered, without_votes } = vouched;
        warn!(
            covered,
            without_votes, "the operator vouches that the record is current, until this signer stops"
        );
        fs::write(request.with_file_name(ANSWER_FILE), serde_json::to_vec(&vouched)?)?;
    }
    Ok(())
}

/// Returns whether it was there.
fn remove(file: &Path) -> std::io::Result<bool> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        outcome => outcome.map(|()| true),
    }
}
