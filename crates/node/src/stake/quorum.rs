//! Finds each slot's quorum.
//!
//! Every vote that a node holds is verified, so a quorum is true even where the node is catching up or cut off.

use certificate::{Stake, Threshold};
use protocol::CommitteeIndex;
use tokio::sync::broadcast::error::TryRecvError;
use types::{AttestationData, Slot};

use super::electorate::Basis;
use super::source::Source;
use super::state::Tallies;
use super::tally::{Quorum, Tally};
use crate::beacon_chain::BeaconChain;
use crate::handle::{Busy, Handle};
use crate::recent::KeptQuorum;
use crate::replaced::{SlotState, as_root};

/// By then a node that has started has heard its beacon nodes, and blocks have decided between their forks.
const SLOTS_TO_SETTLE: u64 = 4;

/// What a look at a slot shows.
pub(super) enum Finding {
    Quorum(Quorum),
    /// This node will never hold one.
    Nothing,
    /// Votes or stakes may still come, so a reader must not go past this slot.
    Undecided,
    /// It holds votes that it has never weighed, and can weigh no more. They may be a quorum.
    Unweighed,
}

impl Handle {
    /// The slot's quorum, if this node holds one now. None does not say that there is none elsewhere.
    pub async fn quorum(&self, slot: Slot) -> Result<Option<Quorum>, Busy> {
        self.quorum_at(slot, Threshold::TWO_THIRDS).await
    }

    /// The same at another share of the stake.
    pub async fn quorum_at(&self, slot: Slot, threshold: Threshold) -> Result<Option<Quorum>, Busy> {
        let finding = self.in_task(async move |node| node.look_at(slot, threshold).await).await??;
        Ok(if let Finding::Quorum(quorum) = finding { Some(quorum) } else { None })
    }

    pub(super) async fn look_at(&self, slot: Slot, threshold: Threshold) -> Result<Finding, Busy> {
        // Asked first, so that a vote which comes during the look is not missed.
        let (may_grow, source) = (self.may_grow(slot), self.source(slot));
        if source.is_some() {
            self.verify_earlier(slot).await?;
        }
        let awaits_fork = self.awaits_fork(slot);
        let (quorum, is_weighed) = match &source {
            Some(source) => {
                (self.count(slot, source.clone(), threshold).await?, self.is_current(source) && !awaits_fork)
            }
            None if self.awaits_committees(slot) => (None, false),
            None => (
                self.found_before(slot).filter(|it| it.meets(threshold)),
                !self.awaits_stakes(slot) && !awaits_fork,
            ),
        };
        Ok(match quorum {
            Some(quorum) => {
                self.recent().aggregates_written().await;
                Finding::Quorum(quorum)
            }
            None if !is_weighed || may_grow => Finding::Undecided,
            // What is remembered of a slot holds for two thirds alone.
            None if threshold != Threshold::TWO_THIRDS => {
                if source.is_none() && self.holds_votes(slot) {
                    Finding::Unweighed
                } else {
                    Finding::Nothing
                }
            }
            None if self.is_unweighed(slot) => match source {
                Some(source) => {
                    self.note_no_quorum(slot, source.basis);
                    Finding::Nothing
                }
                None => Finding::Unweighed,
            },
            None => Finding::Nothing,
        })
    }

    /// Whether the slot is still to end in the core, or an earlier life's votes of it may still be on the disk.
    fn may_grow(&self, slot: Slot) -> bool {
        let now = self.current_slot().unwrap_or_default();
        let is_running = self.view(slot).is_some() && self.0.history.lock().get(slot).is_none();
        let awaits_the_disk = !self.0.weighing.found.lock().is_given_up;
        slot >= now || is_running || (awaits_the_disk && self.may_be_unread(slot))
    }

    fn may_be_unread(&self, slot: Slot) -> bool {
        let is_restored = self.0.weighing.found.lock().is_restored;
        !is_restored && slot <= self.0.history.lock().began_in
    }

    /// Whether it holds votes of the slot that it may yet be able to weigh.
    fn awaits_stakes(&self, slot: Slot) -> bool {
        self.may_learn_stakes(slot) && self.holds_votes(slot)
    }

