//! Attackers: one file for each kind that a scenario can name.
//!
//! An attacker is a wrapper round an honest core, which it leaves alone outside its windows. Inside one, it filters
//! what the core hears and says, and adds messages of its own. The same code runs on real processes, with real keys,
//! and in the simulator.
//!
//! Attackers collude: each can sign for the validators of all the nodes in its window. They share nothing at run
//! time, and draw only from the scenario's seed. They do not attack each other.
//!
//! Some kinds have several [variants](scenario::Variant). Unless the scenario names one, `cast` deals them all out.
//!
//! | file | job |
//! | --- | --- |
//! | `wrapper` | stands between the driver and the honest core, and paces the attacks |
//! | `knowledge` | what an attacker has learnt from its core's inputs and outputs |
//! | `hand`, `routes` | what an attack can do: sign, choose a victim, and get a message looked at under each strategy |
//! | `column` | the routes, the requests and the censor on the grid, and the attacks on single rules of the core |
//! | `attack`, `conspiracy` | what every attack can do, and what all attackers know of each other |
//! | `keys`, `log` | signing, and the count of what was sent |

mod attack;
mod cast;
mod censor;
mod column;
mod conspiracy;
mod echo;
mod equivocate;
mod forge;
mod forgery;
mod hand;
mod harvest;
mod junk;
mod keys;
mod knowledge;
mod log;
mod overlap;
mod replay;
mod routes;
mod smuggle;
mod sybil;
#[cfg(test)]
mod tests;
mod trickle;
mod withhold;
mod wrapper;

use std::sync::Arc;

use protocol::{Point, Strategy};
use scenario::AttackKind;
use types::NodeId;

pub use self::conspiracy::Conspiracy;
use self::hand::Hand;
pub use self::junk::raw_frame;
pub use self::keys::{InteropKeys, Keys, Signable};
pub use self::log::Log;
use self::wrapper::Wrapper;

impl Conspiracy {
    /// Puts the attacks of `node` round its honest core. A node that has none gets its core back.
    pub fn wrap<P: Point>(
        self: &Arc<Self>,
        node: NodeId,
        honest: Box<dyn Strategy<P>>,
        keys: impl Keys<P> + 'static,
        log: &Log,
    ) -> Box<dyn Strategy<P>> {
        let windows: Vec<_> = self.windows_of(node).flat_map(|it| cast::of_node(it, node)).collect();
        if windows.is_empty() {
            return honest;
        }
        Box::new(Wrapper::new(self.clone(), node, None, windows, honest, Box::new(keys), log.clone()))
    }

    /// The core of one of those identities, to be driven as a guest's. It needs slots and values like any core.
    pub fn sybil<P: Point>(
        self: &Arc<Self>,
        node: NodeId,
        number: u32,
        keys: impl Keys<P> + 'static,
        log: &Log,
    ) -> Box<dyn Strategy<P>> {
        let windows = self.windows_of(node).filter(|it| it.kind == AttackKind::Sybil && number < it.k);
        let (windows, core) = (windows.map(|it| cast::of_sybil(it, number)).collect(), Box::new(sybil::Idle));
        Box::new(Wrapper::new(self.clone(), node, Some(number), windows, core, Box::new(keys), log.clone()))
    }
}
