//! Scenarios, the devnet launcher, the simulator and attackers.
