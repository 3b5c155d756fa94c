//! The `[protocol]` table: the other sides of the design's trade-offs.

use baselines::gossip;

use super::Scenario;

/// What `[protocol]` sets.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// The largest batch whose membership is sent at the slot's start, rather than with the vote.
    pub announce_up_to: usize,
    /// The smallest group of votes that is batched.
    pub min_batch: usize,
    /// The `[protocol.gossip]` table, for `flat` and `subnets`.
    pub gossip: gossip::Settings,
    /// All other keys.
    pub grid: protocol::Settings,
}

impl Scenario {
    /// The `[protocol]` table with its defaults filled in.
    ///
    /// # Panics
    /// If the scenario was not validated, and the table is wrong.
    pub fn settings(&self) -> Settings {
        Settings::read(self.protocol.clone()).expect("the scenario was validated")
    }
}

impl Settings {
    pub(super) fn read(mut table: toml::Table) -> Result<Self, toml::de::Error> {
        Ok(Settings {
            announce_up_to: table
                .remove("announce_up_to")
                .map_or(Ok(signer::ANNOUNCE_UP_TO), toml::Value::try_into)?,
            min_batch: table.remove("min_batch").map_or(Ok(2), toml::Value::try_into)?.max(2),
            gossip: table.remove("gossip").map_or(Ok(gossip::Settings::default()), toml::Value::try_into)?,
            grid: table.try_into()?,
        })
    }
}
