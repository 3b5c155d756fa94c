//! Rule 3: from a message's arrival to its place in a tally. `intake` screens it, `turns` and `queue` say when it is
//! checked, and `checks` counts it in the `pool`. What does not fit goes to the `shelf` and the `remnants`.

pub(super) mod checks;
pub(super) mod evidence;
pub(super) mod intake;
pub(super) mod memberships;
pub(super) mod pool;
pub(super) mod queue;
pub(super) mod remnants;
pub(super) mod shelf;
pub(super) mod turns;
pub(super) mod unchecked;
