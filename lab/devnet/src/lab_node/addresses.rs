//! NATs and new addresses, as a node's peers see them.
//!
//! No socket moves. Each node rewrites the source of what it reads to the address that its sender has by the plan, and
//! sends on only what is meant for such an address. So the real transport must find and prove each new one.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use net::{Batch, Outlet, Shaper};

use crate::setup::Setup;

/// Made-up hosts count up from here, in RFC 2544's range. No datagram leaves for one.
const MADE_UP: u32 = Ipv4Addr::new(198, 18, 0, 0).to_bits();

/// Puts the plan's addresses above node `me`'s shaper.
pub(super) fn translate(setup: &Arc<Setup>, me: u32, below: Box<dyn Shaper>) -> Box<dyn Shaper> {
    if setup.plan.is_open() { Box::new(Translated { setup: setup.clone(), me, below }) } else { below }
}

struct Translated {
    setup: Arc<Setup>,
    me: u32,
    below: Box<dyn Shaper>,
}

impl Translated {
    /// The socket of the node that has this port, and where it seems to be. `shift` gives the moment, from the present
    /// and the time that a datagram is on its way.
    fn addresses(&self, port: u16, shift: fn(Duration, Duration) -> Duration) -> Option<[SocketAddr; 2]> {
        let (plan, node) = (&self.setup.plan, self.setup.ports.node_at(port)?);
        let time = self.setup.clock.elapsed().map(|now| shift(now, plan.round_trip(self.me, node) / 2));
        let moves = plan.moves_of(node).filter(|at| Some(*at) <= time).count() as u32;
        let real = SocketAddr::new(self.setup.ip(node), port);
        match moves + u32::from(plan.nodes[node as usize].unreachable) {
            0 => None,
            nth => Some([real, (Ipv4Addr::from_bits(MADE_UP + nth), port).into()]),
        }
    }
}

impl Shaper for Translated {
    fn bound(&mut self, outlet: Outlet) {
        self.below.bound(outlet);
    }

    fn outgoing(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        for (to, bytes) in std::mem::take(datagrams).iter() {
            match self.addresses(to.port(), Duration::saturating_add) {
                None => datagrams.push(to, bytes),
                Some([real, seeming]) if to == seeming => datagrams.push(real, bytes),
                Some(_) => {}
            }
        }
        self.below.outgoing(now, datagrams);
    }

    fn incoming(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        self.below.incoming(now, datagrams);
        for (from, bytes) in std::mem::take(datagrams).iter() {
            let addresses = self.addresses(from.port(), Duration::saturating_sub);
            datagrams.push(addresses.map_or(from, |[_, seeming]| seeming), bytes);
        }
    }

    fn next_due(&self) -> Option<Duration> {
        self.below.next_due()
    }
}
