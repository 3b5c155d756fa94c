//! Rule 9: how much longer than a slack a hop takes, because the network is short of CPU.
//!
//! Each node times its own checks, and says in its frames how far they lag. The timetable follows the median of what the
//! node's row and columns say, so all nodes stretch it alike. The roster fixes who has a say, so a few slow nodes or
//! liars cannot move it, however much they send.

use std::time::Duration;

use rustc_hash::FxHashMap;
use types::NodeId;

use crate::Time;
use crate::column::policy::{SLACK, TICK};

/// In ticks. More would leave too little time for repair.
const MOST: u8 = 8;
/// The CPU time of one wave: a slack, on a fifth of a core.
const WAVE: Duration = Duration::from_millis(12);
/// Our share of a core is a mean over about so much work, so that one small job cannot lower it.
const SPAN: Duration = Duration::from_millis(5);
/// A job that took longer than so many times its work was paused.
const SLOWEST: u32 = 40;
/// The lag removes its own cause, so it must fade slowly. This much of it is kept from slot to slot.
const KEPT: f64 = 0.8;
/// A short slot has less time for pauses.
const PAUSES_PER_SLOT: u32 = 256;

#[derive(Debug, Default)]
pub(crate) struct Lag {
    job_began: Time,
    job_ended: Time,
    /// When the last job began, or the one before it if there was no rest between them.
    wait_began: Time,
    /// How long the last [`SPAN`] of work took.
    span_took: Duration,
    busy_until: Time,
    /// Our own worst lag of late.
    own: Duration,
    /// What each mate last said, in ticks, and whether that was in this slot.
    said: FxHashMap<NodeId, (u8, bool)>,
    /// How many have said each number of ticks.
    counts: [usize; MOST as usize + 1],
}

impl Lag {
    pub(crate) fn begin_job(&mut self, now: Time) {
        self.wait_began = if now < self.job_ended + TICK / 5 { self.job_began } else { now };
        self.job_began = now;
    }

    /// The job has taken this much CPU time. It `has_votes` unless it was of memberships, for which nobody waits.
    pub(crate) fn end_job(&mut self, work: Duration, has_votes: bool, now: Time) {
        self.job_ended = now;
        // A crowded core shows in any job, and so before the first wave.
        let took = now.since(self.job_began).min(SLOWEST * work);
        self.span_took = (self.span_took + took).mul_f64(SPAN.div_duration_f64(SPAN + work));
        let expected = self.span_took.mul_f64(WAVE.div_duration_f64(SPAN));
        // A slow core, or too much work, shows only in how long votes wait.
        let hop = expected.max(if has_votes { now.since(self.wait_began) } else { Duration::ZERO });
        // A hop is a check at each of its ends.
        self.own = self.own.max(2 * hop.saturating_sub(SLACK)).min(2 * TICK * MOST.into());
        self.busy_until = if hop > SLACK + TICK { now + 4 * SLACK } else { now };
    }

    pub(crate) fn begin_slot(&mut self) {
        self.own = self.own.mul_f64(KEPT);
        for (_, (ticks, _)) in self.said.extract_if(|_, (_, is_fresh)| !std::mem::take(is_fresh)) {
            self.counts[usize::from(ticks)] -= 1;
        }
    }

    /// Whether our latest checks were slow, and not long ago.
    pub(crate) fn is_busy(&self, now: Time) -> bool {
        (self.job_ended..self.busy_until).contains(&now)
    }

    /// What our frames say, in ticks.
    pub(crate) fn own(&self) -> u8 {
        (self.own.div_duration_f64(TICK) as u8).min(MOST)
    }

    /// A node of our row or columns has said so many ticks.
    pub(crate) fn hear(&mut self, mate: NodeId, ticks: u8) {
        let ticks = ticks.min(MOST);
        self.counts[usize::from(ticks)] += 1;
        if let Some((old, _)) = self.said.insert(mate, (ticks, true)) {
            self.counts[usize::from(old)] -= 1;
        }
    }

    /// The most that over half have, of our mates and ourselves.
    pub(crate) fn agreed(&self) -> Duration {
        let (own, mut at_least) = (self.own(), 0);
        let is_median = |ticks: &u8| {
            at_least += self.counts[usize::from(*ticks)] + usize::from(*ticks == own);
            2 * at_least > self.said.len() + 1
        };
        TICK * (0..=MOST).rev().find(is_median).unwrap_or(0).into()
    }

    /// Whether over half have as much lag as can be said, or more.
    pub(crate) fn is_worst(&self) -> bool {
        self.agreed() == TICK * MOST.into()
    }

    /// How long frames and timers wait for each other. On a crowded core a wakeup costs more than the frames that it reads.
    pub(crate) fn pause(&self, slot: Duration) -> Duration {
        let is_short = self.own() > 0 || !self.agreed().is_zero();
        if is_short { TICK.min(slot / PAUSES_PER_SLOT) } else { Duration::ZERO }
    }
}
