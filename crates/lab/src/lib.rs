//! Scenarios, the devnet launcher, the simulator and attackers.

pub mod evidence;
pub mod scenario;
