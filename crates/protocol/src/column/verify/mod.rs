//! Rule 3: what waits for a signature check.

mod memberships;
mod queue;

pub(crate) use self::queue::{Entry, Haste, Lane, Queue, Route, SEAL_COST, Taken, Waiting, room_for};
