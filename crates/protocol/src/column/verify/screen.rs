//! What is refused at no cost in signature checks.

use types::Seats;

use crate::column::handover::Route;
use crate::column::policy::{SKEW, Scene};
use crate::column::tally::Duty;
use crate::wire::Delivery;
use crate::{CommitteeIndex, Form, Message, Peer, Refusal, Time};

/// Two honest clocks can be twice the skew apart.
pub(crate) fn has_begun(scene: &Scene, now: Time) -> Result<(), Refusal> {
    if now + 2 * SKEW < scene.view.start { Err(Refusal::TooEarly) } else { Ok(()) }
}

pub(crate) fn screen(
    committee: CommitteeIndex,
    seats: &Seats,
    form: &Form,
    scene: &Scene,
) -> Result<(), Refusal> {
    form.screen(seats, scene.view.committee(committee).ok_or(Refusal::Malformed)?)
}

/// Rule 3: who may send what.
pub(crate) fn route_of<P>(
    peer: Peer,
    message: &Message,
    delivery: Delivery,
    is_asked_for: bool,
    duty: &Duty<P>,
    scene: &Scene,
    now: Time,
) -> Result<Route, Refusal> {
    let committee = message.committee;
    let is_in_column = duty.i_merge && scene.place.merger_for(peer, committee).is_some();
    if message.form != Form::Merge {
        return Ok(match delivery {
            _ if is_asked_for => Route::Answer,
            _ if delivery.is_wave() && is_in_column => Route::Column,
            _ => Route::Carried(now),
        });
    }
    // Identities cost nothing, so a merge from off the roster would be an unsealed bundle from anyone.
    if is_asked_for && scene.place.row_of(peer).is_some() {
        return Ok(Route::Answer);
    }
    if delivery.is_answer()
        || !is_in_column
        || scene.place.takeovers(committee) > 0
        || scene.committee(committee).common_home(&message.seats).is_none()
    {
        return Err(Refusal::OutOfTurn);
    }
    Ok(Route::Column)
}
