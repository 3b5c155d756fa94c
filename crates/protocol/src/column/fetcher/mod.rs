//! Rules 6 to 8, 10 and 12: repair. It finds out what this node lacks, and asks for that.
//!
//! It owns every request and digest that the node sends, and only reads the tally. It is lent one thing of another part,
//! the third hop's [`Following`], since its walk changes suppliers and gives turns. All else that it needs done, it returns.
//!
//! Each of the `rounds` compares `digests`, which may leave a duty in `doubt`. Then `walking` picks a merger to ask, and
//! `cutting` finds who can cut a piece that is in the way. They only plan `requests`: the `scheduler` sends them all, out of
//! one `allowance`. If a whole column fails, `replacing` turns to the next. Votes that a merger cannot check are found by
//! its `referrals`.

mod allowance;
mod audit;
mod comparing;
mod cuts;
mod cutting;
mod digests;
mod doubt;
mod neighbours;
mod readiness;
mod referrals;
mod repair;
mod replacing;
mod requests;
mod richest;
mod rounds;
mod scheduler;
mod state;
mod takeover;
mod walk;
mod walking;

pub(crate) use self::cutting::Sought;
pub(crate) use self::digests::{Likeness, Reply};
pub(crate) use self::readiness::Readiness;
pub(crate) use self::referrals::Learnt;
pub(crate) use self::repair::Repair;
pub(crate) use self::requests::Ask;
pub(crate) use self::state::{Fetcher, Unfinished};
pub(crate) use self::walking::Lack;
#[cfg(test)]
pub(crate) use self::{
    allowance::Allowance,
    digests::Digests,
    doubt::{Doubt, Finding},
    repair::Lacking,
};
