//! The product's own stack: the core over [`Datagrams`].

use chain::Roster;
use protocol::column::Column;
use protocol::{Role, Settings, Topology};
use types::NodeId;

use crate::datagrams::{Datagrams, Setup};
use crate::{Config, Core, Endpoint, GRID, Stack, Transport};

pub(crate) struct GridStack {
    settings: Settings,
    region: Option<String>,
    uplink_mbit_s: f64,
}

impl GridStack {
    pub(crate) fn new(config: &Config, settings: Settings) -> Self {
        Self { settings, region: config.region.clone(), uplink_mbit_s: config.uplink_mbit_s }
    }
}

impl Stack for GridStack {
    fn name(&self) -> &'static str {
        GRID
    }

    fn topology(&self, roster: &Roster) -> Topology {
        let nodes = roster.active().map(|(id, node)| (id, node.region.as_deref()));
        Topology::of_roster(nodes, |id| roster.nodes()[id.index()].reachable, &self.settings)
    }

    fn core(&self, node: Option<NodeId>) -> Core {
        let role = node.map_or_else(|| Role::Builder { region: self.region.clone() }, Role::Member);
        Box::new(Column::new(role, self.uplink_mbit_s, rand::random()))
    }

    fn transport(&self, endpoint: Endpoint<'_>) -> anyhow::Result<Box<dyn Transport>> {
        Ok(Box::new(Datagrams::new(Setup::for_node(endpoint)?)?))
    }
}
