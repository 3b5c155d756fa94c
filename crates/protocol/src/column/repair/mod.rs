//! Rules 6 to 8, 10 and 12. Each of the `rounds` compares `digests`, which may leave a duty in `doubt`. Then `walking` picks a
//! merger to ask, and `cutting` finds who can cut a piece that is in the way. They only plan `requests`: the `scheduler`
//! sends them all, out of one `allowance`. If a whole column fails, `replacing` turns to the next. Votes that a merger cannot
//! check are found by its `referrals`, or by a guest's `search`.

pub(super) mod allowance;
pub(super) mod audit;
pub(super) mod cuts;
pub(super) mod cutting;
pub(super) mod digests;
pub(super) mod doubt;
pub(super) mod holding;
pub(super) mod readiness;
pub(super) mod referrals;
pub(super) mod replacing;
pub(super) mod requests;
pub(super) mod richest;
pub(super) mod rivals;
pub(super) mod rounds;
pub(super) mod scheduler;
pub(super) mod search;
pub(super) mod splits;
pub(super) mod takeover;
pub(super) mod walk;
pub(super) mod walking;
