//! Rule 1: how far our clock is from most peers'. It moves only the timetable, and by no more than the promises allow.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashSet;
use types::NodeId;

use crate::Time;
use crate::column::policy::{SKEW, SLACK, TICK};

/// A fifth of these can lie without moving the median far.
const SAMPLES: usize = 32;
const FEWEST: usize = 5;
/// What was found before counts as so many peers.
const OLD_SAYS: usize = 3;
/// The timetable is in dispute if more than one in so many peers are far from it.
const DISPUTED_ONE_IN: usize = 8;

/// What a probe and a clock item say of a time: its milliseconds, wrapped.
pub(crate) fn stamp(now: Time) -> u16 {
    (now.0 / 1000) as u16
}

#[derive(Debug, Default)]
pub(crate) struct Clock {
    /// By how many milliseconds we were ahead of each of the last peers.
    leads: VecDeque<i16>,
    /// Those who have had their say since we last began anew.
    heard: FxHashSet<NodeId>,
    /// Nothing until there are enough samples.
    median: Option<i16>,
}

impl Clock {
    /// A peer's clock showed `theirs` as it answered a probe that left at `left`.
    pub(crate) fn compare(&mut self, peer: NodeId, left: u16, theirs: u16, now: Time) {
        if !self.heard.insert(peer) {
            return;
        }
        let halfway = left.wrapping_add(stamp(now).wrapping_sub(left) / 2);
        self.leads.truncate(SAMPLES - 1);
        self.leads.push_front(halfway.wrapping_sub(theirs) as i16);
        if self.leads.len() >= FEWEST {
            let mut sorted = Vec::from(self.leads.clone());
            self.median = Some(*sorted.select_nth_unstable(self.leads.len() / 2).1);
        }
    }

    /// A clock can be set at any time, so the next samples must soon outnumber the old.
    pub(crate) fn begin_anew(&mut self) {
        if let Some(median) = self.median {
            self.leads = [median; OLD_SAYS].into();
        }
        self.heard.clear();
    }

    /// In microseconds. Less than a tick is taken for noise.
    pub(crate) fn lead(&self) -> i64 {
        let (lead, most) = (i64::from(self.median.unwrap_or(0)) * 1000, SKEW.as_micros() as i64);
        let is_sure = lead.unsigned_abs() >= TICK.as_micros() as u64;
        if is_sure { lead.clamp(-most, most) } else { 0 }
    }

    /// How far we are ahead of the slowest of the last peers. A liar costs us a wave of totals.
    pub(crate) fn greatest_lead(&self) -> Duration {
        Duration::from_millis(self.leads.iter().max().map_or(0, |it| (*it).max(0) as u64)).min(SKEW)
    }

    /// Whether many peers' clocks are further from our timetable than load makes them seem. Then most may be wrong,
    /// so that a vote which is late by the timetable is owed, and nodes would wait for each other's waves in turn.
    pub(crate) fn is_disputed(&self) -> bool {
        let (lead, near) = (self.lead(), (3 * SLACK).as_micros() as u64);
        let far = self.leads.iter().filter(|it| (i64::from(**it) * 1000).abs_diff(lead) > near);
        far.count() * DISPUTED_ONE_IN > self.leads.len()
    }
}
