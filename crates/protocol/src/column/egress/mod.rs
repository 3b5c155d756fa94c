//! The one way out. All parts send, trace and refuse through `io`, which also lends them the time and what `watch` knows.
//!
//! The `outbox` lets frames out no faster than the uplink carries them, the most urgent first, and the `limiter` keeps them
//! under the node's ceiling. Every push of votes passes `forwards`, which keeps promise 2. `picking` chooses
//! peers that can be reached, and probes those of which that is not known.

mod forwards;
mod io;
mod limiter;
mod outbox;
mod picking;
mod strangers;

pub(crate) use self::forwards::Forwards;
pub(crate) use self::io::{Io, votes};
pub(crate) use self::limiter::{Favour, Need};
pub(crate) use self::outbox::Turn;
pub(crate) use self::strangers::{SECOND, SUM, StrangersPool, time_in_pool};
#[cfg(test)]
pub(crate) use self::{limiter::Limiter, outbox::Outbox};
