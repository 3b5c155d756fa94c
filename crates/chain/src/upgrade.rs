//! How a chain moves its nodes to another version of the wire: it names the version's first epoch, well ahead.

use std::collections::BTreeMap;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use types::Epoch;

/// The version of a network that has had no upgrade. A release that adds a version leaves this as it is.
pub const FIRST_WIRE: u8 = 5;

/// What a later release adds to a change, by name. A node keeps it and hands it on, and passes over the names that it
/// does not know. So nothing that all nodes must agree on belongs here.
pub type Extensions = BTreeMap<String, String>;

/// From this epoch on, all nodes speak this version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// Its first epoch.
    #[serde(deserialize_with = "maybe_quoted")]
    pub epoch: Epoch,
    /// The version of the wire.
    #[serde(deserialize_with = "maybe_quoted")]
    pub wire: u8,
}

impl Upgrade {
    /// The version in `epoch`, given a network's upgrades in order of epoch.
    pub fn wire_in(upgrades: &[Upgrade], epoch: Epoch) -> u8 {
        upgrades.iter().rfind(|it| it.epoch <= epoch).map_or(FIRST_WIRE, |it| it.wire)
    }
}

/// No release speaks an earlier version, so naming one would stop every node.
pub(crate) fn check_wire(wire: u8) -> Result<(), String> {
    if wire < FIRST_WIRE {
        return Err(format!(
            "wire is {wire}, and must be {FIRST_WIRE} or more; `sealcast --version` names a release's"
        ));
    }
    Ok(())
}

/// A chain quotes its numbers, and a network file does not.
fn maybe_quoted<'de, D: Deserializer<'de>, T: FromStr<Err = ParseIntError>>(from: D) -> Result<T, D::Error> {
    let value = serde_json::Value::deserialize(from)?;
    value.as_str().map_or_else(|| value.to_string().parse(), str::parse).map_err(D::Error::custom)
}
