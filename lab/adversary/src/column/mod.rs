//! What attackers do on the grid, where anyone can send to anyone and totals are answers.

pub(crate) mod alarm;
pub(crate) mod bridge;
pub(crate) mod call;
pub(crate) mod censor;
pub(crate) mod count;
pub(crate) mod dribble;
pub(crate) mod frame;
pub(crate) mod mislead;
pub(crate) mod notice;
pub(crate) mod outbid;
pub(crate) mod relabel;
pub(crate) mod requests;
mod routes;
#[cfg(test)]
mod rule_tests;
pub(crate) mod split;
pub(crate) mod stand;
mod sums;
#[cfg(test)]
mod tests;
pub(crate) mod turns;
pub(crate) mod wave;
