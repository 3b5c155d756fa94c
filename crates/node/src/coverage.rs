//! How much of a slot's votes this node can speak for. Every mark and every "did not vote" goes by [`Handle::coverage`].

use protocol::CommitteeIndex;
use tokio::time::timeout;
use types::Slot;

use crate::history::{Coverage, Held, Standing};
use crate::inquiry::closing::LONGEST_COMPARISON;
use crate::{Busy, Handle};

impl Handle {
    /// Whether it is ready, and nothing so far says that votes of the running slot pass it by.
    pub(crate) fn is_witnessing(&self) -> bool {
        self.pulse().is_some_and(|it| it.is_ready && it.is_witnessing)
    }

    pub(crate) fn coverage(&self, slot: Slot, held: &Held) -> Coverage {
        let was_in_touch = match held.standing {
            Standing::Running => {
                self.is_witnessing()
                    && !self.beacon_chain().is_some_and(|chain| chain.may_be_reshuffled(slot))
            }
            standing => standing == Standing::Witnessed,
        };
        let was_in_touch = was_in_touch && self.was_run_as_the_chain_says(slot);
        if !was_in_touch || held.estranged.is_some() || !held.overlapping.is_empty() {
            return Coverage::Unknown;
        }
        held.unchecked.coverage
    }

    /// The mark `witnessed`.
    pub(crate) fn is_witnessed(&self, slot: Slot, held: &Held) -> bool {
        self.coverage(slot, held) == Coverage::Complete
    }

    /// Whether a reply with this mark may say that there are no votes. Before they are due, that is only "none so far".
    pub(crate) fn may_say_none(&self, slot: Slot, witnessed: bool) -> bool {
        self.has_begun(slot)
            && (witnessed || self.clock().unix_time() < self.chain().spec().aggregates_due(slot))
    }

    pub(crate) fn has_begun(&self, slot: Slot) -> bool {
        slot <= self.current_slot().unwrap_or_default()
    }

    /// [Whatever it holds](Self::held) of a slot. If that has just ended, it waits to hear what its peers hold.
    pub(crate) async fn compared(&self, slot: Slot) -> Result<Option<Held>, Busy> {
        let committees = self.chain().spec().committees_per_slot as CommitteeIndex;
        self.compared_of(slot, (0..committees).collect()).await
    }

    /// The same, for some committees only.
    pub(crate) async fn compared_of(
        &self,
        slot: Slot,
        committees: Vec<CommitteeIndex>,
    ) -> Result<Option<Held>, Busy> {
        match self.held_of(slot, committees.clone()).await? {
            Some(Held { standing: Standing::Comparing, .. }) => {
                self.in_task(async move |node| node.wait_for_comparison(slot).await).await?;
                self.held_of(slot, committees).await
            }
            held => Ok(held),
        }
    }

    /// Gives up if the network thread stands still. The slot's coverage is then unknown.
    async fn wait_for_comparison(&self, slot: Slot) {
        let mut compared = self.0.history.lock().comparisons();
        let is_open = || self.0.history.lock().get(slot).is_some_and(|it| it.standing == Standing::Comparing);
        // In parts, so that a pause of the whole process uses up only one.
        for _ in 0..4 {
            let wait = async { while is_open() && compared.changed().await.is_ok() {} };
            if timeout(LONGEST_COMPARISON / 2, wait).await.is_ok() {
                return;
            }
        }
    }
}