    fn is_unweighed(&self, slot: Slot) -> bool {
        let is_weighed = self.0.weighing.found.lock().weighed.contains(&slot);
        !is_weighed && self.holds_votes(slot)
    }

    /// Only those count that are under the chain's committees and fork, or may turn out to be.
    fn holds_votes(&self, slot: Slot) -> bool {
        let is_void = |chain: &BeaconChain| chain.has_other_committees(slot) || chain.has_other_fork(slot);
        let awaits_epoch = match self.slot_state(slot) {
            SlotState::Replaced => return false,
            SlotState::Current => false,
            SlotState::Dropped | SlotState::Unknown => true,
        };
        // What did not verify under an epoch that was taken back may do so under the next.
        let may_verify = self.external_feed().is_some() && (awaits_epoch || !self.has_verified_earlier(slot));
        !self.beacon_chain().is_some_and(is_void) && {
            let history = self.0.history.lock();
            let earlier = if may_verify { history.stored(slot) } else { history.earlier(slot) };
            history.get(slot).is_some_and(|it| !it.aggregates.is_empty())
                || earlier.is_some_and(|it| !it.aggregates.is_empty())
        }
    }

    /// Whether it may have been run under another fork than the chain's, and the schedule may yet turn back: soon after a start, or
    /// while a beacon node is unheard and the slot can be weighed.
    fn awaits_fork(&self, slot: Slot) -> bool {
        let settled = self.0.history.lock().began_in + SLOTS_TO_SETTLE;
        self.beacon_chain().is_some_and(|chain| {
            let is_young = !chain.feed.knows_forks() || self.current_slot() < Some(settled);
            (chain.has_other_fork(slot) || self.0.history.lock().is_withheld(slot))
                && (is_young || (!chain.feed.knows_all_forks() && self.may_learn_stakes(slot)))
        })
    }

    async fn count(&self, slot: Slot, source: Source, threshold: Threshold) -> Result<Option<Quorum>, Busy> {
        let mut tallies = self.0.weighing.tallies.lock().await;
        self.note_growth(&mut tallies);
        let mut tally = tallies
            .slots
            .remove(&slot)
            .filter(|it| it.basis == source.basis)
            .unwrap_or(Tally::new(source.basis));
        let all = 0..self.chain().spec().committees_per_slot as CommitteeIndex;
        let is_open = tally.meeting(threshold).is_none();
        let grown = Vec::from_iter(all.filter(|it| is_open && !tally.weighed.contains(it)));
        if !grown.is_empty() {
            // Nothing tells of the growth by what is read from the disk, or is no longer withheld.
            let is_lasting = !self.may_be_unread(slot) && !self.0.history.lock().is_withheld(slot);
            let Some(held) = self.votes_of(&source, grown.clone()).await? else { return Ok(None) };
            tally.weighed.extend(grown.into_iter().filter(|_| is_lasting));
            if !held.aggregates.is_empty() {
                let weigh = move |node: &Handle| {
                    tally.update(&source.electorate(node), held.all());
                    tally
                };
                tally = self.on_thread(weigh).await?;
            }
            self.note_found(slot, tally.basis, tally.quorum.clone());
        }
        let kept = self.0.history.lock().room() as u64 + 1;
        tallies.slots.retain(|other, _| other.0.abs_diff(slot.0) <= kept);
        Ok(tallies.slots.entry(slot).or_insert(tally).meeting(threshold))
    }

    /// Keeps a slot's quorum, and forgets one that was weighed by committees or stakes which a reorg has replaced.
    fn note_found(&self, slot: Slot, basis: Basis, quorum: Option<Quorum>) {
        let room = self.0.history.lock().room() + 2;
        let mut found = self.0.weighing.found.lock();
        quorum.iter().for_each(|_| found.note_weighed(slot, room));
        let found = &mut found.quorums;
        found.retain(|it| it.data.slot != slot || it.basis == basis);
        if let Some(Quorum { data, stake, total_stake }) = quorum
            && found.iter().all(|it| it.data.slot != slot)
        {
            let kept = KeptQuorum { data, stake: stake.0, total_stake: total_stake.0, basis };
            self.recent().keep_quorum(kept.clone());
            found.push_back(kept);
            found.drain(..found.len().saturating_sub(room));
        }
    }

