//! Whether the node and its peers hear each other, and whether its address on the roster can lead to it.

use std::time::Duration;

use chain::{Multiaddr, RosterNode};
use node::Config;
use types::Epoch;

use super::api::{NetworkFault, Peer, Refusal, Survey};
use super::chain::cause_and_fix;
use super::finding::Finding;

/// Delivery is promised only within this.
const LONGEST_ROUND_TRIP_MS: f64 = 400.0;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
const NAMED: usize = 5;

pub(super) async fn check(config: &Config, own: &Survey, others: &[Survey]) -> Vec<Finding> {
    let mut findings = peers(own);
    if let Some(address) =
        own.about.address.clone().filter(|it| config.inbound_port && !is_unused(config, it))
    {
        let entry = RosterNode::new(own.about.peer_id, address);
        findings.extend(own_address(config, &entry).await);
    }
    for other in others {
        let Some(us) = other.peers.iter().find(|peer| peer.node == own.about.node) else {
            let url = &other.api.url;
            findings.push(match own.about.node {
                _ if other.about.peer_id == own.about.peer_id => {
                    Finding::skipped(format!("{url} is this node itself"))
                }
                None => Finding::skipped(format!(
                    "whether {url} hears this node was not checked, since it names only roster nodes"
                )),
                Some(_) => Finding::skipped(format!(
                    "whether {url} hears this node was not checked, since it does not list it"
                )),
            });
            continue;
        };
        findings.push(match us.answers() {
            true => Finding::ok(format!("{} hears this node", other.api.url)),
            false => Finding::fail(
                format!("{} does not hear this node at {}", other.api.url, address_of(us)),
                "open that port in the firewall, and check that it is this node's address",
            ),
        });
    }
    findings
}

fn peers(own: &Survey) -> Vec<Finding> {
    if own.possible_peers() == 0 {
        return vec![Finding::ok("the roster has no other node")];
    }
    let (answering, silent): (Vec<_>, Vec<_>) = own.peers.iter().partition(|peer| peer.answers());
    let mut what = format!("{} of {} peers answer", answering.len(), own.peers.len());
    if !silent.is_empty() {
        let name = |peer: &&Peer| format!("node {} at {}", peer.node.unwrap_or_default(), address_of(peer));
        let named: Vec<_> = silent.iter().take(NAMED).map(name).collect();
        what +=
            &format!("; not {}{}", named.join(", "), if silent.len() > NAMED { ", and more" } else { "" });
    }
    let is_cut_off = answering.is_empty() || answering.len() < silent.len();
    let mut findings = admission(own, is_cut_off);
    findings.extend(own.about.network_faults.iter().map(|fault| of_network(fault, is_cut_off)));
    findings.push(if is_cut_off && !own.about.refusals.is_empty() {
        Finding::fail(what, "mend the refusal above")
    } else if is_cut_off && own.about.network_faults.iter().any(|fault| fault.costs_votes) {
        Finding::fail(what, "mend the fault above")
    } else if let Some(family) = silent_family(&kinds_of_host(&answering), &kinds_of_host(&silent)) {
        let what = format!("{what}; none that is listed by {family} does");
        let fix =
            format!("check that {family} works on this host, and that its firewall lets the node's UDP pass");
        if is_cut_off { Finding::fail(what, fix) } else { Finding::warn(what, fix) }
    } else if is_cut_off {
        let port =
            own.about.node.map(|_| "open the node's port in the firewall (or set inbound_port = false), ");
        let compare = "and compare the digest from `sealcast network show` with another operator's";
        Finding::fail(what, format!("check the connection, {}{compare}", port.unwrap_or_default()))
    } else if !silent.is_empty() {
        Finding::warn(what, "others stand in for a few; if it lasts, tell their operators")
    } else {
        Finding::ok(what)
    });
    let mut round_trips: Vec<f64> = answering.iter().filter_map(|peer| peer.round_trip_ms).collect();
    round_trips.sort_by(f64::total_cmp);
    if let (Some(&median), Some(longest)) = (round_trips.get(round_trips.len() / 2), round_trips.last()) {
        let what = format!("the median round trip is {median:.0} ms, and the longest {longest:.0} ms");
        findings.push(match median > LONGEST_ROUND_TRIP_MS {
            true => Finding::fail(what, "delivery is promised only under 400 ms; look for a full uplink"),
            false => Finding::ok(what),
        });
    }
    findings
}

