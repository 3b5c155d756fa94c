//! What a guest gives to the packets that it passes on, and the addresses of those who are reached that way.

use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

use crate::quota::{Quota, Rate};
use crate::share::RELAYED_UPLINK_DIVISOR;
use crate::{MAX_DATAGRAM, Peer, PublicKey, Size, Uplink};

/// For each slot, and as much again after a rest. So it ends at two thirds of any node's ceiling.
const DATAGRAMS_PER_SLOT: u64 = 4096;
const BYTES_PER_SLOT: u64 = 2 << 20;
/// `100::/32`, which is reserved, and routed nowhere.
const PREFIX: [u8; 4] = [1, 0, 0, 0];

/// A public key's first bytes, by which a detour names the packet's receiver.
pub(crate) type Name = [u8; 8];

pub(crate) fn name_of(key: &PublicKey) -> Name {
    std::array::from_fn(|index| key.0[index])
}

impl Size {
    /// What a payload comes to on each link of a detour, where each of its datagrams travels behind two names.
    pub fn of_detour(payload: usize) -> Self {
        let direct = Self::of(payload);
        let wrapped = |datagram| Self::in_parts(2 * size_of::<Name>() + datagram);
        let (full, last) = (direct.datagrams - 1, wrapped((direct.bytes - 1) % MAX_DATAGRAM + 1));
        Self {
            datagrams: full * wrapped(MAX_DATAGRAM).datagrams + last.datagrams,
            bytes: full * wrapped(MAX_DATAGRAM).bytes + last.bytes,
        }
    }
}

/// A guest passes a packet on only while all that it has sent, its own packets included, leaves some of this.
#[derive(Debug)]
pub struct DetourShare {
    slot: Duration,
    datagrams: (Quota, Rate),
    bytes: (Quota, Rate),
}

impl DetourShare {
    /// Full at first.
    pub fn new(uplink: Uplink, slot: Duration) -> Self {
        let share = |per_slot: u64, most: u64| {
            let per_second = (per_slot as f64 / slot.as_secs_f64()) as u64;
            (Quota::default(), Rate { per_second: per_second.min(most), burst: per_slot.min(most) })
        };
        let bytes = share(BYTES_PER_SLOT, uplink.bits_per_second / 8 / RELAYED_UPLINK_DIVISOR);
        Self { slot, datagrams: share(DATAGRAMS_PER_SLOT, u64::MAX), bytes }
    }

    /// Counts what has been sent.
    pub fn charge(&mut self, sent: Size, now: Duration) {
        for ((quota, rate), cost) in [(&mut self.datagrams, sent.datagrams), (&mut self.bytes, sent.bytes)] {
            quota.charge(*rate, cost as u64, now);
            quota.forgive(*rate, self.slot, now);
        }
    }

    /// Whether another packet may be passed on.
    pub fn has_room(&self, now: Duration) -> bool {
        [self.datagrams, self.bytes].iter().all(|(quota, rate)| quota.wait(*rate, 0, now).is_zero())
    }
}

/// Stands for the source of what a guest has brought from a sender, so that cookies and return paths work as for any other.
pub(crate) fn address_behind(guest: u32, sender: Name) -> SocketAddr {
    let mut octets = [0; 16];
    octets.copy_from_slice(&[&PREFIX[..], &guest.to_be_bytes(), &sender].concat());
    // No socket sends to port 0, and no fellow is told of it.
    (Ipv6Addr::from(octets), 0).into()
}

/// The guest and the receiver that such an address stands for.
pub(crate) fn way_of(address: SocketAddr) -> Option<(Peer, Name)> {
    let SocketAddr::V6(address) = address else { return None };
    let octets = address.ip().octets();
    let (&guest, name) = octets.strip_prefix(&PREFIX)?.split_first_chunk()?;
    Some((Peer::Guest(u32::from_be_bytes(guest)), name.try_into().ok()?))
}
