//! Rule 9: the one view of the network, which all other parts read. `peers` knows who answers, how far they are and
//! their `lag`, and `memory` who has failed us. `roll_call` and `picking` send the probes that it needs.

pub(super) mod clock;
pub(super) mod lag;
pub(super) mod memory;
pub(super) mod peers;
pub(super) mod picking;
pub(super) mod roll_call;
pub(super) mod ways;
