//! How much of each slot this node was there for, so that it never takes "I have no record" for "it did not happen".
//!
//! A node is *away* before it is given a slot, and while the network thread stands still or the clock leaps ahead.
//! From that, and from when roster peers were heard, come three answers:
//! - The running slot is *served* unless the node is catching up from a start in it, or from being away past one third.
//!   A slot that is owed is served from two thirds on, peers or none, but for a moment after a first value that comes later.
//! - An ended slot is *final* if it was owed: the process began 2 s before its two thirds, and was not away across that
//!   moment, or caught up afterwards. It must have had a value in time to count votes. That is decided once, at its end.
//!   One with a later start is final too if the node has *resumed* it, with the votes that its last life wrote down, and
//!   has caught up. Those may be nowhere else. If they overlap its peers' in part, no peer ever agrees with it. So it has
//!   also caught up if it was in touch for the slot's last third, and its lives together hold all that peers have shown,
//!   but for a rival that it was sent and cannot add.
//! - It was *witnessed* if the node ran from its start, was never away from one third on, had a value to count, and
//!   kept hearing roster peers. Only then may the node say that somebody did not vote, and only if enough of the
//!   roster was in its [reach](super::reach).
//!
//! It reads no clock. Lengths of time are taken from the steady one, so that a clock which was wrong leaves no trace.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use protocol::{SlotView, Time};
use types::Slot;

use crate::clock::LONGEST_SLEEP;

/// The promise's 2 s, less what a process may need before it first looks at a clock.
const RESTART_GRACE: Duration = Duration::from_millis(1700);
/// A node that has heard no roster peer for this many slots is cut off.
pub(super) const LONELY_SLOTS: u32 = 3;
/// However short the slots, a silence says nothing before it has lasted this long.
pub(super) const SHORTEST_SILENCE: Duration = Duration::from_secs(1);
/// A busy machine wakes a thread this late.
const SHORTEST_STALL: Duration = Duration::from_millis(100);

/// How late the network thread may wake without having been away, and how long it then needs to catch up at least.
pub(super) fn patience(slot: Duration) -> Duration {
    (slot / 8).max(Duration::from_millis(250))
}

/// Rounds of repair go on to the slot's end, so a node in touch with its peers hears one more often than this. The longest
/// pause between them is from before two thirds until the late votes' totals have come.
fn longest_silence(slot: Duration) -> Duration {
    (slot * 2 / 5).max(SHORTEST_SILENCE)
}

/// One moment, by the node's clock and by the steady one.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub(super) time: Time,
    pub(super) steady: Instant,
}

impl Moment {
    /// Whether `event` was no later than `time`, by what the node's clock says now.
    fn places(self, event: Instant, time: Time) -> bool {
        self.time <= time + self.steady.saturating_duration_since(event)
    }
}

/// What the node may say of a slot that has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Attended {
    pub(super) is_whole: bool,
    pub(super) is_final: bool,
    pub(super) is_witnessed: bool,
}

struct Sight {
    view: Arc<SlotView>,
    /// The node began in it, and did so too late to be owed it.
    began_in_it: bool,
    began_too_late: bool,
    is_resumed: bool,
    /// While it catches up: the earliest that it can be done.
    behind: Option<Instant>,
    missed_deadline: bool,
    has_gap: bool,
    /// How long it has stood still from one third on, in stalls of any length.
    lost: Duration,
    value_at: Option<Time>,
    heard: Option<Time>,
    /// Since when it has heard peers with no long silence, and has not been away.
    in_touch_since: Option<Time>,
}

impl Sight {
    fn was_away(&mut self, from: Time, to: Moment) {
        let view = &self.view;
        if view.third() < to.time && from < view.end() {
            let was_behind = self.behind.replace(to.steady + patience(view.length)).is_some();
            self.missed_deadline |= view.two_thirds() < to.time && (from < view.two_thirds() || was_behind);
            (self.has_gap, self.in_touch_since) = (true, None);
        }
    }

    fn had_value(&self) -> bool {
        self.value_at.is_some_and(|at| at <= self.view.two_thirds())
    }

    fn is_silent_until(&self, time: Time) -> bool {
        time.since(self.heard.unwrap_or(self.view.third())) > longest_silence(self.view.length)
    }
}

pub(super) struct Attendance {
    slot_length: Duration,
    /// When the process began, and the network thread.
    born: Instant,
    began: Instant,
    now: Moment,
    heard: Option<Instant>,
    /// Whether a slot's votes were due with no peer heard, and none has been since. Then until when it catches up.
    is_unheard: bool,
    back_at: Option<Instant>,
    slots: BTreeMap<Slot, Sight>,
}

impl Attendance {
    pub(super) fn new(slot_length: Duration, born: Instant, now: Moment) -> Self {
        Self {
            slot_length,
            born,
            began: now.steady,
            now,
            heard: None,
            is_unheard: false,
            back_at: None,
            slots: BTreeMap::new(),
        }
    }

