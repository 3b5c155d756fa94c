//! Where each node runs: its host and its ports. Every host works this out alike, without a word to another.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::path::Path;

use anyhow::{Context, ensure};

const DEFAULT_BASE_PORT: u16 = 9000;
/// Ports from here up are handed to outgoing connections, so one that is free now may not be at a restart.
const EPHEMERAL_PORTS: u16 = 32_768;

/// Reads one host name a line.
pub(super) fn read_hosts(path: &Path) -> anyhow::Result<Vec<String>> {
    let text = text::read(path).with_context(|| format!("--hosts {}", path.display()))?;
    let names = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
    let names: Vec<String> = names.map(String::from).collect();
    ensure!(!names.is_empty(), "--hosts {} names no host; write one host name a line", path.display());
    Ok(names)
}

/// Looks a host up, once, so that no dial waits for a name. IPv4 is preferred.
pub(super) fn resolve(name: &str) -> anyhow::Result<IpAddr> {
    let unknown = || format!("host `{name}` has no address; correct its line in the --hosts file");
    let addresses = (name, 0).to_socket_addrs().with_context(unknown)?;
    addresses.map(|address| address.ip()).min_by_key(IpAddr::is_ipv6).with_context(unknown)
}

/// Two ports for each node, by its id, so that hosts which are one machine do not collide; then one more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Ports {
    base: u16,
    nodes: u16,
}

impl Ports {
    pub(super) fn counting_from(base: Option<u16>, nodes: usize) -> anyhow::Result<Self> {
        let base = base.unwrap_or(DEFAULT_BASE_PORT);
        ensure!(
            base > 0 && usize::from(base) + 2 * nodes < usize::from(u16::MAX),
            "{nodes} nodes need {} ports, which do not fit from --base-port {base}; choose another",
            2 * nodes + 1
        );
        Ok(Self { base, nodes: nodes as u16 })
    }

    /// The first free range. Keep the sockets: they tell other launchers that it is taken, even while its
    /// nodes are down.
    pub(super) fn find_free(nodes: usize) -> anyhow::Result<(Self, Vec<UdpSocket>)> {
        let claim = |base| {
            let ports = Self::counting_from(Some(base), nodes).ok()?;
            let marks = (0..=nodes as u32).map(|node| UdpSocket::bind(ports.api(node)).ok());
            let marks = marks.collect::<Option<Vec<_>>>()?;
            let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
            let takes_datagrams = |node| UdpSocket::bind((Ipv4Addr::LOCALHOST, ports.p2p(node))).is_ok();
            let all_free =
                (base..=ports.overview().port()).all(is_free) && (0..nodes as u32).all(takes_datagrams);
            all_free.then_some((ports, marks))
        };
        let found = (DEFAULT_BASE_PORT..EPHEMERAL_PORTS).step_by(100).find_map(claim);
        found.with_context(|| format!("found no {} free ports in a row; give --base-port", 2 * nodes + 1))
    }

    pub(super) fn p2p(self, node: u32) -> u16 {
        self.base + 2 * node as u16
    }

    /// The node that listens for peers on `port`.
    pub(super) fn node_at(self, port: u16) -> Option<u32> {
        let offset = port.checked_sub(self.base)?;
        (offset % 2 == 0 && offset / 2 < self.nodes).then_some(u32::from(offset / 2))
    }

    pub(super) fn api(self, node: u32) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.p2p(node) + 1).into()
    }

    /// Where the launcher shows the whole network.
    pub(super) fn overview(self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.p2p(self.nodes.into())).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_launchers_never_take_the_same_ports() {
        let (first, _held) = Ports::find_free(70).unwrap();
        let (second, _held) = Ports::find_free(3).unwrap();
        assert!((0..3).all(|node| first.node_at(second.p2p(node)).is_none()));
    }
}
