//! The one way out.

mod forwards;
mod io;
mod limiter;
mod outbox;

pub(crate) use self::forwards::Forwards;
pub(crate) use self::io::{Io, votes};
pub(crate) use self::limiter::{Favour, Need};
pub(crate) use self::outbox::Turn;
#[cfg(test)]
pub(crate) use self::{limiter::Limiter, outbox::Outbox};
