//! Real nodes on a host or a line that has a fault: the votes arrive, or the log and `sealcast doctor` name the cause.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use chain::RosterNode;
use net::{Batch, Shaper};
use node::Hooks;
use serde_json::Value;
use types::NodeId;

use crate::answers::with_hooks;
use crate::own_votes::{assert_says, doctor};
use crate::support::wait_for;
use crate::testnet::{Shape, Testnet};

fn list_at(net: &mut Testnet, node: u32, host: &str) {
    let entry = net.network.roster.get(NodeId(node)).unwrap().clone();
    let address = format!("{host}/udp/{}", entry.port().unwrap()).parse().unwrap();
    net.network.roster.upsert(RosterNode { address, ..entry });
    net.network.save(&net.configs[0].network).unwrap();
}

fn wait_for_doctor(net: &Testnet, words: &str) -> (i32, String) {
    wait_for(words, || {
        net.get(0, "/sealcast/v1/node").filter(|(_, about)| about.contains(words))?;
        Some(doctor(net, 0, None)).filter(|(_, report)| report.contains(words))
    })
}

/// Node 0 runs alone, and its one peer is listed at this host.
fn assert_blames(host: &str, words: &str) {
    let mut net = Testnet::new(Shape { nodes: 2, ..Shape::default() });
    list_at(&mut net, 1, host);
    net.start(0);
    let (code, report) = wait_for_doctor(&net, words);
    assert_eq!(code, 1);
    assert_says(&report, &["fix: mend the fault above"]);
    wait_for("the log", || net.logged(0, "too few peers; mend the fault above").pop());
    assert!(net.logged(0, "").iter().any(|line| line["message"].to_string().contains(words)));
}

#[test]
fn a_name_that_does_not_resolve_is_named() {
    // A name with an empty label is refused before any name server is asked.
    assert_blames("/dns/no..name.invalid", "1 of the roster's names do not resolve: no..name.invalid");
}

#[test]
fn the_name_of_a_node_with_no_inbound_port_need_not_resolve() {
    let mut net = Testnet::new(Shape::default());
    let entry = net.network.roster.get(NodeId(0)).unwrap().clone();
    net.network.roster.upsert(RosterNode { reachable: false, ..entry });
    list_at(&mut net, 0, "/dns/un..used.invalid");
    list_at(&mut net, 1, "/dns/no..name.invalid");
    net.start(0);
    let (_, report) = wait_for_doctor(&net, "of the roster's names do not resolve");
    assert!(report.contains("no..name") && !report.contains("un..used"), "{report}");
}

#[test]
fn a_family_that_listen_leaves_out_is_named() {
    assert_blames("/ip6/::1", "which has no IPv6");
}

#[test]
fn a_node_on_every_interface_sends_from_its_roster_address() {
    let mut net = Testnet::new(Shape { nodes: 2, ..Shape::default() });
    list_at(&mut net, 0, "/ip4/127.0.0.77");
    net.configs[0].listen = None;
    let peer = UdpSocket::bind(net.configs[1].listen.unwrap()).unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    net.start(0);
    assert_eq!(peer.recv_from(&mut [0; 1]).unwrap().1.ip().to_string(), "127.0.0.77");
}

/// Loses datagrams that are larger than this, both ways.
struct Narrow(usize);

impl Shaper for Narrow {
    fn outgoing(&mut self, _: Duration, datagrams: &mut Batch<SocketAddr>) {
        datagrams.retain(|_, bytes| bytes.len() <= self.0);
    }

    fn incoming(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        self.outgoing(now, datagrams);
    }
}

/// Runs node 0 in this process, behind a shaper, and the others as usual.
fn behind(shape: Shape, shaper: impl Shaper + 'static, story: impl FnOnce(&Testnet)) {
    let mut net = Testnet::new(shape);
    (1..net.configs.len()).for_each(|node| net.start(node));
    with_hooks(&net.configs[0], Hooks { shaper: Some(Box::new(shaper)), ..Hooks::default() }, || story(&net));
}

#[test]
fn votes_pass_a_small_mtu_and_the_doctor_names_it() {
    let shape = Shape { nodes: 2, validators: 256, committees: 16, ..Shape::default() };
    behind(shape, Narrow(548), |net| {
        wait_for_doctor(net, "as behind a small MTU");
        let first = net.slot();
        let has_all = |node| {
            let slots: Value = serde_json::from_str(&net.get(node, "/sealcast/v1/slots?limit=1")?.1).ok()?;
            (slots["data"][0]["slot"].as_u64() > Some(first) && slots["data"][0]["votes"] == 256)
                .then_some(())
        };
        wait_for("all votes at both nodes", || has_all(0).and(has_all(1)));
    });
}

/// Keeps all that comes, or all that leaves, for over a second.
#[derive(Default)]
struct Queue {
    is_of_uplink: bool,
    waiting: VecDeque<(Duration, SocketAddr, Vec<u8>)>,
}

impl Queue {
    fn pass(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        let due = now + Duration::from_millis(1200);
        self.waiting.extend(std::mem::take(datagrams).iter().map(|(end, bytes)| (due, end, bytes.into())));
        while let Some((_, end, bytes)) = self.waiting.pop_front_if(|(due, ..)| *due <= now) {
            datagrams.push(end, &bytes);
        }
    }
}

impl Shaper for Queue {
    fn outgoing(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        self.is_of_uplink.then(|| self.pass(now, datagrams));
    }

    fn incoming(&mut self, now: Duration, datagrams: &mut Batch<SocketAddr>) {
        (!self.is_of_uplink).then(|| self.pass(now, datagrams));
    }

    fn next_due(&self) -> Option<Duration> {
        self.waiting.front().map(|(due, ..)| *due)
    }
}

#[test]
fn a_queue_in_either_direction_is_taken_neither_for_a_wrong_clock_nor_for_a_firewall() {
    for (is_of_uplink, sign) in
        [(false, "ms in a queue, so the line is full"), (true, "most round trips take")]
    {
        behind(Shape::default(), Queue { is_of_uplink, ..Queue::default() }, |net| {
            let (_, report) = wait_for_doctor(net, sign);
            assert!(
                !report.contains("time synchronisation") && !report.contains("open the node's port"),
                "{report}"
            );
        });
    }
}
