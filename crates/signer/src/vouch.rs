//! An operator's word that a running signer's record is current.
//!
//! After a start, a signer votes only from a source that no forgotten vote can exceed (see `horizon.rs`). A chain that
//! is not justifying never offers one, and needs its validators most. The operator may then vouch for the record, which
//! alone decides what would surround. The signer refuses that if its nodes or keystores know of a vote which the record lacks.
//! A beacon node's word that a key was live counts as one, unless the record has a block or an aggregate of that very epoch.
//! It also refuses if no node could look, unless the operator says that this [does not matter](Unchecked).
//!
//! A vouch is given to the running signer, and lives only in its memory. A flag could be left in a unit file, and
//! would then vouch for a restored backup too. It travels as [a file](crate::drop_box).

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tracing::warn;
use types::{Epoch, FeedKind, PublicKeyBytes};

use crate::drop_box::DropBox;
use crate::lookout::{LOOK_BACK_FOR, Lookout, Seen, Signs};
use crate::record::KeySet;
use crate::service::Mailbox;
use crate::{LastVote, RecordError, Scheme, Signer};

const REQUEST_FILE: &str = "vouch";
/// That file's content for [`Unchecked::Allow`].
const ALLOW_UNCHECKED: &str = "allow-unchecked";
/// The nodes are asked about so many epochs up to the signer's start, and as many up to now. A beacon chain keeps
/// all blocks, so there also about as many from the record's last vote, which is where a restored one stops.
const EPOCHS_CHECKED: u64 = 8;
/// They keep the aggregates of so many slots, which may be more epochs than that.
const SLOTS_KEPT: u64 = 64;
/// In those, so many keys stand for all, since a restore takes all back alike. More would not be looked up in time.
const SAMPLE: usize = 256;

/// What becomes of a vouch if some epoch cannot be checked, as beside a beacon node that has pruned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unchecked {
    /// It is refused.
    Refuse,
    /// It is taken, unless a lost vote is found.
    Allow,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    #[serde(flatten)]
    vouched: Vouched,
    refusal: Option<String>,
}

impl Answer {
    fn refusal(why: String) -> Self {
        warn!(why, "refused a vouch");
        Answer { vouched: Vouched::default(), refusal: Some(why) }
    }
}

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
        self.being_vouched_for = self.to_vouch_for(&[]);
        self.vouch_with(&[])
    }

    /// The same for `watched` keys too, which it will be given later. It covers no key that has come during the check.
    pub(crate) fn vouch_with(&mut self, watched: &[PublicKeyBytes]) -> Result<Vouched, RecordError> {
        self.load()?;
        let (held, checked) = (self.keyring.ids(), &self.being_vouched_for & self.record.vouchable());
        self.vouched = &held & &checked;
        self.vouched_ahead = (self.ids_of(watched) - &held) & &checked;
        let all = held.len() + watched.len() as u64 - held.intersection_len(&self.ids_of(watched));
        let covered = self.vouched.len() + self.vouched_ahead.len();
        Ok(Vouched { covered, without_votes: all - covered })
    }

    /// Begins the check of a vouch. Gives recent epochs, each with the keys that cannot have voted in it if the record is current.
    pub(crate) fn silent_by_the_record(
        &mut self,
        watched: &[PublicKeyBytes],
    ) -> Result<Vec<(Epoch, Vec<PublicKeyBytes>)>, RecordError> {
        self.load()?;
        let keys = self.to_vouch_for(watched);
        self.being_vouched_for.clone_from(&keys);
        let now = self.spec.slot_at(self.horizon.time().latest).unwrap_or_default();
        let kept = self.spec.epoch_of(now.saturating_sub(SLOTS_KEPT))..=self.spec.epoch_of(now);
        let ends = self.horizon.earlier_lives().map(|it| it.target).into_iter().chain([*kept.end()]);
        let mut in_full =
            BTreeSet::from_iter(ends.flat_map(|last| last.saturating_sub(EPOCHS_CHECKED - 1)..=last));
        let last_voted = self.record.last_target_of(&keys).filter(|_| self.spec.feed == FeedKind::Beacon);
        in_full.extend(
            last_voted.into_iter().flat_map(|last| (last..=*kept.end()).take(EPOCHS_CHECKED as usize)),
        );
        let silent = (&in_full | &kept.collect()).into_iter().map(|epoch| {
            let all = self.names_of(&(&keys - self.record.voted_since(epoch)));
            let step = if in_full.contains(&epoch) { 1 } else { 1 + all.len() / SAMPLE };
            (epoch, Vec::from_iter(all.into_iter().step_by(step)))
        });
        Ok(silent.filter(|(_, keys)| !keys.is_empty()).collect())
    }

    fn to_vouch_for(&self, watched: &[PublicKeyBytes]) -> KeySet {
        (self.keyring.ids() | self.ids_of(watched)) & self.record.vouchable()
    }

    /// The epoch and the key of a vote that is noted beside the keystores, and that the record lacks.
    pub(crate) fn lost_by_the_keystores(
        &self,
        watched: &[PublicKeyBytes],
    ) -> Option<(Epoch, PublicKeyBytes)> {
        let is_held = |key: &PublicKeyBytes| {
            watched.contains(key) || !self.ids_of(&[*key]).is_disjoint(&self.keyring.ids())
        };
        // A record that was begun anew for other keys has no vote of the noted one, or only an imported one.
        let is_lost = |vote: &&LastVote| {
            vote.belies(&self.record, &self.spec, is_held)
                && (is_held(&vote.key) || !self.ids_of(&[vote.key]).is_disjoint(&self.record.own_voters()))
        };
        let lost = self.earlier_votes.iter().find(is_lost)?;
        // A record from before that key came is old for the others too.
        (!self.to_vouch_for(watched).is_empty()).then(|| (self.spec.epoch_of(lost.slot), lost.key))
    }

    /// A key that seems to have cast a vote in this epoch which the record lacks.
    fn lost_by(&mut self, signs: &[Seen], epoch: Epoch) -> Result<Option<PublicKeyBytes>, RecordError> {
        let lost = |signer: &Self| {
            signs.iter().find_map(|seen| signer.unexplained(seen.sign, epoch, &seen.keys).pop())
        };
        if lost(self).is_none() {
            return Ok(None);
        }
        self.bring_up_to_date()?;
        Ok(lost(self))
    }
}

