//! Rules 6 to 8, 10 and 12. Each of the `rounds` compares `digests`, which may leave a duty in `doubt`. Then `walking` picks a
//! merger to ask, and `cutting` finds who can cut a piece that is in the way. They only plan `requests`: the `scheduler`
//! sends them all, out of one `allowance`. If a whole column fails, `replacing` turns to the next. Votes that a merger cannot
//! check are found by its `referrals`, or by a guest's `search`.

mod allowance;
mod audit;
mod cuts;
mod cutting;
mod digests;
mod doubt;
mod readiness;
mod referrals;
mod replacing;
mod requests;
mod richest;
mod rounds;
mod scheduler;
mod takeover;
mod walk;
mod walking;

pub(crate) use self::allowance::Allowance;
pub(crate) use self::cuts::Cuts;
pub(crate) use self::digests::{Digests, Likeness};
pub(crate) use self::doubt::Doubt;
pub(crate) use self::readiness::Readiness;
pub(crate) use self::referrals::{Learnt, Referrals, Referred};
pub(crate) use self::requests::{Ask, Requests};
pub(crate) use self::richest::Richest;
pub(crate) use self::takeover::Takeover;
pub(crate) use self::walk::{MUCH, Walk};
#[cfg(test)]
pub(crate) use self::{digests::Reply, doubt::Finding};
