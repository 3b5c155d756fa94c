//! How a boot node is named, and where its files are.

use std::fmt;
use std::str::FromStr;

use chain::{Multiaddr, PeerId, RosterNode};
use multiaddr::Protocol;
use reqwest::Url;
use serde::{Deserialize, Serialize};
use types::Hash256;

/// Only one who knows the node's identity and a boot hash is given anything.
pub(crate) const ROUTE: &str = "/sealcast/boot/v1/{peer_id}/{boot_hash}/{file}";

/// What a boot node hands out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub(crate) enum BootFile {
    Manifest,
    Network,
    Keys,
    Changes,
}

/// A roster node's address and identity, as `/dns4/node7.example/udp/9000/p2p/12D3KooW..`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BootAddress {
    written: Multiaddr,
    peer_id: PeerId,
    /// The TCP port with the number of its UDP port.
    origin: Url,
}

impl BootAddress {
    pub(super) fn peer_id(&self) -> PeerId {
        self.peer_id
    }

    pub(super) fn url(&self, boot_hash: Hash256, file: BootFile, from: u64) -> String {
        format!("{}sealcast/boot/v1/{}/{boot_hash}/{file}?from={from}", self.origin, self.peer_id)
    }
}

impl FromStr for BootAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bad = |problem: String| {
            format!(
                "{problem}; write a roster node's address and peer id, as /ip4/192.0.2.7/udp/9000/p2p/12D3KooW.."
            )
        };
        let written = Multiaddr::from_str(text.trim()).map_err(|error| bad(error.to_string()))?;
        let mut address = written.clone();
        let Some(Protocol::P2p(peer_id)) = address.pop() else {
            return Err(bad("it does not end in /p2p/ID".into()));
        };
        let node = RosterNode::new(peer_id, address);
        node.check().map_err(bad)?;
        let origin = Url::parse(&format!("http://{}", node.host_and_port().unwrap_or_default()));
        Ok(Self { written, peer_id, origin: origin.map_err(|error| bad(error.to_string()))? })
    }
}

impl TryFrom<String> for BootAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<BootAddress> for String {
    fn from(address: BootAddress) -> Self {
        address.to_string()
    }
}

impl fmt::Display for BootAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.written.fmt(f)
    }
}
