//! Lies about which votes are late, which no signature covers.
//!
//! A plain relabeller calls all of them late, so that those who hear an owed vote from it first may let it wait. A subtle one
//! calls none late, so that late votes are hurried and repaired as if they were owed.

use bytes::Bytes;
use protocol::Point;
use protocol::wire::{Delivery, Frame, Item};
use scenario::AttackKind;

use crate::Log;
use crate::attack::Attack;

/// It sends nothing of its own: the wrapper has it [`relabel`] all that the node sends.
pub(crate) struct Relabel;

impl<P: Point> Attack<P> for Relabel {}

/// The frame with all its votes called late, or none. What is no frame stays as it is.
pub(crate) fn relabel(bytes: Bytes, as_late: bool, log: &Log) -> Bytes {
    use Delivery::{Answer, Late, LateAnswer, LateWave, Urgent, Wave};
    let Ok(mut frame) = Frame::decode(&bytes) else { return bytes };
    for item in &mut frame.items {
        if let Item::Votes(.., delivery) = item
            && delivery.is_late() != as_late
        {
            *delivery = match *delivery {
                Urgent => Late,
                Late => Urgent,
                Answer => LateAnswer,
                LateAnswer => Answer,
                Wave => LateWave,
                LateWave => Wave,
            };
            log.count(AttackKind::Relabel, "messages mislabelled");
        }
    }
    frame.encode()
}
