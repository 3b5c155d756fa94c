//! What only the kernel can show, each in a network namespace of its own.

use std::process::Command;
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};

use super::*;
use crate::packet::{HELLO_BYTES, Kind};

const HELLO: [u8; HELLO_BYTES] = [Kind::Hello as u8; HELLO_BYTES];
/// What Linux grants by default.
const SMALL_BUFFER: usize = 212_992;

/// Runs `test` in a new namespace, once `script` has set that up. That takes root, and `ip`.
fn in_namespace(script: &str, test: impl FnOnce() + Send) {
    let run = || {
        if let Err(error) = unshare(CloneFlags::CLONE_NEWNET) {
            assert!(std::env::var_os("CI").is_none(), "cannot make a network namespace: {error}");
            return eprintln!("SKIPPED: cannot make a network namespace");
        }
        shell(&format!("ip link set lo up; {script}"));
        test();
    };
    std::thread::scope(|scope| scope.spawn(run).join()).unwrap();
}

fn shell(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

fn plain(address: &str) -> UdpSocket {
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    socket
}

fn send(udp: &Udp, to: impl IntoIterator<Item = SocketAddr>) -> u64 {
    let mut batch = Batch::default();
    to.into_iter().for_each(|to| batch.push(to, &[0; MAX_DATAGRAM]));
    udp.outlet.send(&batch)
}

fn receive(udp: &mut Udp, count: usize) {
    let (mut batch, start) = (Batch::default(), Instant::now());
    while batch.len() < count {
        assert!(start.elapsed() < Duration::from_secs(20), "only {} of {count} came", batch.len());
        udp.receive(&mut batch).unwrap();
    }
}

fn source_seen_by(peer: &UdpSocket, udp: &Udp) -> String {
    assert_eq!(send(udp, peer.local_addr()), 0);
    peer.recv_from(&mut [0; 1]).unwrap().1.ip().to_string()
}

const SEVERAL_ADDRESSES: &str =
    "for n in 1 2 3; do ip address add 192.0.2.$n dev lo; ip address add 2001:db8::$n dev lo nodad; done";

#[test]
fn a_caller_is_answered_from_the_address_that_it_called_and_others_from_the_rosters() {
    in_namespace(SEVERAL_ADDRESSES, || {
        for (any, net) in [("0.0.0.0:0", "192.0.2."), ("[::]:0", "192.0.2."), ("[::]:0", "2001:db8::")] {
            let host = |last: u8| format!("{net}{last}").parse::<IpAddr>().unwrap();
            let mut udp = Udp::bind(any.parse().unwrap()).unwrap();
            let [caller, other] = [(); 2].map(|()| plain(&SocketAddr::new(host(1), 0).to_string()));
            udp.set_listed(Some(host(2)));
            caller.send_to(&HELLO, (host(3), udp.local().port())).unwrap();
            receive(&mut udp, 1);
            let seen = [&caller, &other].map(|peer| source_seen_by(peer, &udp));
            assert_eq!(seen, [host(3), host(2)].map(|it| it.to_string()));
        }
    });
}

#[test]
fn an_address_that_is_not_the_hosts_or_is_taken_away_costs_no_datagram() {
    in_namespace(SEVERAL_ADDRESSES, || {
        for net in ["192.0.2.", "2001:db8::"] {
            let host = |last: u8| format!("{net}{last}").parse::<IpAddr>().unwrap();
            let mut udp = Udp::bind("[::]:0".parse().unwrap()).unwrap();
            let [caller, other] = [(); 2].map(|()| plain(&SocketAddr::new(host(1), 0).to_string()));
            udp.set_listed(Some(host(9)));
            caller.send_to(&HELLO, (host(3), udp.local().port())).unwrap();
            receive(&mut udp, 1);
            shell(&format!("ip address del {}/{} dev lo", host(3), if host(3).is_ipv4() { 32 } else { 128 }));
            for peer in [&caller, &other, &caller, &other] {
                assert_eq!(source_seen_by(peer, &udp), host(1).to_string());
            }
        }
    });
}

#[test]
fn neighbours_that_are_switched_off_hold_up_nothing_and_the_port_stays_ours_alone() {
    let script = "ip link add near type veth peer name far; ip link set far up; ip link set near up
        ip address add 192.0.2.1/24 dev near";
    in_namespace(script, || {
        for any in ["0.0.0.0:0", "[::]:0"] {
            let mut udp = Udp::bind_with(any.parse().unwrap(), SMALL_BUFFER).unwrap();
            let dead = (0..2000).map(|nth| SocketAddr::from(([192, 0, 2, 2 + (nth % 200) as u8], 9)));
            assert_eq!(send(&udp, dead), 0);
            assert!(udp.outlet.0.state.lock().spares.len() > 2);
            let live = plain("127.0.0.1:0");
            assert_eq!(send(&udp, live.local_addr()), 0);
            let (_, from) = live.recv_from(&mut [0; 1]).unwrap();
            assert_eq!(from.port(), udp.local().port());
            (0..64).for_each(|_| _ = plain("127.0.0.1:0").send_to(b"vote", from).unwrap());
            receive(&mut udp, 64);
            assert!(Udp::bind(udp.local()).is_err());
        }
    });
}

#[test]
fn routers_may_fragment_what_is_sent() {
    in_namespace("true", || {
        let wire = socket2::Socket::new(Domain::IPV4, Type::RAW, Some(socket2::Protocol::UDP)).unwrap();
        let (wire, peer) = (UdpSocket::from(wire), plain("127.0.0.1:0"));
        for any in ["0.0.0.0:0", "[::]:0"] {
            let mut header = [0; 20];
            assert_eq!(send(&Udp::bind(any.parse().unwrap()).unwrap(), peer.local_addr()), 0);
            wire.recv(&mut header).unwrap();
            assert_eq!(header[6] & 0x40, 0, "\"don't fragment\" is set");
        }
    });
}

#[test]
fn a_node_leaves_a_listed_address_that_its_host_keeps_and_its_peer_cannot_reach() {
    use types::NodeId;

    use crate::{Config, Constants, Contact, Identity, Options, Peer, Priority, Socket};

    // Rules are looked at before the host's own addresses only once those have been moved back.
    let script = format!("{SEVERAL_ADDRESSES}; ip rule add priority 9 lookup local; ip rule del priority 0");
    in_namespace(&script, || {
        let identity = |node: u32| Identity::from_secret(&[node as u8; 32]);
        let bind = |(node, address): (u32, &str)| {
            let config = Config::new(identity(node), Constants::new([("name", "test")]).unwrap());
            Socket::bind(address.parse().unwrap(), config, Options::default()).unwrap()
        };
        let mut sockets = [(0, "0.0.0.0:9000"), (1, "192.0.2.1:9001")].map(bind);
        let roster = [(0, "192.0.2.2:9000"), (1, "192.0.2.1:9001")].map(|(node, address)| Contact {
            node: NodeId(node),
            key: identity(node).public(),
            address: Some(address.into()),
        });
        sockets.iter_mut().for_each(|it| it.set_roster(&roster).unwrap());
        let mut hears_its_peer = |word: &[u8]| {
            let (start, mut payloads) = (Instant::now(), Batch::default());
            while !payloads.iter().any(|(_, heard)| heard == word) {
                assert!(start.elapsed() < Duration::from_secs(20), "the node hears nothing");
                for node in [1, 0] {
                    let (socket, to) = (&mut sockets[node as usize], Peer::Node(NodeId(1 - node)));
                    _ = socket.send(to, word, Priority::Normal, Duration::from_secs(1));
                    socket.wait(Duration::from_millis(10), &mut payloads).unwrap();
                }
            }
        };
        hears_its_peer(b"before");
        shell("ip rule add priority 1 to 192.0.2.2 ipproto udp blackhole");
        hears_its_peer(b"after");
    });
}
