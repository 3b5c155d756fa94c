//! Where false credentials have lately come from. It is exact, so no number of them puts an honest address in doubt.
//!
//! Each entry took a check, and those are rationed, so there are 70,000 at most.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// After the last failure. To stay out of doubt and still take all checks, an attacker needs 30,000 subnets.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(300);
const SWEEP_EVERY: Duration = Duration::from_secs(10);
const OF_ADDRESS: u8 = 8;
const OF_SUBNET: u8 = 32;

/// Some addresses: how many bits they share, and those bits.
pub(crate) type Block = (u8, u64);

/// What one machine has: an address, or a /64 of IPv6.
pub(crate) fn host_of(address: SocketAddr) -> Block {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => (32, ip.to_bits().into()),
        IpAddr::V6(ip) => (64, (ip.to_bits() >> 64) as u64),
    }
}

/// The smallest block that is routed by itself: a /24, or a /48.
pub(crate) fn subnet_of(address: SocketAddr) -> Block {
    let (length, bits) = host_of(address);
    (length - length / 4, bits >> (length / 4))
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Failed {
    Never,
    /// It has, or another address in its subnet.
    Sometimes,
    TooOften,
}

/// How many each block has had, and when that is forgotten.
#[derive(Default)]
pub(crate) struct Failures {
    counts: HashMap<Block, (u8, Duration)>,
    next_sweep: Duration,
}

impl Failures {
    /// Only an address's first few count against its subnet, so it cannot shut its neighbours out.
    pub(crate) fn note(&mut self, now: Duration, from: SocketAddr) {
        if self.next_sweep <= now {
            self.counts.retain(|_, (_, until)| now < *until);
            self.next_sweep = now + SWEEP_EVERY;
        }
        let subnet = (self.count(now, host_of(from)) < OF_ADDRESS).then(|| subnet_of(from));
        for block in subnet.into_iter().chain([host_of(from)]) {
            self.counts.insert(block, (self.count(now, block).saturating_add(1), now + FORGOTTEN_AFTER));
        }
    }

    pub(crate) fn of(&self, now: Duration, from: SocketAddr) -> Failed {
        match (self.count(now, host_of(from)), self.count(now, subnet_of(from))) {
            (0, 0) => Failed::Never,
            (..OF_ADDRESS, ..OF_SUBNET) => Failed::Sometimes,
            _ => Failed::TooOften,
        }
    }

    fn count(&self, now: Duration, block: Block) -> u8 {
        self.counts.get(&block).filter(|(_, until)| now < *until).map_or(0, |(count, _)| *count)
    }
}
