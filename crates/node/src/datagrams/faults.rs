//! What is wrong with this host or its line, in words for the log and for `sealcast doctor`.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use net::{Extent, Family, MAX_DATAGRAM, MAX_SLICE_DATAGRAM, PathFault, Socket};
use rustc_hash::FxHashSet;
use types::NodeId;

use super::port::roster_in;
use crate::Handle;
use crate::metrics::NetworkFault;
use crate::report::TOLERATED_SKEW;

const NAMED: usize = 3;

/// Those since the last call. Packets have been `delay_s` longer under way than any clock explains.
pub(super) fn take(
    socket: &mut Socket,
    node: &Handle,
    delay_s: f64,
    slow_round_trip: Option<Duration>,
) -> Vec<NetworkFault> {
    let local = socket.local_address();
    let mut refusals = socket.take_refusals();
    refusals.sort_by_key(|(.., why)| why.raw_os_error());
    refusals.dedup_by_key(|(.., why)| why.raw_os_error());
    let mut faults = Vec::from_iter(refusals.iter().map(|(node, to, why)| refusal(local, *node, *to, why)));
    faults.extend(socket.endpoint().own_address().and_then(|own| unserved(local, own)));
    faults.extend(unresolved(node, Vec::from_iter(socket.unresolved_names())));
    if delay_s > TOLERATED_SKEW.as_secs_f64() {
        faults.push(slow_line(format!("most peers' packets wait about {:.0} ms in a queue", delay_s * 1e3)));
    } else if let Some(trip) = slow_round_trip {
        faults.push(slow_line(format!("most round trips take about {} ms", trip.as_millis())));
    } else {
        // A full queue loses large datagrams and bursts too.
        let on_path = |fault| path(fault, socket.endpoint().extent_of(fault));
        faults.extend([PathFault::Narrow, PathFault::Policed].into_iter().filter_map(on_path));
    }
    faults
}

fn fault(reason: &'static str, what: String, fix: &str) -> NetworkFault {
    NetworkFault { reason, message: format!("{what}; {fix}"), costs_votes: true }
}

fn refusal(local: SocketAddr, node: NodeId, to: SocketAddr, why: &io::Error) -> NetworkFault {
    let (family, what) = (Family::of(to), format!("cannot send to node {} at {to}", node.0));
    let (reason, cause, fix) = match why.kind() {
        _ if !family.is_served_by(local) => {
            ("listen", format!("this node listens on {local}, which has no {family}"), serve(family, local))
        }
        _ if local.ip().is_loopback() && !to.ip().is_loopback() => {
            ("listen", format!("this node listens only on {local}"), serve(family, local))
        }
        ErrorKind::NetworkUnreachable | ErrorKind::HostUnreachable | ErrorKind::AddrNotAvailable => (
            "no_route",
            format!("this host has no {family} route to it"),
            format!("give the host {family}, or ask for a name with both families on the roster"),
        ),
        ErrorKind::WouldBlock => (
            "send_buffer",
            "the send buffer is full".into(),
            "look for a full uplink, or for many roster nodes on this subnet that are switched off".into(),
        ),
        ErrorKind::PermissionDenied => {
            ("firewall", "this host's firewall or routes forbid it".into(), "let the node's UDP out".into())
        }
        _ => (
            "send_failed",
            why.to_string(),
            "check this host's network settings, and the kernel's log".into(),
        ),
    };
    fault(reason, format!("{what}: {cause}"), &fix)
}

fn unserved(local: SocketAddr, own: SocketAddr) -> Option<NetworkFault> {
    let family = Family::of(own);
    (!family.is_served_by(local)).then(|| {
        let what =
            format!("the roster has this node at {own}, but it listens on {local}, which has no {family}");
        fault("listen", what, &serve(family, local))
    })
}

fn serve(family: Family, local: SocketAddr) -> String {
    format!("set listen to [::]:{} or leave it out, on a host with {family}", local.port())
}

/// Nothing is sent to the address of a node that has no inbound port.
fn unresolved(node: &Handle, mut names: Vec<&str>) -> Option<NetworkFault> {
    let roster = (!names.is_empty()).then(|| roster_in(node, node.current_slot().unwrap_or_default()))?;
    let unreachable = roster.active().filter(|(_, entry)| !entry.reachable);
    let unused = FxHashSet::from_iter(unreachable.filter_map(|(_, entry)| entry.host_and_port()));
    names.retain(|name| !unused.contains(*name));
    (!names.is_empty()).then(|| {
        let what = format!("{} of the roster's names do not resolve: {}", names.len(), some_of(&names));
        fault("names", what, "check this host's DNS, or tell those nodes' operators")
    })
}

fn slow_line(sign: String) -> NetworkFault {
    let fix = "move other traffic off it, and see that uplink and downlink each have 10 Mbit/s";
    fault("slow_line", format!("{sign}, so the line is full or too slow"), fix)
}

fn path(kind: PathFault, extent: Extent) -> Option<NetworkFault> {
    let place = match extent {
        Extent::OwnLine => "with every peer that was tried".into(),
        Extent::Nodes(nodes) if nodes.is_empty() => return None,
        Extent::Nodes(nodes) => {
            format!("on the way to or from node {}", some_of(&Vec::from_iter(nodes.iter().map(|it| it.0))))
        }
    };
    let fault = match kind {
        PathFault::Narrow => fault(
            "small_mtu",
            format!(
                "datagrams of {MAX_DATAGRAM} bytes are lost {place}, as behind a small MTU, \
                 so they are cut to {MAX_SLICE_DATAGRAM} for the peers whose release can do that"
            ),
            "raise the MTU to 1280, or let fragments pass",
        ),
        PathFault::Policed => fault(
            "policer",
            format!("bursts of datagrams are lost {place}, as behind a policer, so they are spread out"),
            "if votes are late, have the line let 32 kB pass at once, or queue it",
        ),
    };
    Some(NetworkFault { costs_votes: false, ..fault })
}

fn some_of(all: &[impl ToString]) -> String {
    let named = Vec::from_iter(all.iter().take(NAMED).map(ToString::to_string)).join(", ");
    if all.len() > NAMED { named + ", and more" } else { named }
}
