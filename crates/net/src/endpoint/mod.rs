//! One node's end of the transport, with no I/O, clock, thread or randomness of its own.
//!
//! Upon a datagram, call [`Endpoint::receive`]. After any call, and at [`Endpoint::next_due`], call
//! [`Endpoint::transmit`] and send what it gives; then take the [events](Endpoint::poll_event).

mod addresses;
mod clocks;
mod detours;
mod hellos;
mod members;
mod moves;
mod outgoing;
mod probes;
mod receive;
mod relays;
mod send;
mod state;
#[cfg(test)]
mod tests;

pub use self::state::{Endpoint, Event, Inquiry, Origin};
