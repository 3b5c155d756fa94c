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

/// The frame with owed votes called late and late ones last, or with none called late. What is no frame stays as it is.
pub(crate) fn relabel(bytes: Bytes, as_late: bool, log: &Log) -> Bytes {
    use Delivery::{Answer, Last, LastWave, Late, LateAnswer, LateWave, Urgent, Wave};
    let Ok(mut frame) = Frame::decode(&bytes) else { return bytes };
    for item in &mut frame.items {
        let Item::Votes(.., delivery) = item else { continue };
        let lie = match (*delivery, as_late) {
            (Urgent, true) => Late,
            (Answer, true) => LateAnswer,
            (Wave, true) => LateWave,
            (Late, true) => Last,
            (LateWave, true) => LastWave,
            (Late | Last, false) => Urgent,
            (LateAnswer, false) => Answer,
            (LateWave | LastWave, false) => Wave,
            (same, _) => same,
        };
        if std::mem::replace(delivery, lie) != lie {
            log.count(AttackKind::Relabel, "messages mislabelled");
        }
    }
    frame.encode()
}