fn of_network(fault: &NetworkFault, is_cut_off: bool) -> Finding {
    let (cause, fix) = cause_and_fix(&fault.message);
    if is_cut_off && fault.costs_votes { Finding::fail(cause, fix) } else { Finding::warn(cause, fix) }
}

/// The family of several silent peers, if no peer that answers may be reached by it. These give each peer's kind of host.
fn silent_family(answering: &[&str], silent: &[&str]) -> Option<&'static str> {
    let is_silent = |own, other| {
        silent.iter().filter(|kind| **kind == own).count() > 1 && answering.iter().all(|kind| *kind == other)
    };
    match answering {
        // That all are silent says nothing of IPv4, which is the usual one.
        [] => silent.iter().all(|kind| *kind == "ip6").then_some("IPv6").filter(|_| silent.len() > 1),
        _ => is_silent("ip6", "ip4").then_some("IPv6").or(is_silent("ip4", "ip6").then_some("IPv4")),
    }
}

fn kinds_of_host(peers: &[&Peer]) -> Vec<&'static str> {
    peers.iter().filter_map(|peer| peer.address.as_ref()?.protocol_stack().next()).collect()
}

fn admission(own: &Survey, is_cut_off: bool) -> Vec<Finding> {
    if own.about.is_member && own.about.refusals.is_empty() && !is_cut_off {
        return vec![Finding::ok(
            "it proves a validator key to the nodes that it calls, and none refuses it",
        )];
    }
    let finding = |refusal: &Refusal| {
        let (cause, fix) = cause_and_fix(&refusal.message);
        let what = format!("{} of the roster's nodes refuse it: {cause}", refusal.nodes);
        if is_cut_off { Finding::fail(what, fix) } else { Finding::warn(what, fix) }
    };
    own.about.refusals.iter().map(finding).collect()
}

/// Whether the network file has it as that of a node with no inbound port. The settings lack what a flag has said.
fn is_unused(config: &Config, address: &Multiaddr) -> bool {
    node::load_network(&config.network).is_ok_and(|network| {
        network.roster_at(Epoch::MAX).active().any(|(_, entry)| entry.address == *address && !entry.reachable)
    })
}

async fn own_address(config: &Config, entry: &RosterNode) -> Option<Finding> {
    let (address, fix) = (&entry.address, "have the roster corrected with `sealcast network add-node`");
    let lookup = tokio::time::timeout(LOOKUP_TIMEOUT, tokio::net::lookup_host(entry.host_and_port()?)).await;
    let Some(found) = lookup.ok().and_then(|found| found.ok()?.next()) else {
        let what = format!("the name in its address, {address}, does not resolve");
        return Some(Finding::fail(what, format!("add the name to DNS, or {fix}")));
    };
    match config.listen {
        _ if found.ip().is_unspecified() => {
            Some(Finding::fail(format!("{address} is no machine's address"), fix))
        }
        Some(listen) if listen.ip().is_loopback() && !found.ip().is_loopback() => Some(Finding::fail(
            format!("it listens only on {listen}, but peers look for it at {address}"),
            format!("set listen to {}:{}", if found.is_ipv4() { "0.0.0.0" } else { "[::]" }, found.port()),
        )),
        Some(listen) if listen.port() != found.port() => Some(Finding::warn(
            format!("it listens on {listen}, but peers look for it at {address}"),
            format!("listen on port {}, forward that port, or {fix}", found.port()),
        )),
        _ => None,
    }
}

fn address_of(peer: &Peer) -> String {
    peer.address.as_ref().map_or("an unknown address".into(), ToString::to_string)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_family_is_blamed_only_if_several_of_its_peers_are_silent_and_none_answers() {
        assert_eq!(silent_family(&[], &["ip6", "ip6"]), Some("IPv6"));
        assert_eq!(silent_family(&["ip4"], &["ip6", "ip4", "ip6"]), Some("IPv6"));
        assert_eq!(silent_family(&["ip6"], &["ip4", "ip4"]), Some("IPv4"));
        assert_eq!(silent_family(&[], &["ip4", "ip4"]), None);
        assert_eq!(silent_family(&["ip4"], &["ip6"]), None);
        assert_eq!(silent_family(&["ip4", "dns"], &["ip6", "ip6"]), None);
    }
}
