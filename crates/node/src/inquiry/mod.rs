//! Asks other nodes whose votes entered the network through them, so that "did not vote" is never inferred from silence.
//! The wire is in `docs/inquiries.md`, and the reasons are in `journal/asking-who-voted.md`.
//!
//! - [`Witness`] answers, from what this process has taken in. It names validators by index, under any value.
//! - [`Asker`] asks each roster node until it answers, and keeps the [`Replies`].
//! - A node that does not answer at once is also asked through a [`relay`].
//! - A name is a peer's bare word. It can keep a key from being called idle, and never makes one live.
//!
//! None of that is sent unless a client or a signer asks about a key that is in no aggregate, and it keeps to a [`Share`].
//! Only the [`closing`] comparison follows every slot. No part has I/O or reads a clock.

mod asker;
pub(crate) mod closing;
mod hosts;
mod lately;
pub(crate) mod relay;
mod replies;
mod share;
mod signed;
#[cfg(test)]
mod tests;
mod wire;
mod witness;

use std::time::Duration;

pub(crate) use asker::{Ask, Asker, Subject};
pub(crate) use lately::Lately;
pub(crate) use replies::{Demand, Doubt, Replies};
pub(crate) use share::{Room, Share};
pub(crate) use signed::Signed;
pub(crate) use wire::{Answer, Question, Route};
pub(crate) use witness::{Witness, slots_per_step, sure_uptime};

/// Between two clocks that are each within 250 ms of the time, as far as a node can measure that.
pub(crate) const WIDEST_GAP: Duration = Duration::from_millis(550);
