//! Authenticated, encrypted datagrams between any two nodes, with no handshake. The wire is in `docs/datagrams.md`.
//!
//! - A payload arrives whole and at most once, or not at all, and in any order. Nothing is acknowledged or sent again.
//! - Two roster nodes with inbound ports need exchange nothing but payloads, whether either has just restarted or not.
//! - A path with a small MTU or a policer is found by probes, and then gets small datagrams, or no bursts.
//! - Anyone else keeps a return path open with a hello each second. No payload goes to an address that is neither on
//!   the roster nor proved.
//! - A packet counts against a peer only once it is known to be that peer's, fresh, and no replay.
//! - All strangers together have a fixed share of what is taken and of the uplink, and are sent to last.
//! - Those that prove an active validator key are *members*, and have places and a share apart from the others'.
//! - It assumes clocks within [`CLOCK_TOLERANCE`] of each other. It gives no forward secrecy.
//!
//! [`Endpoint`] is the protocol, and has no I/O, clock or thread. [`Socket`] runs one over UDP, on Linux.

mod admission;
mod batch;
mod calls;
mod candidates;
mod config;
mod constants;
mod cookie;
mod counters;
mod detour;
mod earnings;
mod endpoint;
mod failures;
mod fellows;
mod keys;
mod pacer;
mod packet;
mod parts;
mod peers;
mod quota;
mod refusal;
mod replay;
mod share;
mod sieve;
mod socket;
mod strays;
mod time;
mod trials;

pub use admission::Application;
pub use batch::Batch;
pub use config::{Config, Limits};
pub use constants::{BadConstants, Constants, Difference};
pub use counters::{Counters, Dropped};
pub use detour::DetourShare;
pub use endpoint::{Endpoint, Event, Inquiry, Origin};
pub use keys::{Identity, PublicKey};
pub use pacer::{Pacer, Priority, Uplink};
pub use packet::{MAX_DATAGRAM, MAX_PAYLOAD, OVERHEAD};
pub use parts::{MAX_SLICE_DATAGRAM, MAX_SPLIT_PAYLOAD, Size};
pub use peers::{FIRST_MEMBER, FIRST_STRANGER, LEASE, Listed, Peer};
pub use quota::{Quota, Rate};
pub use refusal::Refusal;
pub use replay::CLOCK_TOLERANCE;
pub use sieve::Sieve;
pub use socket::{Contact, Family, Options, Outlet, Shaper, Socket, Waker};
pub use time::Now;
pub use trials::{Extent, PathFault};