/// Vouches to the signer that runs on `data_dir`, and waits for its answer.
pub fn give(data_dir: &Path, unchecked: Unchecked) -> Result<Vouched> {
    let text = if unchecked == Unchecked::Allow { ALLOW_UNCHECKED } else { "" };
    // Its answer may take as much longer as its nodes look.
    let answer = DropBox::at(data_dir, REQUEST_FILE).ask(text.as_bytes(), LOOK_BACK_FOR)?;
    let Answer { vouched, refusal } = answer.with_context(|| {
        format!(
            "the signer on {} has taken the vouch and not answered, so it may be in force until that signer stops; \
             see its log, and check that its disk works",
            data_dir.display()
        )
    })?;
    refusal.map_or(Ok(vouched), |why| bail!(why))
}

/// Where a running signer looks for a vouch.
pub(crate) struct Inbox(DropBox);

impl Inbox {
    /// Call it with the folder locked.
    pub(crate) fn open(data_dir: &Path) -> Result<Self> {
        DropBox::at(data_dir, REQUEST_FILE).emptied().map(Inbox)
    }

    /// Never returns. `watched` gives the keys that are still watched for.
    pub(crate) async fn serve<W: Future<Output = Vec<PublicKeyBytes>>>(
        self,
        signer: &Mailbox,
        watched: impl Fn() -> W,
        lookout: &impl Lookout,
    ) {
        let mut unchecked = self.next().await;
        loop {
            let answering = async {
                let taken = take(signer, watched().await, lookout, unchecked).await;
                let answer = taken.unwrap_or_else(|error| Answer::refusal(format!("{error:#}")));
                if let Err(error) = self.0.answer(&answer).await {
                    warn!(error = format!("{error:#}"), "cannot answer a vouch");
                }
                std::future::pending().await
            };
            // One that is given again takes the place of the one that is being checked.
            unchecked = tokio::select! {
                never = answering => never,
                next = self.next() => next,
            };
        }
    }

    /// Waits for a vouch, and removes it.
    async fn next(&self) -> Unchecked {
        if self.0.next().await == ALLOW_UNCHECKED.as_bytes() { Unchecked::Allow } else { Unchecked::Refuse }
    }
}

async fn take(
    signer: &Mailbox,
    watched: Vec<PublicKeyBytes>,
    lookout: &impl Lookout,
    unchecked: Unchecked,
) -> Result<Answer> {
    let keys = watched.clone();
    let silent = signer.ask(move |signer| signer.silent_by_the_record(&keys)).await??;
    let mut asking = FuturesUnordered::new();
    for (epoch, keys) in &silent {
        asking.push(async move { (*epoch, lookout.signs(*epoch, keys).await) });
    }
    let keys = watched.clone();
    let mut lost = signer.ask(move |signer| signer.lost_by_the_keystores(&keys)).await?;
    let mut unread = BTreeSet::new();
    while lost.is_none()
        && let Some((epoch, Signs { seen, is_complete })) = asking.next().await
    {
        unread.extend((!is_complete).then_some(epoch));
        if !seen.is_empty() {
            lost = signer.ask(move |signer| signer.lost_by(&seen, epoch)).await??.map(|key| (epoch, key));
        }
    }
    let refusal = match (lost, unread.first().filter(|_| unchecked == Unchecked::Refuse)) {
        (Some((epoch, key)), _) => Some(format!(
            "the key {key} voted in epoch {epoch}, and the record lacks that vote, so it cannot be vouched for; stop any \
             other signer of these keys, and wait for the chain to justify or import their current history"
        )),
        (None, Some(epoch)) => Some(format!(
            "no node could check epoch {epoch} for votes that the record lacks ({} epochs in all); see that the nodes run \
             this release and that their beacon nodes serve that epoch's blocks and committees, and try again. Only if \
             this disk was surely never restored, give --allow-unchecked",
            unread.len()
        )),
        (None, None) => None,
    };
    if let Some(why) = refusal {
        return Ok(Answer::refusal(why));
    }
    let vouched = signer.ask(move |signer| signer.vouch_with(&watched)).await??;
    let Vouched { covered, without_votes } = vouched;
    warn!(
        covered,
        without_votes,
        unchecked_epochs = unread.len(),
        "the operator vouches that the record is current, until this signer stops"
    );
    Ok(Answer { vouched, refusal: None })
}
