//! Scenarios, the devnet launcher, the simulator and attackers.

pub mod attack;
pub mod devnet;
pub mod evidence;
pub mod experiments;
pub mod scenario;
pub mod sim;
