//! The chain as Sealcast sees it: committees, validators and nodes.
//!
//! The rules are Ethereum's Electra rules with run-time constants, plus EIP-8243's sealed batches. Blocks and
//! fork choice are not here: a [`Feed`] says what the chain has decided, and [`Chain`] draws committees from it.

mod chain;
mod committees;
mod deposit;
pub mod disk;
pub mod external;
mod feed;
mod joined_keys;
mod key_table;
mod listing;
mod lottery;
mod manifest;
mod network;
mod paged;
pub mod ranking;
mod registry;
mod roster;
mod roster_change;
mod schedule;
mod shuffle;
mod signed_record;
mod stakes;
pub mod stated;
mod time;
mod told;
mod toml_file;
mod upgrade;
mod validators;

pub use chain::Chain;
pub use committees::{Assignment, Committees};
pub use deposit::Deposit;
pub use feed::{DevChain, DevFeed, EpochInfo, Feed};
pub use key_table::{KeyTable, KeyTableBuilder, KeyTableError};
pub use libp2p_identity::PeerId;
pub use listing::{NodeRecord, Signed};
pub use lottery::Lottery;
pub use manifest::{LogPrefix, Manifest};
pub use multiaddr::Multiaddr;
pub use network::{Network, NetworkError, RegistrySection};
pub use registry::{Registry, RegistryError};
pub use roster::{NumberedNode, Roster, RosterNode};
pub use roster_change::RosterChange;
pub use schedule::RosterSchedule;
pub use shuffle::shuffle;
pub use stakes::{StakeRun, Stakes};
pub use time::{Clock, Monotonic};
pub use told::{Told, ToldSoFar};
pub use toml_file::from_toml;
pub use upgrade::{Extensions, FIRST_WIRE, Upgrade};
pub use validators::{OperatorRun, Validators};
