//! Rule 9: the one view of the network, which all other parts read. `peers` knows who answers, how far they are and
//! their `lag`, and `memory` who has failed us. `roll_call` and `picking` send the probes that it needs.

mod clock;
mod lag;
mod memory;
mod peers;
mod picking;
mod roll_call;

pub(crate) use self::clock::{Clock, stamp};
#[cfg(test)]
pub(crate) use self::lag::Lag;
pub(crate) use self::memory::{Memory, Shown};
pub(crate) use self::peers::Peers;
pub(crate) use self::roll_call::{PULSE, RollCall, alert, sample};
