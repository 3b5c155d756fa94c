//! Signs a [stated home](chain::stated) with all of a running signer's validators, when its operator asks.
//!
//! The signer makes the signing root itself, in a domain of its own. So whatever is asked, the signature is no vote, seal,
//! membership or block, and needs no record. No node can ask for one.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use chain::stated::{Statement, Unsigned};
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::Signer;
use crate::drop_box::DropBox;
use crate::service::Mailbox;

const REQUEST_FILE: &str = "state-home";

/// What a signer has signed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Signed {
    /// One, unless it has too many validators for that.
    pub statements: Vec<Statement>,
    /// Its keys that are in none, since they are no validators yet, are still being watched for, or have left.
    pub left_out: usize,
}

impl Signer {
    /// It costs one signature for each statement.
    pub fn state_home(&self, unsigned: &Unsigned) -> Result<Signed, String> {
        let keyring = &self.keyring;
        let stays = |it: &_| keyring.id(*it).is_some_and(|key| self.record.may_sign(key).is_ok());
        let mut keys = Vec::from_iter(keyring.validators().filter(stays).map(|it| (it, keyring.secret(it))));
        if keys.is_empty() {
            return Err(
                "none of its keys is known to be a validator yet, or all have left; try again once it votes"
                    .into(),
            );
        }
        keys.sort_unstable_by_key(|(validator, _)| *validator);
        let statements = keys.chunks(Statement::MOST_VALIDATORS).map(|some| unsigned.sign(&self.spec, some));
        let held = keyring.public_keys().count() + keyring.watched.borrow().len();
        Ok(Signed {
            statements: statements.collect::<Result<_, _>>()?,
            left_out: held.saturating_sub(keys.len()),
        })
    }
}

/// Has the signer that runs on `data_dir` sign this.
pub fn ask(data_dir: &Path, unsigned: &Unsigned) -> Result<Signed> {
    let (signer, request) = (data_dir.display(), serde_json::to_vec(unsigned)?);
    let answer: Option<Result<Signed, String>> =
        DropBox::at(data_dir, REQUEST_FILE).ask(&request, Duration::ZERO)?;
    let answer = answer.with_context(|| format!("the signer on {signer} has not answered; see its log"))?;
    let signed = answer.map_err(|why| anyhow!("the signer on {signer} cannot state a home: {why}"))?;
    ensure!(
        signed.statements.iter().all(|it| it.seq() == unsigned.seq && it.home() == unsigned.home.as_ref()),
        "another command is stating a home on {signer}; try again"
    );
    Ok(signed)
}

/// Where a running signer looks for such a request.
pub(crate) struct Inbox(DropBox);

impl Inbox {
    /// Call it with the folder locked.
    pub(crate) fn open(data_dir: &Path) -> Result<Self> {
        DropBox::at(data_dir, REQUEST_FILE).emptied().map(Self)
    }

    pub(crate) async fn serve(self, signer: &Mailbox) -> Infallible {
        loop {
            let request = self.0.next().await;
            let sign = move |signer: &mut Signer| {
                signer.bring_up_to_date().map_err(|error| error.to_string())?;
                signer.state_home(&serde_json::from_slice(&request).map_err(|error| error.to_string())?)
            };
            let answer = signer.ask(sign).await.unwrap_or_else(|busy| Err(busy.to_string()));
            for statement in answer.iter().flat_map(|it| &it.statements) {
                info!(
                    validators = statement.validators().len(),
                    seq = statement.seq(),
                    "signed a stated home"
                );
            }
            if let Err(error) = self.0.answer(&answer).await {
                warn!(%error, "cannot hand over a stated home; check the disk");
            }
        }
    }
}
