//! The first core, `grid`, over [`Links`].

use chain::Roster;
use protocol::{Topology, grid};
use types::NodeId;

use crate::links::{Links, Setup};
use crate::{Config, Core, Endpoint, GRID, Stack, Transport};

pub(crate) struct GridStack {
    settings: grid::Settings,
    region: Option<String>,
}

impl GridStack {
    pub(crate) fn new(config: &Config, settings: grid::Settings) -> Self {
        Self { settings, region: config.region.clone() }
    }
}

impl Stack for GridStack {
    fn name(&self) -> &'static str {
        GRID
    }

    fn topology(&self, roster: &Roster) -> Topology {
        Topology::new(roster.active().map(|(id, node)| (id, node.region.as_deref())), self.settings.shape())
    }

    fn core(&self, node: Option<NodeId>) -> Core {
        let role =
            node.map_or_else(|| grid::Role::Builder { region: self.region.clone() }, grid::Role::Member);
        Box::new(grid::Grid::new(role, self.settings.clone(), rand::random()).with_receipts())
    }

    fn transport(&self, endpoint: Endpoint<'_>) -> anyhow::Result<Box<dyn Transport>> {
        Ok(Box::new(Links::new(Setup::for_node(endpoint)?)?))
    }
}
