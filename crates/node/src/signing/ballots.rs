//! From what a signer releases, by committee position, to what the core takes, by seat.

use std::sync::Arc;

use chain::Committees;
use protocol::{BatchProof, CommitteeIndex, Form, Message, Point, SlotView, Value};
use signer::{Ballot, Duty};
use types::{Seats, Slot, ValidatorIndex};

/// A validator's duty, if it has one in this slot. Its home is left at 0.
pub(super) fn duty_in(committees: &Committees, slot: Slot, validator: ValidatorIndex) -> Option<Duty> {
    let place = committees.assignment(validator).filter(|place| place.slot == slot)?;
    let (committee, position, committee_size) = (place.committee, place.position, place.committee_len);
    Some(Duty { validator, committee, position, committee_size, home: 0 })
}

fn seats(view: &SlotView, duties: &[Duty]) -> Option<(CommitteeIndex, Seats)> {
    let index = CommitteeIndex::try_from(duties.first()?.committee).ok()?;
    let committee = view.committee(index)?;
    // After a reorg the chain's committees may not be the view's, and the core does not check our own votes.
    let seat = |duty: &Duty| {
        let seat = committee.seat_at(duty.position as usize)?;
        (committee.size() == duty.committee_size as usize && committee.validator(seat) == duty.validator)
            .then_some(seat)
    };
    Some((index, duties.iter().map(seat).collect::<Option<_>>()?))
}

/// A signer's membership as the core takes it. None if it is not of this slot's committees.
pub fn membership_by_seat<P: Point>(
    view: &SlotView,
    membership: &signer::Membership<P>,
) -> Option<protocol::Membership> {
    let (committee, seats) = seats(view, &membership.members)?;
    let proof = BatchProof {
        batcher: view.committee(committee)?.seat_of(membership.batcher)?,
        seal: membership.seal.to_bytes(),
        batcher_signature: membership.batcher_signature.to_bytes(),
    };
    Some(protocol::Membership { committee, seats, proof: Arc::new(proof) })
}

/// The same for a ballot for `value`.
pub fn message_of<P: Point>(view: &SlotView, value: &Arc<Value>, ballot: &Ballot<P>) -> Option<Message> {
    let ((committee, seats), form) = match ballot {
        Ballot::Single(..) => (seats(view, ballot.voters())?, Form::Single),
        Ballot::Batch(membership, _) => {
            let protocol::Membership { committee, seats, proof } = membership_by_seat(view, membership)?;
            ((committee, seats), Form::Batch(proof))
        }
    };
    Some(Message { committee, value: value.clone(), seats, signature: ballot.signature().to_bytes(), form })
}
