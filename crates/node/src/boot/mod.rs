//! Joining by one address. `docs/boot.md` has the protocol and its limits.
//!
//! A newcomer believes only its boot hash, which its operator or its chain gives. A boot node can waste its time, and
//! nothing more. Every roster node is a boot node, over TCP and on a thread of its own, so votes never wait for it.

mod address;
mod download;
mod files;
mod join;
mod listener;

pub use self::address::BootAddress;
pub(crate) use self::address::{BootFile, ROUTE};
pub(crate) use self::files::warn_of_other_files;
pub(crate) use self::join::join;
pub(crate) use self::listener::serve;
