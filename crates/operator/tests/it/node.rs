//! `sealcast node` as an operator meets it. Deadlines are the devnet's business; these tests only wait.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;

use crate::support::{refuses, sealcast, wait_for};
use crate::testnet::{Shape, Testnet};

const ALL: u32 = 48;

#[test]
fn nodes_and_a_builder_gather_every_vote_and_stop_cleanly() {
    let mut net = Testnet::running(Shape { builders: 1, ..Shape::default() });
    let slots = [0, 1, 2, 3].map(|node| net.wait_for_votes(node, 0, ALL));
    let path = format!("/sealcast/v1/aggregates/{}", slots[3]);
    assert_eq!(net.get(3, &path), net.get(0, &path));
    assert_eq!(net.metric(0, "sealcast_peers"), Some(2.0));
    assert!(net.metric(0, "sealcast_sent_bytes_total").unwrap() > 0.0);
    for (node, signal) in [(0, Signal::TERM), (3, Signal::INT)] {
        assert!(net.stop(node, signal).success());
        assert_eq!(net.logged(node, "node stopped").len(), 1);
    }
}

#[test]
fn the_only_roster_node_leaves_its_votes_with_its_builder_when_it_is_stopped() {
    let mut net = Testnet::running(Shape { nodes: 1, builders: 1, slot_ms: 4000, ..Shape::default() });
    net.wait_for_votes(1, 0, ALL);
    let slot = net.slot() + 1;
    wait_for("its votes", || (crate::signer::held(&net, 0, slot) == Some(ALL)).then_some(()));
    assert!(net.stop(0, Signal::TERM).success());
    wait_for("the builder's", || (crate::signer::held(&net, 1, slot) == Some(ALL)).then_some(()));
}

#[test]
fn killed_and_paused_nodes_rejoin() {
    let mut net = Testnet::running(Shape::default());
    net.wait_for_votes(0, 0, ALL);
    net.stop(1, Signal::KILL);
    net.signal(2, Signal::STOP);
    net.wait_for_votes(0, net.slot() + 2, ALL / 3);
    net.start(1);
    net.signal(2, Signal::CONT);
    let back = net.slot();
    (0..3).for_each(|node| _ = net.wait_for_votes(node, back, ALL));
}

#[test]
fn junk_on_the_peers_port_does_no_harm() {
    let net = Testnet::running(Shape::default());
    let junk: [&[u8]; 4] =
        [b"", b"GET / HTTP/1.1\r\n\r\n", &[0xff; 5000], b"\x13/multistream/1.0.0\n\x07/noise\n\0\x03abc"];
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let dropped = || net.metric(0, "sealcast_dropped_datagrams_total{reason=\"malformed\"}").unwrap();
    let before = dropped();
    junk.iter().for_each(|bytes| _ = socket.send_to(bytes, net.configs[0].listen.unwrap()).unwrap());
    wait_for("the junk to be counted", || (dropped() >= before + 3.0).then_some(()));
    net.wait_for_votes(0, net.slot() + 1, ALL);
}

#[test]
fn a_node_without_peers_says_so() {
    let mut net = Testnet::new(Shape::default());
    net.start(0);
    wait_for("a warning", || net.logged(0, "too few peers").pop());
}

#[test]
fn bad_files_are_named() {
    let net = Testnet::new(Shape::default());
    let file = |name: &str, text: &str| {
        fs::write(net.path(name), text).unwrap();
        net.path(name)
    };
    refuses(
        sealcast().args(["node", "--config"]).arg(file("typo.toml", "listne = 1")),
        &["typo.toml", "listne", "`listen`"],
    );
    refuses(net.command(0).args(["--network", "nowhere.toml"]), &["nowhere.toml", "sealcast network new"]);
    refuses(net.command(0).args(["--identity", "nobody.key"]), &["nobody.key", "sealcast identity new"]);
    let message =
        refuses(net.command(0).arg("--identity").arg(file("cut.key", "5ec2e7")), &["cut.key", "64 hex"]);
    assert!(!message.contains("5ec2e7"));

    let network = fs::read_to_string(&net.configs[0].network).unwrap() + "\n[protocol]\nrows = 3\n";
    refuses(
        net.command(0).arg("--network").arg(file("odd.toml", &network)),
        &["odd.toml", "rows", "row_size"],
    );
}

#[test]
fn a_taken_port_is_named_and_the_service_is_started_again() {
    let net = Testnet::new(Shape::default());
    for (address, flag) in
        [(net.configs[0].listen.unwrap(), "--listen"), (net.configs[0].api.listen, "--api")]
    {
        let _taken = (TcpListener::bind(address).unwrap(), UdpSocket::bind(address).unwrap());
        let output = net.command(0).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains(&address.to_string()) && said.contains(flag), "{said}");
        assert_eq!(output.status.code(), Some(75));
    }
    let unit: Vec<_> = include_str!("../../../../etc/systemd/sealcast-node.service").lines().collect();
    for line in ["Restart=on-failure", "RestartPreventExitStatus=2", "StartLimitIntervalSec=0"] {
        assert!(unit.contains(&line), "{line}");
    }
}

#[test]
fn flags_override_the_file_whose_paths_start_at_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("node.toml"), "network = 'net.toml'\nregion = 'eu'").unwrap();
    let mut command = sealcast();
    command
        .args(["node", "--print-config", "--region", "asia", "--config"])
        .arg(dir.path().join("node.toml"));
    fs::write(dir.path().join("printed.toml"), command.output().unwrap().stdout).unwrap();
    let printed = ::node::Config::load(&dir.path().join("printed.toml")).unwrap();
    assert_eq!((printed.region.as_deref(), printed.network), (Some("asia"), dir.path().join("net.toml")));
}

#[test]
fn an_identity_is_private_and_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("node.key");
    let made = sealcast().args(["identity", "new"]).arg(&file).output().unwrap();
    assert!(made.stdout.starts_with(b"12D3Koo"));
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);
    refuses(sealcast().args(["identity", "new"]).arg(&file), &["node.key", "exists"]);
    assert_eq!(sealcast().args(["identity", "show"]).arg(&file).output().unwrap().stdout, made.stdout);
}

#[test]
fn the_dashboard_and_the_alerts_use_only_metrics_that_exist() {
    let net = Testnet::running(Shape { nodes: 1, ..Shape::default() });
    let (_, served) = net.get(0, "/metrics").unwrap();
    let served: Vec<_> = served.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    let dashboard = include_str!("../../../../etc/grafana/dashboard.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    for text in [dashboard, include_str!("../../../../etc/prometheus/alerts.yml")] {
        let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        let used: Vec<_> = words.filter(|word| word.starts_with("sealcast_")).collect();
        assert!(used.len() > 5);
        assert_eq!(used.iter().find(|name| !served.contains(name)), None);
    }
}
