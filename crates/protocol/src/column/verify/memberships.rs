//! Rules 1 and 8: memberships that come without their votes, to be checked ahead or as rivals.

use std::time::Duration;

use super::queue::{Entry, Lane};
use crate::column::egress::Io;
use crate::column::policy::{NOTES_PER_DUTY, RIVALS_PER_SLOT, SLACK, quota, spend};
use crate::column::shell::{Phase, SlotState};
use crate::{Form, Membership, Message, Peer, Point, Refusal, Source, Time};

/// So many singles cost a signer and its mergers little.
const SMALL_BATCH: usize = 16;

impl<P: Point> SlotState<P> {
    /// Takes a batch's membership: ahead of its votes, or as the rival of one that we hold.
    pub(crate) fn take_membership(
        &mut self,
        from: Source,
        membership: Membership,
        io: &mut Io<P>,
    ) -> Result<(), Refusal> {
        let form = Form::Batch(membership.proof.clone());
        self.screen(membership.committee, &membership.seats, &form)?;
        io.screen_signatures(from, None, &form)?;
        let duty = &mut self.duties[usize::from(membership.committee)];
        if let Source::Peer(peer) = from {
            quota(
                &mut duty.used.entry(peer).or_default().notes,
                NOTES_PER_DUTY.max(duty.rivals.most_checked()),
            )?;
        }
        if from == Source::Signer || duty.rivals.holds(&membership) {
            self.take_good_membership(from, &membership, io);
        } else if duty.rivals.has_rival_of(&membership) {
            duty.cells.contest(&membership.seats);
            let is_proof =
                duty.splits.is_crossed_by(&membership.seats) || duty.rivals.has_own_rival_of(&membership);
            if duty.rivals.spend_check(from) && (is_proof || spend(&mut self.rival_checks, RIVALS_PER_SLOT)) {
                // Its signer has yet to vote. Others' rivals may be many, so they need time while the node is idle.
                if io.now + if is_proof { Duration::ZERO } else { 8 * SLACK } < self.scene.times.third {
                    return self.queue.push(Lane::Ahead, Entry::Membership(from, membership), io.now);
                }
                self.rivals.push((from, membership));
                self.hurry_proofs(io.now);
            }
        } else if from == Source::Api || (duty.i_merge && matches!(from, Source::Peer(Peer::Node(_)))) {
            // It waits for others, as they all come at the slot's start.
            let due = io.now + SLACK;
            self.queue.push(Lane::Ahead, Entry::Membership(from, membership), due)?;
        } else {
            return Err(Refusal::OutOfTurn);
        }
        Ok(())
    }

    /// Whether this is a small batch, and a verified membership has only some of its seats.
    pub(crate) fn has_known_rival(&self, batch: &Message) -> bool {
        let (seats, duty) = (&batch.seats, &self.duties[usize::from(batch.committee)]);
        seats.len() <= SMALL_BATCH && duty.rivals.sharing(seats).any(|rival| !seats.is_subset(rival))
    }

    /// Rule 8: a rival that cuts across our own batch cannot wait, since its gatherers need that split.
    pub(crate) fn hurry_proofs(&mut self, now: Time) {
        let is_proof = |(_, rival): &mut (Source, Membership)| {
            self.duties[usize::from(rival.committee)].splits.is_crossed_by(&rival.seats)
        };
        for (from, membership) in self.rivals.extract_if(.., is_proof) {
            // A stranger's forgery must not spoil the check of our own votes.
            let lane = if matches!(from, Source::Peer(Peer::Node(_))) { Lane::Gather } else { Lane::Ahead };
            let _ = self.queue.push(lane, Entry::Membership(from, membership), now);
        }
    }

    pub(crate) fn take_good_membership(&mut self, from: Source, membership: &Membership, io: &mut Io<P>) {
        let duty = &mut self.duties[usize::from(membership.committee)];
        duty.rivals.compare(from, membership, &self.scene, io);
        duty.splits.split_along(&membership.seats, io);
        if !matches!(from, Source::Peer(_)) && !membership.seats.is_subset(duty.pool.seen()) {
            self.announced.push(membership.clone());
            if self.phase >= Phase::Following {
                self.announce(io);
            }
        }
    }
}
