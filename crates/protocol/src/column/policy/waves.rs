//! Rules 4 and 5: what waits for a merger's next wave, of cells or of totals. One wave serves all its committees.

use super::times::{NEVER, Times};
use crate::Time;

/// When the first owed votes, and the first late ones, came that no wave has taken yet.
#[derive(Debug, Default)]
pub(crate) struct Waves {
    pub(crate) urgent_at: Option<Time>,
    late_at: Option<Time>,
    /// When votes may leave that the last wave had to leave behind.
    pub(crate) held_until: Option<Time>,
    pub(crate) sent_at: Option<Time>,
}

impl Waves {
    pub(crate) fn grew(&mut self, is_late: bool, now: Time) {
        if is_late { &mut self.late_at } else { &mut self.urgent_at }.get_or_insert(now);
    }

    pub(crate) fn hold_until(&mut self, at: Time) {
        self.held_until = Some(at);
    }

    pub(crate) fn has_grown(&self) -> bool {
        self.urgent_at.or(self.late_at).or(self.held_until).is_some()
    }

    /// Whether any have come since the last wave.
    pub(crate) fn has_news(&self) -> bool {
        self.urgent_at.or(self.late_at).is_some()
    }

    pub(crate) fn is_urgent(&self) -> bool {
        self.urgent_at.is_some()
    }

    pub(crate) fn has_sent(&self) -> bool {
        self.sent_at.is_some()
    }

    pub(crate) fn sent(&mut self, now: Time) {
        *self = Waves { sent_at: Some(now), ..Waves::default() };
    }

    pub(crate) fn due(
        &self,
        urgent: impl Fn(Time) -> Time,
        late: impl Fn(Time) -> Time,
        times: &Times,
    ) -> Time {
        let due = self.urgent_at.map_or(NEVER, urgent).min(self.late_at.map_or(NEVER, late));
        due.max(self.sent_at.map_or(Time(0), |at| at + times.rest(at)))
    }
}
