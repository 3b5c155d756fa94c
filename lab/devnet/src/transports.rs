//! The two kinds of transport, as the lab shapes them and joins them as a guest.

use baselines::gossipsub::Pubsub;
use baselines::links::{self, WrapSocket};
use chain::Network;
use node::Transport;
use node::datagrams::{self, Datagrams};
use node::identity::Identity;

use crate::setup::Setup;
use crate::wan::Wan;

/// The scenario's network, as the sockets of one node and its made-up identities meet it.
#[derive(Clone)]
pub(crate) enum Shaping {
    Links(WrapSocket),
    Datagrams(Wan),
}

impl Shaping {
    pub(crate) fn of_links(&self) -> Option<WrapSocket> {
        if let Shaping::Links(wrap) = self { Some(wrap.clone()) } else { None }
    }

    pub(crate) fn of_datagrams(&self) -> Option<&Wan> {
        if let Shaping::Datagrams(wan) = self { Some(wan) } else { None }
    }
}

/// A transport that only dials, for an identity that is not on the roster.
pub(crate) fn for_guest(
    setup: &Setup,
    network: &Network,
    identity: Identity,
    shaping: Option<&Shaping>,
) -> anyhow::Result<Box<dyn Transport>> {
    let Some(baseline) = setup.strategy.baseline() else {
        let mut guest = datagrams::Setup::guest(&identity, network)?;
        guest.shaper = shaping.and_then(Shaping::of_datagrams).map(Wan::shaper);
        return Ok(Box::new(Datagrams::new(guest)?));
    };
    let guest = links::Setup::new(identity, links::protocol_name(network, baseline.name()));
    let guest = links::Setup { wrap_socket: shaping.and_then(Shaping::of_links), ..guest };
    Ok(Box::new(Pubsub::new(guest, baseline, &network.spec)?))
}
