//! Rule 3: who may send what, and what is checked when.
//!
//! It owns all that waits: for the chain to name its value (`values`), or for a signature check (`queue`, `memberships`).
//! `screen` refuses what is out of turn at no cost in checks, `favours` says what there may be no room for, and `job` makes the next
//! joint check. It counts nothing and sends nothing. Whether a message is worth a check, and how soon, is for the part
//! that expects it to say.

mod favours;
mod job;
mod memberships;
mod queue;
mod screen;
mod values;

pub(crate) use self::favours::{is_orphan, promise};
pub(crate) use self::job::{Job, make_job, urgency_of_spare};
pub(crate) use self::memberships::Memberships;
pub(crate) use self::queue::{Entry, Queue};
#[cfg(test)]
pub(crate) use self::queue::{Haste, Taken};
pub(crate) use self::screen::{has_begun, route_of, screen};
pub(crate) use self::values::{Parked, Values};