    /// Beside a beacon chain, a later life could not find that out again. It is stored as a withdrawn quorum is.
    fn note_no_quorum(&self, slot: Slot, basis: Basis) {
        let room = self.0.history.lock().room() + 2;
        self.0.weighing.found.lock().note_weighed(slot, room);
        if self.beacon_chain().is_some() {
            let data = AttestationData { slot, ..AttestationData::default() };
            self.recent().keep_quorum(KeptQuorum { data, stake: 0, total_stake: 0, basis });
        }
    }

    /// The quorum that was found while the slot's stakes were known, unless the chain has had other committees since, or may have.
    fn found_before(&self, slot: Slot) -> Option<Quorum> {
        let kept = self.0.weighing.found.lock().quorums.iter().rfind(|it| it.data.slot == slot)?.clone();
        let is_void =
            self.is_orphaned(&kept) || self.beacon_chain().is_some_and(|it| it.has_other_fork(slot));
        let KeptQuorum { data, stake, total_stake, .. } = kept;
        (!is_void).then_some(Quorum { data, stake: Stake(stake), total_stake: Stake(total_stake) })
    }

    /// Whether a reorg has replaced the committees or stakes that it was weighed by, or a chain of one's own may have.
    fn is_orphaned(&self, KeptQuorum { data, basis, .. }: &KeptQuorum) -> bool {
        let epoch = self.chain().spec().epoch_of(data.slot);
        self.chain().feed().epoch(epoch).is_some_and(|it| it.seed != basis.0)
            || (self.external_feed().is_some() && basis.1 != as_root(self.replacements()))
            || self.beacon_chain().is_some_and(|chain| {
                chain.has_other_committees(data.slot)
                    || chain.feed.dependent_root(epoch + 1).is_some_and(|it| it != basis.1)
            })
    }

    /// Whether the chain is yet to say if a reorg has replaced the committees of a quorum that was found.
    fn awaits_committees(&self, slot: Slot) -> bool {
        let epoch = self.chain().spec().epoch_of(slot);
        // The next epoch's deciding block descends from this one's, and not every beacon node tells of an epoch that has ended.
        let is_unread = || [epoch, epoch + 1].iter().all(|it| self.chain().feed().epoch(*it).is_none());
        self.beacon_chain().is_some_and(|it| it.feed.awaits_committees(slot) || is_unread())
            && self.may_learn_stakes(slot)
            && self.0.weighing.found.lock().quorums.iter().any(|it| it.data.slot == slot)
    }

    /// A later life may not be told the committees of their slots.
    pub(crate) async fn withdraw_orphans(&self) {
        let is_sure = |it: &KeptQuorum| {
            let next = it.data.slot + self.chain().spec().slots_per_epoch;
            self.beacon_chain().is_none_or(|chain| {
                !chain.feed.awaits_committees(it.data.slot) && !chain.feed.awaits_committees(next)
            })
        };
        let mut tallies = self.0.weighing.tallies.lock().await;
        let found = self.0.weighing.found.lock().quorums.clone();
        for orphan in found.into_iter().filter(|it| self.is_orphaned(it) && is_sure(it)) {
            self.0.weighing.found.lock().quorums.retain(|it| *it != orphan);
            tallies.slots.remove(&orphan.data.slot);
            self.recent().keep_quorum(KeptQuorum { stake: 0, ..orphan });
        }
    }

    fn note_growth(&self, Tallies { growth, slots }: &mut Tallies) {
        let growth = growth.get_or_insert_with(|| self.growth());
        loop {
            match growth.try_recv() {
                Ok((slot, committee)) => _ = slots.get_mut(&slot).map(|it| it.weighed.remove(&committee)),
                Err(TryRecvError::Lagged(_)) => slots.values_mut().for_each(|it| it.weighed.clear()),
                Err(TryRecvError::Empty | TryRecvError::Closed) => return,
            }
        }
    }
}
