//! A socket's roster: its names, their addresses, and which of those cannot be sent to.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use types::NodeId;

use super::resolver::{self, Family, Resolver};
use super::{Contact, Socket};
use crate::{Listed, PublicKey};

const USUAL_LOOKUP: Duration = Duration::from_secs(2);

impl Socket {
    /// Replaces the roster. Names are looked up in the background; until then a node keeps the address that it had.
    pub fn set_roster(&mut self, contacts: &[Contact]) -> io::Result<()> {
        let (mut names, mut written) = (Vec::new(), FxHashMap::default());
        let named = FxHashSet::from_iter(self.names.iter().map(|(key, _)| *key));
        let resolved = |key: &PublicKey| self.endpoint.listed_address(key).filter(|_| named.contains(key));
        let listed = |&Contact { node, key, ref address }: &Contact| {
            let address = address.as_ref().and_then(|text| {
                text.parse().ok().inspect(|&it| _ = written.insert(key, it)).or_else(|| {
                    names.push((key, text.clone()));
                    // With another port it has moved, and is not merely called by a name now.
                    let has_stayed = |it: &&SocketAddr| text.ends_with(&format!(":{}", it.port()));
                    let earlier = self.written.get(&key).filter(has_stayed).or(self.recalled.get(text));
                    resolved(&key).or(earlier.copied())
                })
            });
            Listed { node, key, address }
        };
        let roster: Vec<Listed> = contacts.iter().map(listed).collect();
        if names != self.names {
            let placed =
                FxHashSet::from_iter(roster.iter().filter(|it| it.address.is_some()).map(|it| it.key));
            let in_order = resolver::in_order(&names, &self.names, |key| placed.contains(key));
            self.resolver = Resolver::start(&in_order, self.udp.local())?;
            self.looking_since = self.started.elapsed();
        }
        self.endpoint.set_roster(self.now(), &roster);
        for (key, address) in written.iter().filter(|(key, _)| named.contains(*key)) {
            self.endpoint.set_addresses(key, &[*address]);
        }
        (self.names, self.written) = (names, written);
        self.recalled.clear();
        self.note_own_address();
        Ok(())
    }

    /// Says which family of each of these nodes' names to try first. Call it before [`set_roster`](Self::set_roster).
    pub fn set_families(&mut self, families: impl IntoIterator<Item = (PublicKey, Family)>) {
        self.families = families.into_iter().collect();
    }

    /// The roster's names that have an address, with the one in use, in the roster's order.
    pub fn resolved_names(&self) -> impl Iterator<Item = (&str, SocketAddr)> {
        self.names.iter().filter_map(|(key, name)| Some((name.as_str(), self.endpoint.listed_address(key)?)))
    }

    /// Those that have none, though they have had time to resolve.
    pub fn unresolved_names(&self) -> impl Iterator<Item = &str> {
        let is_overdue = self.looking_since + USUAL_LOOKUP < self.started.elapsed();
        let names = self
            .names
            .iter()
            .filter(move |(key, _)| is_overdue && self.endpoint.listed_address(key).is_none());
        names.map(|(_, name)| name.as_str())
    }

    /// Some of the roster nodes that the system has refused to send to since the last call, where, and why.
    pub fn take_refusals(&mut self) -> Vec<(NodeId, SocketAddr, io::Error)> {
        let refusals = self.udp.take_refusals().into_iter();
        refusals.filter_map(|(to, why)| Some((self.endpoint.node_at(to)?, to, why.into()))).collect()
    }

    /// Takes an earlier process's, for the first roster. Each is used until its name resolves, and is looked up first.
    pub fn recall_names(&mut self, names: impl IntoIterator<Item = (String, SocketAddr)>) {
        self.recalled.extend(names);
    }

    pub(super) fn take_resolved(&mut self) {
        for (key, addresses) in self.resolver.found() {
            self.endpoint
                .set_addresses(&key, &resolver::interleaved(addresses, self.families.get(&key).copied()));
            self.udp.set_listed(self.endpoint.own_address().map(|it| it.ip()));
        }
    }

    pub(super) fn note_own_address(&self) {
        self.udp.set_listed(self.endpoint.own_address().map(|it| it.ip()));
    }
}
