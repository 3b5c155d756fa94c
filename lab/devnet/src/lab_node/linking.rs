//! Spreads a large baseline network's first dials over the time before slot 0.
//!
//! A real network grows node by node. Here thousands start within seconds, and if each dialled all its peers
//! at once, the hosts would drown in handshakes. So before slot 0 each pair has its own moment, and earlier dials are
//! dropped: the core asks again.

use std::time::Duration;

use rand::Rng;
use scenario::stream;

use crate::setup::Setup;

/// From this long before slot 0, any dial goes.
const FREE_BEFORE: Duration = Duration::from_secs(3);

pub(super) fn may_dial(setup: &Setup, me: u32, peer: u32) -> bool {
    let (window, ahead) = (setup.linking, setup.clock.until(Duration::ZERO));
    // Datagrams need no handshake.
    if window.is_zero() || setup.sends_datagrams() || ahead <= FREE_BEFORE {
        return true;
    }
    // Of two roster nodes, only one dials.
    let is_ours = setup.plan.nodes[me as usize].builder || me < peer;
    let pair = u64::from(me) << 32 | u64::from(peer);
    is_ours && ahead <= FREE_BEFORE + window.mul_f64(stream(setup.plan.scenario.seed, "dial", pair).random())
}
