//! Several hosts, each a loopback address.

use std::net::TcpListener;

use serde_json::json;

use super::*;
use crate::support::{exclusive, unix_time};

/// A base port that no other run of this test has, for as long as the listener is kept. It is below the range
/// that the system hands out, and far from where a devnet looks first.
fn claim_ports() -> (u16, TcpListener) {
    let claim = |base: u16| Some((base, TcpListener::bind(("127.0.0.1", base - 1)).ok()?));
    (31_700..32_700).step_by(20).find_map(claim).unwrap()
}

#[test]
#[ignore = "long"]
fn three_hosts_run_one_network_and_one_carries_on_after_losing_power() {
    let _turn = exclusive();
    let shared = TempDir::new().unwrap();
    let file = |name: &str| shared.path().join(name).display().to_string();
    std::fs::write(file("hosts"), "127.0.0.1\n127.0.0.2\n127.0.0.3\n").unwrap();
    std::fs::write(file("tiny.toml"), [TINY, "[votes]\ndoubled = 0.5\n"].concat()).unwrap();
    let (base_port, _claim) = claim_ports();
    let start = unix_time().as_secs() + 7;
    let line = |host: usize| {
        let (hosts, data) = (file("hosts"), file(&format!("data-{host}")));
        let flags =
            format!("--slots 7 --base-port {base_port} --link-seconds 2 --start {start} --host-index {host}");
        let words = [&file("tiny.toml"), "--hosts", &hosts, "--data", &data].map(String::from);
        words.into_iter().chain(flags.split(' ').map(String::from)).collect::<Vec<_>>()
    };
    let lines = [line(0), line(1), line(2)];
    let lines = lines.each_ref().map(|line| line.iter().map(String::as_str).collect::<Vec<_>>());
    let mut hosts = lines.each_ref().map(|line| Devnet::start(line));
    assert_eq!(hosts.iter().map(|host| host.nodes().len()).sum::<usize>(), 5);

    hosts[1].wait_for_line("slot  1/");
    let from = unix_time().as_secs_f64();
    hosts[1].launcher.kill().unwrap();
    hosts[1].exit_code();
    std::fs::remove_file(hosts[1].out.path().join("nodes.json")).unwrap();
    hosts[1].launcher = Devnet::launch(hosts[1].out.path(), &lines[1]);
    hosts[1].nodes();
    let faults = json!([{"kind": "crash", "hosts": [1], "from": from, "until": unix_time().as_secs_f64()}]);
    std::fs::write(file("faults.json"), faults.to_string()).unwrap();
    let codes = hosts.each_mut().map(Devnet::exit_code);
    assert_eq!((codes[0], codes[2]), (Some(0), Some(0)));

    let check = |hosts: &[Devnet], more: &[&str]| {
        let output = sealcast().arg("check").args(hosts.iter().map(|it| it.out.path())).args(more).output();
        let output = output.unwrap();
        println!("{}", String::from_utf8_lossy(&output.stdout));
        let code = output.status.code();
        if passed(code, hosts[0].out.path()) { Some(0) } else { code }
    };
    let told = ["--faults", &file("faults.json")];
    assert_eq!(check(&hosts, &[]), Some(1), "nobody has owned up to the fault");
    assert_eq!(check(&hosts[..2], &told), Some(1), "a host is missing");
    assert_eq!(check(&hosts, &told), Some(0));
    assert_held(&report(hosts[0].out.path()), &["counting", "forwarding", "delivery", "lateness", "signing"]);
}

#[test]
fn a_port_that_is_taken_is_named() {
    let (base_port, _claim) = claim_ports();
    let _taken = TcpListener::bind(("127.0.0.1", base_port + 3)).unwrap();
    let mut devnet = Devnet::tiny("", &["--base-port", &base_port.to_string()]);
    assert_eq!(devnet.exit_code(), Some(2));
    assert!(devnet.output().contains(&format!("node 1 cannot listen on 127.0.0.1:{}", base_port + 3)));
}