    /// The network thread runs. It had meant to sleep no longer than until `alarm`.
    pub(super) fn tick(&mut self, now: Moment, alarm: Instant) {
        let last = std::mem::replace(&mut self.now, now);
        // The steady clock stands still while a machine is suspended.
        let gap = now.steady.saturating_duration_since(last.steady).max(now.time.since(last.time));
        // A thread that was stopped in the middle of a turn has set its alarm afterwards.
        let sleep = alarm.saturating_duration_since(last.steady).min(LONGEST_SLEEP);
        if now.time < last.time {
            self.clock_was_set_back();
        }
        if gap > sleep + patience(self.slot_length) {
            self.slots.values_mut().for_each(|sight| sight.was_away(last.time, now));
        }
        if gap > sleep + SHORTEST_STALL / 2 {
            for Sight { view, lost, .. } in self.slots.values_mut() {
                *lost += (gap - sleep).min(now.time.since(view.third()));
            }
        }
        // A shorter stall is made up for afterwards, unless the slot is over by then.
        if gap > sleep + (self.slot_length / 20).max(SHORTEST_STALL) {
            for Sight { view, has_gap, .. } in self.slots.values_mut() {
                *has_gap |= last.time < view.at(0.9) && view.at(0.95) < now.time;
            }
        }
    }

    /// What a slot seemed to lack under a clock that was ahead, it has not lost if that part is still to come.
    fn clock_was_set_back(&mut self) {
        let now = self.now.time;
        for view in Vec::from_iter(self.slots.values().map(|sight| sight.view.clone())) {
            let fresh = self.fresh_sight(&view);
            let Some(sight) = self.slots.get_mut(&view.slot) else { continue };
            sight.value_at = sight.value_at.map(|at| at.min(now));
            sight.heard = sight.heard.map(|at| at.min(now));
            sight.missed_deadline &= view.two_thirds() < now;
            (sight.began_in_it, sight.began_too_late) = (fresh.began_in_it, fresh.began_too_late);
            if now <= view.third() {
                let behind = sight.behind.and(fresh.behind);
                *sight = Sight { value_at: sight.value_at, behind, ..fresh };
            }
        }
    }

    /// Until when the thread may take to run again, and not have been away.
    pub(super) fn due_by(&self) -> Instant {
        self.now.steady + LONGEST_SLEEP + patience(self.slot_length)
    }

    /// The core is given a slot. `held` are all that the driver holds now.
    pub(super) fn prepared(&mut self, view: &Arc<SlotView>, held: &[Arc<SlotView>]) {
        self.slots.retain(|slot, _| held.iter().any(|view| view.slot == *slot));
        self.slots.insert(view.slot, self.fresh_sight(view));
    }

    fn fresh_sight(&self, view: &Arc<SlotView>) -> Sight {
        let began_in_it = !self.now.places(self.began, view.start);
        let mut sight = Sight {
            view: view.clone(),
            began_in_it,
            began_too_late: began_in_it && !self.now.places(self.born, view.two_thirds() - RESTART_GRACE),
            is_resumed: false,
            behind: None,
            missed_deadline: false,
            has_gap: false,
            lost: Duration::ZERO,
            value_at: None,
            heard: None,
            in_touch_since: None,
        };
        sight.was_away(view.start, self.now);
        if began_in_it {
            // A core that has just begun knows that it has to catch up.
            sight.behind = Some(self.now.steady);
        }
        sight
    }

    /// The core is given a value of this slot.
    pub(super) fn learnt_value(&mut self, slot: Slot) {
        if let Some(sight) = self.slots.get_mut(&slot) {
            sight.value_at.get_or_insert(self.now.time);
        }
    }

    /// What the last life wrote down of this slot is counted again.
    pub(super) fn resumed(&mut self, slot: Slot) {
        self.slots.entry(slot).and_modify(|sight| sight.is_resumed = true);
    }

    /// The slot is ending, and the node's lives together hold all that peers have shown of it.
    pub(super) fn holds_all_shown(&mut self, slot: Slot) {
        if let Some(sight) = self.slots.get_mut(&slot)
            && sight.is_resumed
            && sight.in_touch_since.is_some_and(|since| since <= sight.view.two_thirds())
            && !sight.is_silent_until(sight.view.end())
        {
            sight.behind = None;
        }
    }

    /// A frame has come from a roster peer.
    pub(super) fn heard(&mut self) {
        let Moment { time, steady } = self.now;
        // In a short slot, a peer that is heard again after a long cut may leave too little time to catch up.
        let was_cut_off = !self.has_heard_within(longest_silence(self.slot_length) * 3 / 2);
        self.heard = Some(steady);
        if std::mem::take(&mut self.is_unheard) {
            self.back_at = Some(steady + patience(self.slot_length));
        }
        for sight in self.slots.values_mut().filter(|it| (it.view.third()..it.view.end()).contains(&time)) {
            sight.has_gap |= sight.is_silent_until(time) || (was_cut_off && sight.view.two_thirds() < time);
            sight.in_touch_since =
                sight.in_touch_since.filter(|_| !sight.is_silent_until(time)).or(Some(time));
            sight.heard = Some(time);
        }
    }

