//! Where the time went, for an own vote that came too late to be sure of the aggregates' deadline.

use std::fmt;

use super::record::SlotEnd;
use super::vote::OwnVote;

/// What took most of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Delay {
    LateHead,
    SlowDisk,
    SlowSigner,
    SlowClient,
}

/// Times are from the slot's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lateness {
    pub(crate) delay: Delay,
    due_ms: u32,
    head_ms: u32,
    sync_ms: Option<u32>,
    submitted_ms: u32,
}

impl Lateness {
    /// None if it was in time, here or by another way, or may have been before the node started. `sync_ms` is the
    /// embedded signer's longest wait for its disk in the slot.
    pub(super) fn of(vote: &OwnVote, end: &SlotEnd, sync_ms: u32) -> Option<Self> {
        let submitted_ms =
            vote.submitted_ms.filter(|_| vote.is_counted() && end.is_whole && !vote.came_by_a_guest)?;
        let first_seen_ms = vote.confirmation.map_or(submitted_ms, |it| it.at_ms.min(submitted_ms));
        let (head_ms, sync_ms) = (vote.head_ms.unwrap_or(0), vote.is_signers.then_some(sync_ms));
        let delay = match sync_ms {
            Some(sync_ms) if sync_ms >= submitted_ms / 3 => Delay::SlowDisk,
            _ if head_ms > end.third_ms => Delay::LateHead,
            Some(_) => Delay::SlowSigner,
            None => Delay::SlowClient,
        };
        end.is_late(first_seen_ms).then_some(Self {
            delay,
            due_ms: end.third_ms,
            head_ms,
            sync_ms,
            submitted_ms,
        })
    }
}

impl fmt::Display for Lateness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { delay, due_ms, head_ms, sync_ms, submitted_ms } = self;
        write!(
            f,
            "the vote was due {due_ms} ms into the slot and came at {submitted_ms}, so builders may have gone on "
        )?;
        write!(f, "without it. The head came at {head_ms} ms")?;
        sync_ms.map_or(Ok(()), |ms| write!(f, ", and the disk took {ms} ms"))?;
        f.write_str(match delay {
            Delay::LateHead => "; check why the chain's client or beacon node gives its head so late",
            Delay::SlowDisk => "; move data_dir to a faster disk",
            Delay::SlowSigner => "; look for a lack of CPU, or a paused machine",
            Delay::SlowClient => "; check the disk, CPU and connection of its validator client or signer",
        })
    }
}
