//! What attackers do on the grid, where anyone can send to anyone and totals are answers.

pub(crate) mod censor;
pub(crate) mod requests;
mod routes;
mod sums;
#[cfg(test)]
mod tests;