    /// Its peers do not hear it, whether or not it hears them.
    pub(super) fn went_unanswered(&mut self) {
        self.is_unheard = true;
    }

    /// Whether that was so, or it has heard no roster peer from a slot's third until its aggregates were due, and it has
    /// yet to catch up.
    pub(super) fn is_cut_off(&mut self) -> bool {
        let Moment { time, steady } = self.now;
        self.is_unheard |= self.slots.values().any(|Sight { view, heard, has_gap, .. }| {
            let due = view.two_thirds().max(view.third() + SHORTEST_SILENCE);
            // After an absence, what peers sent may not have been read yet.
            heard.is_none() && !has_gap && (due..view.end()).contains(&time)
        });
        self.is_unheard || self.back_at.is_some_and(|at| steady < at)
    }

    pub(super) fn has_peers(&self) -> bool {
        self.has_heard_within(LONELY_SLOTS * self.slot_length)
    }

    /// Whether the running slot's votes are due, and no roster peer has been heard for a moment.
    pub(super) fn is_quiet(&self) -> bool {
        !self.has_heard_within(patience(self.slot_length))
            && self.running().is_some_and(|it| it.third() <= self.now.time)
    }

    pub(super) fn has_heard_within(&self, length: Duration) -> bool {
        self.heard.is_some_and(|at| self.now.steady - at < length)
    }

    /// When a roster peer was last heard, by what the node's clock says now.
    pub(super) fn heard_at(&self) -> Option<Time> {
        self.heard.map(|at| self.now.time - (self.now.steady - at))
    }

    pub(super) fn running(&self) -> Option<&Arc<SlotView>> {
        self.slots.values().map(|it| &it.view).find(|it| (it.start..it.end()).contains(&self.now.time))
    }

    /// The running slot, if the node has yet to catch up in it.
    pub(super) fn catching_up(&self) -> Option<&SlotView> {
        let sight = self.slots.get(&self.running()?.slot)?;
        sight.behind.map(|_| &*sight.view)
    }

    /// Whether nothing so far says that votes of the running slot pass the node by.
    pub(super) fn is_witnessing(&self, is_alone: bool) -> bool {
        let now = self.now.time;
        let Some(sight) = self.slots.values().find(|it| (it.view.start..it.view.end()).contains(&now)) else {
            return false;
        };
        // Peers may have nothing to say from one slot's end until the next one's third.
        let silence = self.slot_length / 3 + longest_silence(self.slot_length);
        let is_in_touch = is_alone || (self.has_heard_within(silence) && !sight.is_silent_until(now));
        let was_there = !sight.began_in_it && !sight.has_gap && sight.lost <= patience(self.slot_length);
        was_there && is_in_touch && (sight.had_value() || now < sight.view.third())
    }

    /// Takes the core's word on whether it has caught up, and returns the node's.
    pub(super) fn caught_up(&mut self, core_is_ready: bool) -> bool {
        let Moment { time, steady } = self.now;
        for sight in self.slots.values_mut() {
            sight.behind.take_if(|earliest| core_is_ready && *earliest <= steady);
        }
        core_is_ready && self.slots.values().all(|it| it.behind.is_none() || it.view.end() <= time)
    }

    /// Whether the slot's aggregates may be served as they stand. None unless it is running or still to come.
    pub(super) fn serves(&self, slot: Slot) -> Option<bool> {
        let sight = self.slots.get(&slot).filter(|it| self.now.time < it.view.end())?;
        let is_owed = !sight.began_too_late && !sight.missed_deadline;
        let has_caught_up = sight.behind.is_none() || (is_owed && sight.view.two_thirds() <= self.now.time);
        // What peers sent before an overdue value has to be checked first, or fetched again.
        let is_fetching = |at| !sight.had_value() && self.now.time < at + patience(sight.view.length);
        Some(has_caught_up && (sight.began_in_it || !sight.value_at.is_some_and(is_fetching)))
    }

    /// `is_alone` if the slot's roster has no other node.
    pub(super) fn ended(&mut self, slot: Slot, is_alone: bool) -> Attended {
        let Some(sight) = self.slots.remove(&slot) else { return Attended::default() };
        let was_in_touch = is_alone || (sight.heard.is_some() && !sight.is_silent_until(sight.view.end()));
        let had_value = sight.had_value();
        let could_count =
            sight.value_at.is_some_and(|at| at + patience(sight.view.length) <= sight.view.end());
        Attended {
            is_whole: !sight.began_in_it,
            is_final: (had_value || could_count)
                && (!sight.began_too_late || (sight.is_resumed && sight.behind.is_none()))
                && (!sight.missed_deadline || sight.behind.is_none()),
            is_witnessed: !sight.began_in_it && !sight.has_gap && had_value && was_in_touch,
        }
    }
}

#[cfg(test)]
mod tests;
