//! Rule 9: the one view of the network, which all parts read. It sends only probes and alerts, and never a vote.
//!
//! `peers` knows who answers, how far they are and their `lag`, and `clock` how far we are from their time. `memory` has who
//! has failed us, which `censors` finds. `roll_call` sends the probes that it needs, and the `standby`
//! finds a column that is gone.
//!
//! A slot is *troubled* once many peers are silent, and the node then relies only on those that have answered. A merger that
//! has left out a third of the owed votes is *shunned* for 256 slots: it is followed and asked last.

mod censors;
mod clock;
mod lag;
mod memory;
mod peers;
mod roll_call;
mod standby;

pub(crate) use self::censors::remember_censors;
pub(crate) use self::clock::{Clock, stamp};
#[cfg(test)]
pub(crate) use self::lag::Lag;
pub(crate) use self::memory::{Memory, Shown};
pub(crate) use self::peers::Peers;
#[cfg(test)]
pub(crate) use self::roll_call::alert;
pub(crate) use self::roll_call::{RollCall, measure, take_pulse_ahead};
pub(crate) use self::standby::Standby;
